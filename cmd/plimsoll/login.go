package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/security"
)

const (
	loginTimeout   = 10 * time.Minute
	refreshTimeout = 20 * time.Second
)

func init() { rootCommand.AddCommand(newLoginCommand(), newLogoutCommand()) }

func newLoginCommand() *cobra.Command {
	var flags clientFlags
	var port uint16
	command := &cobra.Command{
		Use: "login", Short: "Sign in with the cell's OpenID Connect provider", Args: cobra.NoArgs,
		Long: `Sign in with the cell's OpenID Connect provider. Open the printed address in a browser on this machine. Later commands
for the same --server use and renew the session, unless they have --token-file or $PLIMSOLL_TOKEN.`,
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			file, err := getSessionFile()
			if err != nil {
				return err
			}
			session, err := signIn(command, cell, port)
			if err != nil {
				return err
			}
			if _, err = file.UpdateSession(flags.listServers(), func(api.Session) (api.Session, error) { return session, nil }); err == nil {
				command.PrintErrln(display.Escape(fmt.Sprintf("Signed in as %s, with the role %s.", session.Name, session.Role)))
			}
			return err
		}),
	}
	flags.register(command)
	command.Flags().Uint16Var(&port, "port", 7429, "`port` of the redirect URI http://127.0.0.1:PORT/, or 0 for any free one")
	return command
}

func newLogoutCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use: "logout", Short: "Delete the session that login has stored for --server", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			file, err := getSessionFile()
			if err == nil {
				_, err = file.UpdateSession(flags.listServers(), func(api.Session) (api.Session, error) { return api.Session{}, nil })
			}
			return err
		},
	}
	flags.register(command)
	return command
}

func getSessionFile() (security.SessionFile, error) {
	directory, err := os.UserConfigDir()
	return security.SessionFile(filepath.Join(directory, "plimsoll", "sessions.json")), err
}

func signIn(command *cobra.Command, cell *client.Client, port uint16) (session api.Session, err error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return session, fmt.Errorf("--port: %w", err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(command.Context(), loginTimeout)
	defer cancel()
	request := api.SessionRequest{RedirectURI: "http://" + listener.Addr().String() + "/"}
	var begun api.SignIn
	if err := cell.Call(ctx, http.MethodGet, "/v1/sign-in?redirect_uri="+url.QueryEscape(request.RedirectURI), nil, &begun); err != nil {
		return session, err
	}
	if begun.URL == "" {
		return session, security.ErrNoProvider
	}
	command.PrintErrf("Open this address in a browser:\n%s\n", display.Escape(begun.URL))
	if request.Code, err = waitForCode(ctx, listener, begun.State); err != nil {
		return session, err
	}
	request.Verifier = begun.Verifier
	err = cell.Call(ctx, http.MethodPost, "/v1/sign-in", request, &session)
	return session, err
}

// waitForCode serves the redirect URI. It ignores a request with another state, which any web page can cause.
func waitForCode(ctx context.Context, listener net.Listener, state string) (string, error) {
	redirects := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: refreshTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.Error(w, "This is not the sign-in that plimsoll login has started.", http.StatusBadRequest)
			return
		}
		fmt.Fprintln(w, "Close this page, and return to the terminal.")
		select {
		case redirects <- r.URL.Query():
		default:
		}
	})}
	go server.Serve(listener) //nolint:errcheck // It ends with Shutdown.
	defer func() {
		shutdownCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(shutdownCtx) // This only lets the browser get its reply.
	}()
	select {
	case values := <-redirects:
		if values.Get("code") == "" {
			return "", fmt.Errorf("the provider refused the sign-in: %.100q %.300q", values.Get("error"), values.Get("error_description"))
		}
		return values.Get("code"), nil
	case <-ctx.Done():
		return "", fmt.Errorf("no browser has completed the sign-in: %w", ctx.Err())
	}
}

// useSession sets the token of options to that of the stored session for its servers, if there is one.
func useSession(options *client.Options) error {
	file, pathErr := getSessionFile()
	if pathErr != nil {
		return nil //nolint:nilerr // A process without a home directory has no session.
	}
	current, err := file.FindSession(options.Servers)
	if current.Token == "" {
		return err
	}
	anonymous := *options
	var mutex sync.Mutex
	options.Token, options.RefreshToken = current.Token, func() (string, error) {
		mutex.Lock()
		defer mutex.Unlock()
		renewed, err := file.UpdateSession(anonymous.Servers, func(stored api.Session) (api.Session, error) {
			if stored.Token != current.Token && time.Now().Before(stored.Expires) { // Another command has renewed it.
				return stored, nil
			}
			return refreshSession(anonymous, stored)
		})
		if err != nil {
			return "", fmt.Errorf("%w; run 'plimsoll login' again", err)
		}
		current = renewed
		return current.Token, nil
	}
	return nil
}

func refreshSession(options client.Options, stored api.Session) (renewed api.Session, err error) {
	if stored.RefreshToken == "" {
		return renewed, errors.New("the session has no refresh token")
	}
	cell, err := client.New(options)
	if err != nil {
		return renewed, err
	}
	defer cell.Close()
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	err = cell.Call(ctx, http.MethodPost, "/v1/sign-in", api.SessionRequest{RefreshToken: stored.RefreshToken}, &renewed)
	return renewed, err
}
