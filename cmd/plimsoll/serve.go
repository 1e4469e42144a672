package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // Registers on http.DefaultServeMux, which only --pprof-listen serves.
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/cell/archiver"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/cell/rollout"
	"github.com/to-harbor/plimsoll/internal/cell/service"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
)

const (
	drainTimeout = 500 * time.Millisecond
	// deliveryDrainTimeout exceeds the timeout of a request to a receiver.
	deliveryDrainTimeout = 16 * time.Second
)

// wrapPlatform is replaced in builds with the tag faults, to inject disk and clock faults.
var wrapPlatform = func(original platform.Platform) platform.Platform { return original }

func init() { rootCommand.AddCommand(newServeCommand()) }

func newServeCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node of a cell",
		Long:  "Run one node of a cell. The same command line serves for the first start and every later one.",
		Example: `  plimsoll serve --data-dir data
  plimsoll serve --name n1 --data-dir n1 --listen 127.0.0.1:7401 \
    --peers n1=127.0.0.1:7501,n2=127.0.0.1:7502,n3=127.0.0.1:7503`,
		Args:    cobra.NoArgs,
		PreRunE: flags.validate,
		RunE: func(command *cobra.Command, _ []string) error {
			handler := slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: flags.logLevel})
			err := runServe(command.Context(), &flags, slog.New(handler).With("node", flags.node.Name))
			if errors.Is(err, codec.ErrUnsupportedFormat) {
				return fmt.Errorf("%w; run the release of Plimsoll that wrote this data", err)
			}
			return err
		},
	}
	flags.register(command)
	return command
}

func runServe(signalContext context.Context, flags *serveFlags, logger *slog.Logger) error {
	endpoint, err := flags.api.open(flags.node.DataDirectory, logger)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return runNode(signalContext, flags, endpoint, logger, func(*service.Service) {})
}

