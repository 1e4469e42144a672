package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"k8s.io/apimachinery/pkg/util/validation"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/agent"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/audit"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/etcd"
	"github.com/to-harbor/plimsoll/internal/source/kube/proof"
)

// defaultKubernetesCluster is the cluster name of a recording or scan. In a cell, names must be distinct.
const defaultKubernetesCluster = "kubernetes"

// agentGCPercent is half of Go's default. Most of the agent's heap has no pointers, so a collection is cheap.
const agentGCPercent = 50

const monitorTimeout = 10 * time.Second

// The values of --order-proof.
const (
	orderProofBookmarks = "bookmarks"
	orderProofRevisions = "revisions"
)

func init() { rootCommand.AddCommand(newAgentCommand()) }

type agentFlags struct {
	client     clientFlags
	kubernetes kubernetesFlags
	audit      auditFlags
	cluster    string
	output     string
	bufferMiB  uint16
	listen     string
	// stateDirectory is empty if the agent stores nothing.
	stateDirectory string
	etcd           etcd.Options
	etcdTLS        transport.TLSInfo
	orderProof     string
	// separateResources lists the resources that the API server stores in another etcd.
	separateResources   []string
	printsEtcdPrefixes  bool
	refusesSecretAccess bool
}

func newAgentCommand() *cobra.Command {
	var f agentFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Turn a Kubernetes cluster's commits into actions",
		Long: `Follows a Kubernetes cluster read-only and sends its commits to a cell as actions, in commit order.
The agent needs no local state. If several run for one cluster, one sends and the others stand by.`,
		Example: `  plimsoll agent --cluster eu-1 --server https://plimsoll.example.com:7420 --token-file token
  plimsoll agent --output actions.jsonl.zst    # until interrupted; then: plimsoll check actions.jsonl.zst`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if f.printsEtcdPrefixes {
				return printEtcdPrefixes(command.OutOrStdout(), f.etcd.Prefix)
			}
			if f.refusesSecretAccess && command.Flags().Changed("etcd-refuse-secret-access") && len(f.etcd.Endpoints) == 0 {
				return errors.New("--etcd-refuse-secret-access applies only with --etcd-endpoints")
			}
			return f.runAgent(command.Context())
		},
	}
	f.client.register(command)
	f.kubernetes.register(command)
	flags := command.Flags()
	flags.StringVar(&f.cluster, "cluster", "", "`name` of the cluster in the cell (required, except with --output)")
	flags.StringVar(&f.output, "output", "", "record to this `file` instead of sending (.gz and .zst compress; - is standard output)")
	flags.Uint16Var(&f.bufferMiB, "buffer-mib", agent.DefaultBufferBytes>>20, "`MiB` of actions to buffer while the cell is unavailable")
	flags.StringVar(&f.stateDirectory, "state-dir", "", "`directory` that keeps the commits of an outage, and the cell's term, across a restart")
	flags.StringVar(&f.listen, "listen", "", "serve /healthz, /readyz, /status and /metrics on this `address`, such as :7422")
	flags.StringVar(&f.orderProof, "order-proof", orderProofBookmarks,
		"`proof` of commit order through the API server: bookmarks, or revisions, which is faster and watches the metadata of most kinds")
	flags.StringSliceVar(&f.separateResources, "separate-resource", nil,
		"with --order-proof revisions, all `resources` in the API server's --etcd-servers-overrides, such as events")
	flags.StringSliceVar(&f.etcd.Endpoints, "etcd-endpoints", nil, "read commits from the API server's etcd at these `URLs`, for lower latency")
	flags.StringVar(&f.etcd.Prefix, "etcd-prefix", etcd.DefaultPrefix, "key `prefix` of the API server in etcd")
	flags.StringVar(&f.etcdTLS.TrustedCAFile, "etcd-ca", "", "PEM `file` of the authority that signed etcd's certificate")
	flags.StringVar(&f.etcdTLS.CertFile, "etcd-cert", "", "PEM `file` of the etcd client certificate")
	flags.StringVar(&f.etcdTLS.KeyFile, "etcd-key", "", "PEM `file` of the etcd client key")
	flags.BoolVar(&f.refusesSecretAccess, "etcd-refuse-secret-access", true, "exit if etcd lets the client certificate read Secrets; =false accepts that")
	flags.BoolVar(&f.printsEtcdPrefixes, "print-etcd-prefixes", false, "print the etcd key prefixes that the agent reads, and exit")
	f.audit.register(command)
	command.MarkFlagsMutuallyExclusive("output", "server")
	command.MarkFlagsMutuallyExclusive("output", "state-dir")
	command.MarkFlagsRequiredTogether("etcd-cert", "etcd-key")
	return command
}

