package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/tcp"
	"github.com/to-harbor/plimsoll/internal/cell/server"
	"github.com/to-harbor/plimsoll/internal/cell/service"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
	"github.com/to-harbor/plimsoll/internal/security"
)

// apiFlags holds the flags of serve that concern listeners, security and the cell map.
type apiFlags struct {
	listenAddress    string
	insecure         bool
	certificates     security.CertificateFiles
	secretsDirectory string
	tokensFile       string
	cellMapFile      string
	cell             string
	fleetTokenFile   string
}

func (f *apiFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.listenAddress, "listen", defaultAPIAddress, "`HOST:PORT` of the API")
	flags.BoolVar(&f.insecure, "insecure", false, "allow listeners off loopback without TLS or tokens")
	flags.StringVar(&f.certificates.Certificate, "tls-cert", "", "PEM `file` of this node's certificate, for the API and for peers")
	flags.StringVar(&f.certificates.Key, "tls-key", "", "PEM `file` of this node's private key")
	flags.StringVar(&f.certificates.Authority, "tls-ca", "", "PEM `file` of the authority that signs node certificates")
	flags.StringVar(&f.tokensFile, "tokens", "", "token `file` written by 'plimsoll tokens create'; turns on authentication")
	flags.StringVar(&f.secretsDirectory, "secrets-dir", "", "`directory` with one file for each secret that the receivers name")
	flags.StringVar(&f.cellMapFile, "cell-map", "", "`file` that seeds or locates the directory, in a deployment of several cells")
	flags.StringVar(&f.fleetTokenFile, "fleet-token-file", "", "`file` with an admin token for calls to other cells (default: the node's certificate)")
	flags.StringVar(&f.cell, "cell", "", "`name` of this node's cell in the cell map")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key", "tls-ca")
	command.MarkFlagsRequiredTogether("cell-map", "cell")
}

// apiEndpoint is a bound API listener with the node's credentials.
type apiEndpoint struct {
	// serverOptions lacks the registry, and the parts of the service.
	serverOptions server.Options
	insecure      bool
	identity      *security.NodeIdentity
	listener      net.Listener
}

// open loads the credentials and the cell map and binds the API listener. The caller must close the endpoint.
func (f *apiFlags) open(dataDirectory string, logger *slog.Logger) (*apiEndpoint, error) {
	ownership, err := f.loadOwnership()
	if err != nil {
		return nil, err
	}
	return f.openWithOwnership(ownership, filepath.Join(dataDirectory, "issuers"), logger)
}

// openWithOwnership is open without the cell map file. With an empty keyCacheDirectory, fetched keys stay in memory.
func (f *apiFlags) openWithOwnership(ownership *fleet.Ownership, keyCacheDirectory string, logger *slog.Logger) (_ *apiEndpoint, err error) {
	e := &apiEndpoint{insecure: f.insecure, serverOptions: server.Options{AllowAnyHost: f.insecure, Logger: logger, Ownership: ownership}}
	if f.certificates.Certificate != "" {
		if e.identity, err = security.LoadNodeIdentity(f.certificates); err != nil {
			return nil, err
		}
		e.serverOptions.CellCredentials = fleet.Credentials{GetAuthorities: e.identity.Authorities, GetCertificate: e.identity.GetClientCertificate}
	}
	if f.tokensFile != "" {
		if e.serverOptions.Tokens, err = security.LoadTokenSetWithKeyCache(f.tokensFile, keyCacheDirectory); err != nil {
			return nil, err
		}
	}
	if e.serverOptions.CellCredentials.Token, err = f.readFleetToken(); err != nil {
		return nil, err
	}
	e.serverOptions.CellCredentials.RefreshToken = f.readFleetToken
	isSecured := e.identity != nil && e.serverOptions.Tokens != nil
	if e.listener, err = e.listen(f.listenAddress, isSecured, "--tls-cert, --tls-key, --tls-ca and --tokens"); err != nil {
		return nil, fmt.Errorf("API listener: %w", err)
	}
	if e.listener, err = server.LimitConnections(e.listener); err != nil {
		return nil, err
	}
	if e.identity != nil && ownership.Cell() != "" {
		e.listener = tls.NewListener(e.listener, e.identity.NewFleetAPIServerTLS())
	} else if e.identity != nil {
		e.listener = tls.NewListener(e.listener, e.identity.NewAPIServerTLS())
	}
	return e, nil
}

