package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/security"
)

const defaultAPIAddress = "127.0.0.1:" + client.DefaultPort

// clientFlags holds the flags of every command that calls a cell.
type clientFlags struct {
	// servers is empty if neither --server nor PLIMSOLL_SERVER is set.
	servers   []string
	caFile    string
	tokenFile string
}

func (f *clientFlags) register(command *cobra.Command) {
	environmentServers := strings.FieldsFunc(os.Getenv("PLIMSOLL_SERVER"), func(r rune) bool { return r == ',' })
	flags := command.PersistentFlags()
	flags.StringSliceVar(&f.servers, "server", environmentServers,
		"comma-separated API `URLs` of the cell's nodes ($PLIMSOLL_SERVER, or else "+defaultAPIAddress+")")
	flags.StringVar(&f.caFile, "tls-ca", os.Getenv("PLIMSOLL_TLS_CA"),
		"PEM `file` of the authority that signed the nodes' certificates ($PLIMSOLL_TLS_CA)")
	flags.StringVar(&f.tokenFile, "token-file", "", "`file` that contains the bearer token (or set $PLIMSOLL_TOKEN)")
}

func (f *clientFlags) listServers() []string {
	return strings.Split(cmp.Or(strings.Join(f.servers, ","), defaultAPIAddress), ",")
}

// buildOptions returns the client options that the flags set, for callers that set further ones.
func (f *clientFlags) buildOptions() (client.Options, error) {
	options := client.Options{
		Servers: f.listServers(),
		Token:   strings.TrimSpace(os.Getenv("PLIMSOLL_TOKEN")),
		Logger:  slog.Default(),
	}
	var err error
	if f.tokenFile != "" {
		options.RefreshToken = func() (string, error) { return security.ReadSecretFile(f.tokenFile) }
		if options.Token, err = options.RefreshToken(); err != nil {
			return options, fmt.Errorf("--token-file: %w", err)
		}
	}
	if f.caFile != "" {
		options.TLS = &tls.Config{}
		if options.GetAuthorities, err = security.FollowAuthorities(f.caFile); err != nil {
			return options, fmt.Errorf("--tls-ca: %w", err)
		}
	}
	if options.Token == "" {
		err = useSession(&options)
	}
	return options, err
}

func (f *clientFlags) newClient() (*client.Client, error) {
	options, err := f.buildOptions()
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// runWithClient adapts run to cobra.Command.RunE.
func (f *clientFlags) runWithClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cell, err := f.newClient()
		if err != nil {
			return err
		}
		defer cell.Close()
		return run(command, cell, arguments)
	}
}