func printEtcdPrefixes(output io.Writer, storePrefix string) error {
	for _, kind := range adapters.ListKinds() {
		if _, err := fmt.Fprintln(output, etcd.FormatKeyPrefix(storePrefix, kind)); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(output, etcd.FormatLeasePrefix(storePrefix))
	return err
}

func (f *agentFlags) runAgent(ctx context.Context) error {
	options, err := f.buildOptions()
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(agentGCPercent)
	}
	var source kube.Source
	if source.Options, err = f.kubernetes.buildMappingOptions(); err != nil {
		return err
	}
	apiServer, err := f.kubernetes.newSource()
	if err != nil {
		return err
	}
	source.Store = apiServer
	options.Monitor.AddComponent(apiServer.GetBackfiller())
	if f.orderProof == orderProofRevisions {
		source.Prover = proof.New(apiServer, f.separateResources, options.Logger)
		options.Monitor.AddComponent(source.Prover)
	}
	var store *etcd.Source
	if len(f.etcd.Endpoints) > 0 {
		if store, err = f.newEtcdSource(source.Store); err != nil {
			return err
		}
		defer store.Close()
		source.Store = store
	}
	options.Source = source
	var cell *client.Client
	if f.output == "" {
		if cell, err = f.client.newClient(); err != nil {
			return err
		}
		defer cell.Close()
	}
	if f.stateDirectory != "" {
		closeDirectory, err := f.openStateDirectory(ctx, options, cell)
		if err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
		defer closeDirectory()
		source.RecordingDirectory = f.stateDirectory
	}
	if f.audit.listen != "" {
		receiver, stopReceiver, err := f.audit.startReceiver(ctx, audit.Options{
			Cluster: options.Cluster, Cell: cell, Client: apiServer.GetMetadataClient(), Mapping: source.Options, Logger: options.Logger,
		})
		if err != nil {
			return err
		}
		defer stopReceiver()
		options.Monitor.AddComponent(receiver)
	}
	if f.listen != "" {
		listener, err := net.Listen("tcp", f.listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		server := &http.Server{Handler: options.Monitor.NewHandler(), ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout}
		defer server.Close()
		// Serve returns only after Close, or if the listener fails, which the probes then show.
		go func() { _ = server.Serve(listener) }()
	}
	// A running agent retries every failure, so wrong addresses and credentials are reported here.
	if _, err := source.Connect(ctx); err != nil {
		return err
	}
	if store != nil && f.refusesSecretAccess {
		if err := store.VerifySecretsAreDenied(ctx); err != nil {
			return err
		}
	}
	if f.output != "" {
		writer, err := actionfile.Create(f.output)
		if err != nil {
			return err
		}
		return errors.Join(agent.RecordToFile(ctx, options, writer), writer.Close())
	}
	source.Cell = &kube.CellFeed{Cell: cell, Cluster: options.Cluster}
	options.Source = source
	return agent.SendToCell(ctx, options, cell)
}

// openStateDirectory locks the directory, and keeps the cell's term in it until closeDirectory is called.
func (f *agentFlags) openStateDirectory(ctx context.Context, options agent.Options, cell *client.Client) (closeDirectory func(), err error) {
	if err := os.MkdirAll(f.stateDirectory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(f.stateDirectory, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which no other agent may use: %w", f.stateDirectory, err)
	}
	grants, err := agent.OpenGrantFile(filepath.Join(f.stateDirectory, "grant"), cell)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	var storing sync.WaitGroup
	storing.Go(func() { grants.StoreGrants(ctx, options) })
	return func() {
		cancel()
		storing.Wait()
		_ = lock.Close()
	}, nil
}

func (f *agentFlags) buildOptions() (options agent.Options, err error) {
	options = agent.Options{Cluster: cmp.Or(f.cluster, defaultKubernetesCluster), BufferBytes: int(f.bufferMiB) << 20, Logger: slog.Default(), Monitor: agent.NewMonitor()}
	if err := action.ValidateCluster(options.Cluster); err != nil {
		return options, fmt.Errorf("--cluster: %w", err)
	}
	switch name, _ := action.SplitEpoch(options.Cluster); {
	case f.cluster == "" && f.output == "":
		return options, errors.New("pass --cluster NAME to send to a cell, or --output FILE to record")
	case name != options.Cluster:
		return options, fmt.Errorf("--cluster: %q has an epoch, but the agent selects the epoch itself; pass %q", f.cluster, name)
	case f.audit.listen == "" && len(f.audit.users)+len(f.audit.groups) > 0:
		return options, errors.New("--tenant-user and --tenant-group apply only with --audit-listen")
	case f.bufferMiB == 0:
		return options, errors.New("--buffer-mib must be at least 1")
	case f.orderProof != orderProofBookmarks && f.orderProof != orderProofRevisions:
		return options, fmt.Errorf("--order-proof: %q is neither %s nor %s", f.orderProof, orderProofBookmarks, orderProofRevisions)
	case f.orderProof == orderProofRevisions && len(f.etcd.Endpoints) > 0:
		return options, errors.New("--order-proof revisions does not apply with --etcd-endpoints, because etcd proves the order itself")
	case f.orderProof != orderProofRevisions && len(f.separateResources) > 0:
		return options, errors.New("--separate-resource applies only with --order-proof revisions")
	case slices.ContainsFunc(f.separateResources, func(name string) bool { return len(validation.IsDNS1035Label(name)) > 0 }):
		return options, fmt.Errorf("--separate-resource: expected lowercase plural names without a group, such as events, but got %q", f.separateResources)
	}
	return options, nil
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
