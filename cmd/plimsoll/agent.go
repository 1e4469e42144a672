package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/actionfile"
	"github.com/to-harbor/plimsoll/internal/kube/agent"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/source/etcd"
)

// defaultKubernetesCluster is the cluster name of a recording or scan. In a cell, names must be distinct.
const defaultKubernetesCluster = "kubernetes"

func init() { rootCommand.AddCommand(newAgentCommand()) }

type agentFlags struct {
	client     clientFlags
	kubernetes kubernetesFlags
	cluster    string
	output     string
	bufferMiB  uint16
	etcd       etcd.Options
	etcdTLS    transport.TLSInfo
}

func newAgentCommand() *cobra.Command {
	var f agentFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Turn a Kubernetes cluster's commits into actions",
		Long: `Follows a Kubernetes cluster read-only and sends its commits to a cell as actions, in commit order.
The agent keeps no local state. If several run for one cluster, one sends and the others stand by.`,
		Example: `  plimsoll agent --cluster eu-1 --server https://plimsoll.example.com:7420 --token-file token
  plimsoll agent --output actions.jsonl.zst    # until interrupted; then: plimsoll check actions.jsonl.zst`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runAgent(command.Context()) },
	}
	f.client.register(command)
	f.kubernetes.register(command)
	flags := command.Flags()
	flags.StringVar(&f.cluster, "cluster", "", "`name` of the cluster in the cell (required, except with --output)")
	flags.StringVar(&f.output, "output", "", "record to this `file` instead of sending (.gz and .zst compress; - is standard output)")
	flags.Uint16Var(&f.bufferMiB, "buffer-mib", agent.DefaultBufferBytes>>20, "`MiB` of actions to buffer while the cell is unavailable")
	flags.StringSliceVar(&f.etcd.Endpoints, "etcd-endpoints", nil, "read commits from the API server's etcd at these `URLs`, for lower latency")
	flags.StringVar(&f.etcd.Prefix, "etcd-prefix", etcd.DefaultPrefix, "key `prefix` of the API server in etcd")
	flags.StringVar(&f.etcdTLS.TrustedCAFile, "etcd-ca", "", "PEM `file` of the authority that signed etcd's certificate")
	flags.StringVar(&f.etcdTLS.CertFile, "etcd-cert", "", "PEM `file` of the etcd client certificate")
	flags.StringVar(&f.etcdTLS.KeyFile, "etcd-key", "", "PEM `file` of the etcd client key")
	command.MarkFlagsMutuallyExclusive("output", "server")
	command.MarkFlagsRequiredTogether("etcd-cert", "etcd-key")
	return command
}

func (f *agentFlags) runAgent(ctx context.Context) error {
	options, err := f.buildOptions()
	if err != nil {
		return err
	}
	if len(f.etcd.Endpoints) > 0 {
		source, err := f.newEtcdSource(options.Source)
		if err != nil {
			return err
		}
		defer source.Close()
		options.Source = source
	}
	// A running agent retries every failure, so wrong addresses and credentials are reported here.
	if _, err := options.Source.DiscoverScope(ctx); err != nil {
		return err
	}
	if f.output != "" {
		writer, err := actionfile.Create(f.output)
		if err != nil {
			return err
		}
		return errors.Join(agent.RecordToFile(ctx, options, writer), writer.Close())
	}
	cell, err := f.client.newClient()
	if err != nil {
		return err
	}
	defer cell.Close()
	return agent.SendToCell(ctx, options, cell)
}

func (f *agentFlags) buildOptions() (options agent.Options, err error) {
	options = agent.Options{Cluster: cmp.Or(f.cluster, defaultKubernetesCluster), BufferBytes: int(f.bufferMiB) << 20, Logger: slog.Default()}
	if err := action.ValidateCluster(options.Cluster); err != nil {
		return options, fmt.Errorf("--cluster: %w", err)
	}
	switch name, _ := action.SplitEpoch(options.Cluster); {
	case f.cluster == "" && f.output == "":
		return options, errors.New("pass --cluster NAME to send to a cell, or --output FILE to record")
	case name != options.Cluster:
		return options, fmt.Errorf("--cluster: %q has an epoch, but the agent selects the epoch itself; pass %q", f.cluster, name)
	case f.bufferMiB == 0:
		return options, errors.New("--buffer-mib must be at least 1")
	}
	if options.Mapping, err = f.kubernetes.buildMappingOptions(); err != nil {
		return options, err
	}
	options.Source, err = f.kubernetes.newSource()
	return options, err
}

func (f *agentFlags) newEtcdSource(apiServer commit.Source) (source *etcd.Source, err error) {
	options := f.etcd
	options.APIServer = apiServer
	if f.etcdTLS.TrustedCAFile != "" || f.etcdTLS.CertFile != "" {
		if options.TLS, err = f.etcdTLS.ClientConfig(); err != nil {
			return nil, fmt.Errorf("load the etcd certificates: %w", err)
		}
	}
	return etcd.New(options)
}
