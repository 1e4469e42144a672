package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/security"
)

const (
	leaderTimeout = 30 * time.Second
	// repairTimeout is how long a restarted node can take to fetch its history.
	repairTimeout     = 5 * time.Minute
	statePollInterval = 200 * time.Millisecond
)

type cellOptions struct {
	local             localcell.Options
	cpuSets           []string
	servers           []string
	caFile, tokenFile string
	// isProfiled gives each local node a profiling listener.
	isProfiled bool
}

func (o *cellOptions) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.servers, "server", nil, "API `URLs` of every node of a running cell (default: start a local cell)")
	flags.StringVar(&o.caFile, "tls-ca", "", "PEM `file` of the authority that signed the certificates of --server")
	flags.StringVar(&o.tokenFile, "token-file", "", "`file` with a token that can read and write on --server")
	flags.StringVar(&o.local.Binary, "binary", "", "plimsoll executable of the local cell (default: build this module's)")
	flags.IntVar(&o.local.NodeCount, "cell-size", 3, "number of nodes in the local cell")
	flags.BoolVar(&o.local.Secure, "secure", false, "use TLS and tokens in the local cell")
	flags.StringVar(&o.local.ParentDirectory, "directory", "", "where the local cell keeps its data (default: the temporary directory)")
	flags.StringArrayVar(&o.local.Arguments, "serve-argument", nil, "further argument of every local node, in which {index} is the node's index; repeatable")
	flags.StringSliceVar(&o.cpuSets, "cpu-sets", nil, "one taskset CPU range for each local node, such as 0-7,8-15,16-23")
}

// cell is the system under test.
type cell struct {
	// client calls any node.
	client *client.Client
	// clientOptions are those of client.
	clientOptions client.Options
	nodes         []node
	// local is nil unless this program started the cell.
	local *localcell.Cell
	// profilingURLs has one URL for each node if cellOptions.isProfiled is set.
	profilingURLs []string
}

type node struct {
	url    string
	client *client.Client
}

// runWithCell calls run with the given servers, or with a local cell that it removes afterwards.
func (o cellOptions) runWithCell(ctx context.Context, run func(*cell) error) (err error) {
	if len(o.servers) > 0 {
		clientOptions, err := o.buildClientOptions()
		if err != nil {
			return err
		}
		return runWithClients(clientOptions, nil, run)
	}
	if o.local.Binary == "" {
		buildDirectory, err := os.MkdirTemp("", "plimsoll-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(buildDirectory)
		if o.local.Binary, err = localcell.BuildBinary(ctx, buildDirectory); err != nil {
			return err
		}
	}
	local, err := localcell.New(o.local)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	var profilingURLs []string
	for index := 0; o.isProfiled && index < len(local.Nodes); index++ {
		port, err := localcell.ReservePort()
		if err != nil {
			return err
		}
		defer port.Release()
		local.Nodes[index].Arguments = append(local.Nodes[index].Arguments, "--pprof-listen", port.Address)
		profilingURLs = append(profilingURLs, "http://"+port.Address)
	}
	if err := o.startNodes(ctx, local); err != nil {
		return err
	}
	if err = runWithClients(local.ClientOptions(), local, func(target *cell) error {
		target.profilingURLs = profilingURLs
		return run(target)
	}); err != nil && ctx.Err() == nil {
		for _, member := range local.Nodes {
			log.Printf("end of the log of %s:\n%s", member.URL, member.ReadLogTail())
		}
	}
	return err
}

func (o cellOptions) startNodes(ctx context.Context, local *localcell.Cell) error {
	if len(o.cpuSets) != 0 && len(o.cpuSets) != len(local.Nodes) {
		return fmt.Errorf("--cpu-sets has %d ranges for %d nodes", len(o.cpuSets), len(local.Nodes))
	}
	for index, member := range local.Nodes {
		if len(o.cpuSets) > 0 {
			member.Command = append([]string{"taskset", "-c", o.cpuSets[index]}, member.Command...)
		}
		member.Arguments = slices.Clone(member.Arguments)
		for argumentIndex, argument := range member.Arguments {
			member.Arguments[argumentIndex] = strings.ReplaceAll(argument, "{index}", strconv.Itoa(index))
		}
	}
	return local.Start(ctx)
}

func (o cellOptions) buildClientOptions() (options client.Options, err error) {
	options.Servers = o.servers
	if o.tokenFile != "" {
		options.Token, err = security.ReadSecretFile(o.tokenFile)
	}
	if o.caFile != "" && err == nil {
		options.TLS, err = security.LoadClientTLS(o.caFile)
	}
	return options, err
}

func runWithClients(options client.Options, local *localcell.Cell, run func(*cell) error) error {
	options.Logger = slog.Default()
	cellClient, err := client.New(options)
	if err != nil {
		return err
	}
	target := &cell{client: cellClient, clientOptions: options, local: local}
	for _, url := range options.Servers {
		options.Servers = []string{url}
		nodeClient, err := client.New(options)
		if err != nil {
			return err
		}
		target.nodes = append(target.nodes, node{url, nodeClient})
	}
	return run(target)
}

// findControlLeader returns the index of the node that leads the control group. It waits for an election, which the load of
// the initial state can cause.
func (c *cell) findControlLeader(ctx context.Context) (int, error) {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < leaderTimeout; time.Sleep(statePollInterval) {
		for index, member := range c.nodes {
			if values, err := fetchMetrics(ctx, member); err == nil && values["plimsoll_control_leader"] == 1 {
				return index, nil
			}
		}
	}
	return 0, errors.Join(fmt.Errorf("no node was the control leader within %v", leaderTimeout), ctx.Err())
}

// killControlLeader kills the local node that leads the control group.
func (c *cell) killControlLeader(ctx context.Context) error {
	index, err := c.findControlLeader(ctx)
	if err != nil {
		return fmt.Errorf("--kill-after: %w", err)
	}
	c.local.Nodes[index].Kill()
	log.Printf("killed %s", c.nodes[index].url)
	return nil
}
