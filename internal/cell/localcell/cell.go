// Package localcell runs cells of real node processes on loopback, for the demo, benchmarks and tests.
//
// The caller must close a cell. On Linux its processes also end when the calling process dies.
package localcell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/client"
)

// Options configures a cell. The zero value runs three nodes of the calling executable.
type Options struct {
	// Binary is the plimsoll executable. Tests get one from BuildBinary.
	Binary string
	// ParentDirectory is where the cell creates its temporary directory. The default is os.TempDir.
	ParentDirectory string
	NodeCount       int
	// Secure turns on TLS, mutual TLS between peers, and tokens.
	Secure bool
	// Arguments are appended to each node's serve command.
	Arguments []string
	// Environment holds KEY=VALUE entries that are added to each node's environment.
	Environment []string
}

// Cell is a set of node processes.
type Cell struct {
	Nodes []*Node
	// Directory holds all files of the cell. Close removes it.
	Directory string
	// Credentials is nil unless Options.Secure is set.
	Credentials *Credentials

	options Options
}

// BuildBinary compiles the plimsoll command into directory and returns its path. The working directory must
// be inside the module.
func BuildBinary(ctx context.Context, directory string, buildFlags ...string) (string, error) {
	path := filepath.Join(directory, "plimsoll")
	arguments := slices.Concat([]string{"build", "-o", path}, buildFlags, []string{"github.com/to-harbor/plimsoll/cmd/plimsoll"})
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// Start creates a cell, starts it and waits until every node is ready.
func Start(ctx context.Context, options Options) (*Cell, error) {
	cell, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := cell.Start(ctx); err != nil {
		return nil, errors.Join(err, cell.Close())
	}
	return cell, nil
}

// New assigns directories and ports but starts no process, so that the caller can edit the nodes first.
func New(options Options) (*Cell, error) { return newCell(options, nil) }

// newCell uses credentials if they are not nil, and otherwise creates them if options.Secure is set.
func newCell(options Options, credentials *Credentials) (*Cell, error) {
	var err error
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cell := &Cell{options: options, Credentials: credentials}
	if cell.Directory, err = os.MkdirTemp(options.ParentDirectory, "plimsoll-cell-"); err != nil {
		return nil, err
	}
	if err := cell.createNodes(); err != nil {
		return nil, errors.Join(err, cell.Close())
	}
	return cell, nil
}

func (c *Cell) createNodes() (err error) {
	if c.options.Secure && c.Credentials == nil {
		if c.Credentials, err = createCredentials(filepath.Join(c.Directory, "credentials")); err != nil {
			return err
		}
	}
	for range cmp.Or(c.options.NodeCount, 3) {
		added, err := c.AddNode()
		if err != nil {
			return err
		}
		for _, node := range c.Nodes {
			node.Peers[added.Name] = added.PeerAddress
		}
	}
	return nil
}

// AddNode appends a node that lists all nodes as its peers. It neither starts it nor changes the membership.
func (c *Cell) AddNode() (*Node, error) {
	name := fmt.Sprintf("n%d", len(c.Nodes)+1)
	node := &Node{
		Name:             name,
		DataDirectory:    filepath.Join(c.Directory, name),
		RuntimeDirectory: filepath.Join(c.Directory, name+"-runtime"),
		LogPath:          filepath.Join(c.Directory, name+".log"),
		Command:          []string{c.options.Binary},
		Arguments:        slices.Clone(c.options.Arguments),
		Environment:      slices.Clone(c.options.Environment),
		Peers:            map[string]string{},
		credentials:      c.Credentials,
	}
	c.Nodes = append(c.Nodes, node)
	if err := node.assignAddresses(); err != nil {
		return nil, err
	}
	for _, peer := range c.Nodes {
		node.Peers[peer.Name] = peer.PeerAddress
	}
	if c.Credentials != nil {
		if err := c.Credentials.IssueCertificate(name); err != nil {
			return nil, err
		}
	}
	options := c.ClientOptions()
	options.Servers = []string{node.URL}
	var err error
	node.Client, err = client.New(options)
	return node, err
}

// Start starts every node that is not running and waits until all are ready.
func (c *Cell) Start(ctx context.Context) error {
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// WaitUntilReady waits until every node is ready. It fails if a node exits.
func (c *Cell) WaitUntilReady(ctx context.Context) error {
	return runConcurrently(ctx, c.Nodes, (*Node).WaitUntilReady)
}

// URLs returns the API URL of each node.
func (c *Cell) URLs() []string {
	urls := make([]string, len(c.Nodes))
	for i, node := range c.Nodes {
		urls[i] = node.URL
	}
	return urls
}

// ClientOptions returns the options of a client of all nodes, with the admin token if the cell is secured.
func (c *Cell) ClientOptions() client.Options {
	options := client.Options{Servers: c.URLs()}
	if c.Credentials != nil {
		options.TLS, options.Token = c.Credentials.TLS, c.Credentials.AdminToken
	}
	return options
}

// ClientArguments returns the flags that give a plimsoll command the equivalent of ClientOptions.
func (c *Cell) ClientArguments() []string {
	arguments := []string{"--server", strings.Join(c.URLs(), ",")}
	if c.Credentials != nil {
		arguments = append(arguments, "--tls-ca", c.Credentials.AuthorityFile, "--token-file", c.Credentials.AdminTokenFile)
	}
	return arguments
}

// NewClient returns a client with ClientOptions.
func (c *Cell) NewClient() (*client.Client, error) { return client.New(c.ClientOptions()) }

// Kill kills every node and keeps its files.
func (c *Cell) Kill() {
	for _, node := range c.Nodes {
		node.Kill()
	}
}

// Close kills every node and removes Directory.
func (c *Cell) Close() error {
	c.Kill()
	for _, node := range c.Nodes {
		node.releaseResources()
	}
	return os.RemoveAll(c.Directory)
}