// runNode serves at endpoint until signalContext ends or the node fails. It calls onStart before the first request.
func runNode(signalContext context.Context, flags *serveFlags, endpoint *apiEndpoint, logger *slog.Logger, onStart func(*service.Service)) (err error) {
	ctx, fail := context.WithCancelCause(signalContext)
	defer fail(nil)
	if err := serveProfiles(ctx, endpoint, flags.profilingAddress); err != nil {
		return err
	}
	options := flags.node
	options.Logger = logger
	options.OnFailure = fail
	options.GetUtilization = host.StartUtilizationMeter(ctx)
	delivery := notify.NewHTTPTransport(flags.api.secretsDirectory)
	options.CheckSecrets = delivery.CheckSecrets
	if options.MemoryLimitBytes, err = findMemoryLimit(options.MemoryLimitBytes); err != nil {
		return err
	}
	go host.LimitMemory(ctx, options.MemoryLimitBytes)
	var openedNode atomic.Pointer[node.Node]
	if os.Getenv("GOGC") == "" {
		go host.TuneGarbageCollection(ctx, options.MemoryLimitBytes, func() bool {
			member := openedNode.Load()
			return member != nil && member.HasManyClusters()
		})
	}
	machine, err := startHost(ctx, flags, endpoint, logger)
	if err != nil {
		return err
	}
	endpoint.serverOptions.IsContended = machine.StartThreadBalancer(ctx).IsContended
	ownership, pagingLoop := endpoint.serverOptions.Ownership, host.StartLoop()
	view := fleet.NewView(ownership, endpoint.serverOptions.CellCredentials)
	options.ReadMovedEpochs = view.ReadMovedEpochs
	served, err := service.Open(wrapPlatform(machine.Platform), service.Options{
		Node: options, Ownership: ownership, Mover: fleet.NewHostOptions(view), PagingLoop: pagingLoop, Transport: delivery,
		Archive: archiver.Environment{OpenStore: func(ctx context.Context, url string) (archive.Store, error) {
			return bucket.Open(ctx, cmp.Or(flags.archiveURL, url))
		}},
	})
	if err != nil {
		pagingLoop.Stop()
		machine.Stop()
		return err
	}
	member, pager := served.Node, served.Paging
	openedNode.Store(member)
	endpoint.serverOptions.CheckSecrets, endpoint.serverOptions.FleetView = delivery.CheckSecrets, view
	registry := prometheus.NewRegistry()
	registry.MustRegister(member.Collector(), pager.Collector(), served.Archiver, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	member.WaitForLoggedVersions(ctx)
	go served.Mover.Run(ctx, logger)
	go fleet.RunTasks(ctx, logger, append(served.Archiver.ListTasks(), served.Archiver.NewIndexTask(flags.indexPeriod, logger), served.Archiver.NewIndexLagTask(flags.indexPeriod)))
	if endpoint.identity != nil {
		go func() {
			if err := rollout.WaitForKeyRestart(ctx, options.Name, endpoint.identity.HasStaleKeyMount, member.GetHealth); err != nil {
				fail(err)
			}
		}()
	}
	onStart(served)
	err = endpoint.Serve(ctx, served, registry)
	deliveryContext, finishDelivery := context.WithTimeout(context.Background(), deliveryDrainTimeout)
	pager.Drain(finishDelivery)
	if signalContext.Err() == nil {
		err = errors.Join(context.Cause(ctx), err)
	}
	drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_ = member.Drain(drainContext) // If this fails, the peers elect leaders as they do after a crash.
	// The next leader delivers meanwhile, so a slow receiver holds up no other page.
	<-deliveryContext.Done()
	pagingLoop.Stop()
	if err := member.Shutdown(context.Background()); err != nil {
		logger.Warn("the shutdown did not finish; after a reboot this node may need all its peers", "error", err)
	}
	machine.Stop()
	return errors.Join(err, member.Close())
}

// findMemoryLimit returns requestedBytes, or the default if that is 0.
func findMemoryLimit(requestedBytes int64) (int64, error) {
	if requestedBytes > 0 {
		return requestedBytes, nil
	}
	limit, err := host.FindMemoryLimit()
	if err != nil {
		return 0, fmt.Errorf("find the memory limit; pass --memory-limit instead: %w", err)
	}
	return limit, nil
}

func startHost(ctx context.Context, flags *serveFlags, endpoint *apiEndpoint, logger *slog.Logger) (*host.Host, error) {
	// A cell that needs a long election timeout has a slow network, on which connections need a long timeout too.
	timeout := max(transport.DefaultTimeout, flags.node.Replica.ElectionTimeout*5/3)
	networkOptions := transport.Options{Name: flags.node.Name, Timeout: timeout, Logger: logger}
	if address := cmp.Or(flags.peerListenAddress, flags.node.Peers[flags.node.Name]); address != "" {
		if err := endpoint.ConfigurePeers(ctx, &networkOptions, address, flags.node.Peers); err != nil {
			return nil, err
		}
	}
	machine, err := host.Start(flags.node.DataDirectory, networkOptions)
	if err != nil || flags.runtimeDirectory == "" {
		return machine, err
	}
	machine.Platform.VolatilePath = filepath.Join(flags.runtimeDirectory, filepath.Base(machine.Platform.VolatilePath))
	return machine, machine.Platform.Volatile.MkdirAll(flags.runtimeDirectory, 0o700)
}

func serveProfiles(ctx context.Context, endpoint *apiEndpoint, address string) error {
	if address == "" {
		return nil
	}
	listener, err := endpoint.listen(address, false, "a loopback address")
	if err != nil {
		return fmt.Errorf("--pprof-listen: %w", err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	handler := http.NewServeMux()
	handler.Handle("/", http.DefaultServeMux)
	handler.HandleFunc("GET "+phasetrace.Path, phasetrace.ServeStamps)
	go http.Serve(listener, handler) //nolint:errcheck // It returns only when the listener is closed.
	return nil
}
