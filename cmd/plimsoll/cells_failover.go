package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/cell/service"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

const failoverFlushTimeout = 5 * time.Second

// failoverFlags holds the flags of cells failover.
type failoverFlags struct {
	clientFlags
	// temporary configures the temporary instance. It has the defaults of serve.
	temporary     serveFlags
	advertisedURL string
	workDirectory string
	until         timeFlag
	stepTimeout   time.Duration
}

func newFailoverCommand() *cobra.Command {
	var f failoverFlags
	command := &cobra.Command{
		Use:   "failover CELL",
		Short: "Continue the clusters of a lost cell on the other cells, from the archive",
		Long: `Continue the clusters of a lost cell on the other cells, from the archive, and remove that cell for good.
The command runs a temporary instance of the cell while the clusters move. So it needs the archive, the memory and the
credentials of a node, and an address that the other cells reach. If it is interrupted, run it again.`,
		Example: `  plimsoll cells failover rest --server 127.0.0.1:7401
  plimsoll cells failover rest --server https://n1.example.com:7400 --token-file admin.token --tls-ca ca.pem \
    --listen n1.example.com:7410 --tls-cert n1.pem --tls-key n1-key.pem --tokens tokens.yaml --secrets-dir secrets`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = f.runWithClient(func(command *cobra.Command, survivor *client.Client, arguments []string) error {
		err := f.runFailover(command, survivor, arguments[0])
		if err == nil || errors.Is(err, fleet.ErrRemoved) {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Cell %s is removed. Stop any of its nodes that still run.\n", arguments[0])
		}
		return err
	})
	f.register(command)
	defaults, flags := &cobra.Command{}, command.Flags()
	f.temporary.register(defaults)
	for _, name := range []string{"tls-cert", "tls-key", "tokens", "secrets-dir", "insecure", "memory-limit", "gap-timeout", "max-clusters"} {
		flag := *defaults.Flags().Lookup(name)
		flag.Annotations = nil
		flags.AddFlag(&flag)
	}
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.StringVar(&f.temporary.api.listenAddress, "listen", "127.0.0.1:0", "`HOST:PORT` of the API of the temporary instance")
	flags.StringVar(&f.advertisedURL, "advertise-url", "", "`URL` at which the other cells reach the temporary instance (default: from --listen)")
	flags.StringVar(&f.workDirectory, "work-dir", "", "`directory` below which the temporary instance keeps its data (default: $TMPDIR)")
	flags.StringVar(&f.temporary.archiveURL, "from", "", "read and write the archive at this `URL` (default: archive.url)")
	flags.Var(&f.until, "until", "leave out what was archived after this `time`, to accept the loss of a damaged object")
	flags.DurationVar(&f.stepTimeout, "timeout", 10*time.Minute, "time after which a step that keeps failing ends the command")
	return command
}

func (f *failoverFlags) runFailover(command *cobra.Command, survivor *client.Client, name string) error {
	ctx, warn := command.Context(), func(err error) { command.PrintErrln("Warning:", err) }
	lost, err := fleet.DescribeLostCell(ctx, survivor, name)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
	endpoint, temporary, err := f.openEndpoint(lost, logger)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	defer temporary.Close()
	directory, err := os.MkdirTemp(f.workDirectory, "plimsoll-failover-")
	if err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	defer os.RemoveAll(directory)
	options := &f.temporary.node
	options.Name, options.DataDirectory, f.temporary.runtimeDirectory = "failover", filepath.Join(directory, "data"), filepath.Join(directory, "runtime")
	// This command can be of a later release than the fleet, whose cells would then take none of the clusters.
	options.KeepsFeatureVersion = true
	store, err := f.openArchive(ctx, lost)
	if err != nil {
		return err
	}
	defer store.Close()
	restored, fenced, err := f.restoreCell(ctx, store, lost, warn)
	if err != nil {
		return err
	}
	options.Routing.ShardCount = len(restored.Checkpoint.Positions.Groups) - 1
	report := func(sentence string) { fmt.Fprintln(command.OutOrStdout(), sentence) }
	report(fmt.Sprintf("Restored every action that was acknowledged before %s, from timeline %s.", archive.FormatTime(restored.CompleteUntil), restored.Timeline))
	var acknowledging atomic.Pointer[service.Service]
	// The instance has one disk, which ends with the command.
	endpoint.serverOptions.ConfirmActions = func(ctx context.Context) error {
		err := errors.New("the temporary instance of a failover has yet to be confirmed")
		if served := acknowledging.Load(); served != nil {
			if err = served.Archiver.Flush(ctx, failoverFlushTimeout); err == nil {
				return nil
			}
		}
		return fmt.Errorf("%w: the actions are not archived: %s", fleet.ErrUnavailable, err.Error())
	}
	return f.runWithInstance(ctx, endpoint, logger, func(ctx context.Context, served *service.Service) error {
		failover := fleet.Failover{
			LostCell: lost, Survivor: survivor, Temporary: temporary, TemporaryURL: f.advertisedURL, StepTimeout: f.stepTimeout,
			CheckArchive: func(ctx context.Context) error {
				return checkNewestTimeline(ctx, store, fenced, served.Node.GetCellID())
			},
			EndLostPages:          func(ctx context.Context) error { return node.WaitForCallback(ctx, served.Paging.EndLostPages) },
			FlushArchive:          func(ctx context.Context) error { return served.Archiver.Flush(ctx, failoverFlushTimeout) },
			AllowAcknowledgements: func() { acknowledging.Store(served) },
			ReportMove:            newMovePrinter(command), Report: report, Warn: warn,
		}
		return failover.Run(ctx)
	})
}

// openEndpoint binds the listener of the temporary instance, and returns a client of it. The instance calls the other cells
// with the operator's token, since they trust its certificate only while they list it.
func (f *failoverFlags) openEndpoint(lost fleet.LostCell, logger *slog.Logger) (*apiEndpoint, *client.Client, error) {
	options, err := f.buildOptions()
	if err != nil {
		return nil, nil, err
	}
	api := &f.temporary.api
	hasCertificate := api.certificates.Certificate != ""
	switch {
	case lost.UsesTLS() && !hasCertificate:
		return nil, nil, errors.New("the fleet uses TLS, so the temporary instance needs --tls-cert and --tls-key of a node, valid for the host of --listen")
	case hasCertificate && f.caFile == "":
		return nil, nil, errors.New("--tls-cert needs --tls-ca")
	case options.Token != "" && api.tokensFile == "":
		return nil, nil, errors.New("the fleet uses tokens, so the temporary instance needs the nodes' file in --tokens")
	}
	api.certificates.Authority = f.caFile
	endpoint, err := api.openWithOwnership(lost.NewOwnership(), "", logger)
	if err != nil {
		return nil, nil, err
	}
	endpoint.serverOptions.CellCredentials.Token, endpoint.serverOptions.CellCredentials.RefreshToken = options.Token, options.RefreshToken
	if f.advertisedURL == "" {
		host, _, _ := net.SplitHostPort(api.listenAddress)
		bound := endpoint.listener.Addr().(*net.TCPAddr)
		if f.advertisedURL = "http://" + net.JoinHostPort(host, fmt.Sprint(bound.Port)); hasCertificate {
			f.advertisedURL = "https" + f.advertisedURL[len("http"):]
		}
		if bound.IP.IsUnspecified() {
			err = fmt.Errorf("--listen is %q, which names no host: pass --advertise-url", api.listenAddress)
		}
	}
	var temporary *client.Client
	if options.Servers = []string{f.advertisedURL}; err == nil {
		temporary, err = client.New(options)
	}
	if err != nil {
		endpoint.Close()
		return nil, nil, err
	}
	return endpoint, temporary, nil
}

func (f *failoverFlags) openArchive(ctx context.Context, lost fleet.LostCell) (archive.Store, error) {
	url := cmp.Or(f.temporary.archiveURL, lost.ArchiveURL)
	if url == "" {
		return nil, fmt.Errorf("the configuration has no archive.url; restore a backup of cell %s instead", lost.Name)
	}
	store, err := bucket.Open(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return store, nil
}

// restoreCell fills the data directory of the temporary instance. fenced is the newest timeline of the lost cell.
func (f *failoverFlags) restoreCell(
	ctx context.Context, store archive.Store, lost fleet.LostCell, warn func(error),
) (restored node.ArchiveRestore, fenced archive.Timeline, err error) {
	source := node.ArchiveSource{Store: store, Until: f.until.getOr(archive.EndOfTime), Warn: warn}
	if source.Timelines, err = archive.SelectLineage(ctx, store, lost.Name+"/"+lost.FleetID); err != nil {
		return restored, fenced, fmt.Errorf("read the archive: %w", err)
	}
	// A cell that is only cut off would otherwise let its sources drop actions that this restore does not have.
	fenced = source.Timelines[len(source.Timelines)-1]
	if err := fenced.Fence(ctx, store); err != nil {
		return restored, fenced, fmt.Errorf("write to the archive: %w", err)
	}
	restored, err = node.RestoreFromArchive(ctx, vfs.Default, f.temporary.node.DataDirectory, source, node.RestoreMode{ReplacedCell: lost.Name})
	return restored, fenced, addGapHint(err)
}

// checkNewestTimeline fails if an instance other than instanceID has started to archive since the restore began. Its sources drop what it has
// archived, so an instance that lacks those actions must not replace it.
func checkNewestTimeline(ctx context.Context, store archive.Store, fenced archive.Timeline, instanceID uint64) error {
	lineage, err := fenced.ListLineage(ctx, store)
	if err != nil {
		return fmt.Errorf("read the archive: %w", err)
	}
	for _, timeline := range lineage {
		if timeline.Grant.Term > fenced.Grant.Term && timeline.InstanceID != instanceID {
			return fmt.Errorf("%w %s meanwhile, so let that end first", fleet.ErrOvertaken, timeline)
		}
	}
	return nil
}

// runWithInstance calls run while the temporary instance serves. A failure of the instance ends the context of run.
func (f *failoverFlags) runWithInstance(ctx context.Context, endpoint *apiEndpoint, logger *slog.Logger, run func(context.Context, *service.Service) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	started, stopped := make(chan *service.Service, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		err := runNode(ctx, &f.temporary, endpoint, logger, func(served *service.Service) { started <- served })
		stop(errors.Join(errors.New("the temporary instance has stopped"), err))
	}()
	defer func() {
		stop(nil)
		<-stopped
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case served := <-started:
		if err := run(ctx, served); err != nil {
			return fmt.Errorf("%w; the failover is unfinished, so run the command again", err)
		}
		return nil
	}
}