func (f *apiFlags) readFleetToken() (string, error) {
	if f.fleetTokenFile == "" {
		if f.cell != "" && f.tokensFile != "" && f.certificates.Certificate == "" {
			return "", errors.New("with --tokens and without --tls-cert, a node of a fleet needs --fleet-token-file to call the directory")
		}
		return "", nil
	}
	token, err := security.ReadSecretFile(f.fleetTokenFile)
	if err != nil {
		return "", fmt.Errorf("--fleet-token-file: %w", err)
	}
	return token, nil
}

func (f *apiFlags) loadOwnership() (*fleet.Ownership, error) {
	if f.cellMapFile == "" {
		return fleet.NewOwnership("", api.CellMap{}), nil
	}
	cellMap, err := cellmap.ReadFile(f.cellMapFile)
	if err != nil {
		return nil, err
	}
	ownership := fleet.NewOwnership(f.cell, cellMap)
	ownership.SeedPath = f.cellMapFile
	if _, isListed := ownership.Index().FindCell(f.cell); !isListed {
		return nil, fmt.Errorf("--cell: %s has no cell named %q", f.cellMapFile, f.cell)
	}
	return ownership, nil
}

// listen refuses an address off loopback unless the listener is secured or --insecure is given.
func (e *apiEndpoint) listen(address string, isSecured bool, requiredFlags string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && !isSecured {
		if !e.insecure {
			return nil, fmt.Errorf("%q is not a loopback address: pass %s, or --insecure", address, requiredFlags)
		}
		e.serverOptions.Logger.Warn("listening off loopback without TLS or authentication", "address", address)
	}
	return tcp.Listen(resolved.String())
}

// ConfigurePeers binds the peer listener and sets it and the mutual TLS configuration in options. It fails if peers
// still run a release with an older peer protocol.
func (e *apiEndpoint) ConfigurePeers(ctx context.Context, options *transport.Options, listenAddress string, peers map[string]string) (err error) {
	if e.identity != nil {
		if err := e.identity.CheckNodeName(options.Name); err != nil {
			return fmt.Errorf("--tls-cert: %w", err)
		}
		options.ServerTLS, options.ClientTLS = e.identity.NewPeerServerTLS(), e.identity.NewPeerClientTLS()
	}
	// Nodes that start together would wait for each other's handshake timeouts if their listeners were bound already.
	if err := transport.CheckPeerVersions(ctx, *options, peers); err != nil {
		return fmt.Errorf("the data directory is unchanged: %w", err)
	}
	if options.Listener, err = e.listen(listenAddress, e.identity != nil, "--tls-cert, --tls-key and --tls-ca"); err != nil {
		return fmt.Errorf("peer listener: %w", err)
	}
	return nil
}

// Serve answers requests, and reloads the credentials, until ctx ends.
func (e *apiEndpoint) Serve(ctx context.Context, served *service.Service, registry *prometheus.Registry) error {
	options := e.serverOptions
	options.Node, options.Incidents, options.Leases, options.Mover, options.Registry = served.Node, served.Incidents, served.Leases, served.Mover, registry
	options.Archive, options.Changes, options.PrepareRemoval = served.Archiver, served.Changes, served.Paging.PrepareRemoval
	if e.identity != nil {
		go e.identity.Watch(ctx, options.Logger)
		go e.identity.WarnOfExpiry(ctx, options.Logger)
		registry.MustRegister(e.identity.NewExpiryMetric())
	}
	if options.Tokens != nil {
		go options.Tokens.Watch(ctx, options.Logger)
	}
	options.Logger.Info("serving the API", "address", e.listener.Addr().String(), "tls", e.identity != nil, "authentication", options.Tokens != nil)
	return server.New(options).Serve(ctx, e.listener)
}

// Close closes the API listener.
func (e *apiEndpoint) Close() { e.listener.Close() }
