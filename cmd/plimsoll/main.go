// Command plimsoll is a live safety checker for cluster controllers.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// exitCode is an error that sets the process exit code and prints nothing.
type exitCode int

const (
	exitSuccess    exitCode = 0
	exitViolation  exitCode = 1
	exitFailure    exitCode = 2
	exitUnchecked  exitCode = 3
	exitLostWindow exitCode = 4
)

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// rootCommand gets each subcommand from the init function of that subcommand's file.
var rootCommand = &cobra.Command{
	Use:           "plimsoll",
	Short:         "A live safety checker for cluster controllers",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal terminates the process without waiting for a clean shutdown.
	context.AfterFunc(ctx, stop)
	rootCommand.InitDefaultCompletionCmd()
	rootCommand.SetFlagErrorFunc(wrapUsageError)
	addUsageErrors(rootCommand)
	extendDurationFlags(rootCommand)
	rootCommand.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkEmptyFlags(command, os.Args[1:]) }
	command, err := rootCommand.ExecuteContextC(ctx)
	if err == nil {
		return
	}
	if ctx.Err() != nil && err == ctx.Err() { //nolint:errorlint // A wrapped error has a message worth keeping.
		err = context.Cause(ctx)
	}
	// A connection error of a command that reads Kubernetes may not concern the cell.
	if command.Flag("server") != nil && command.Flag("kubeconfig") == nil {
		err = addConnectionHint(err)
	}
	code := exitFailure
	if !errors.As(err, &code) {
		// An error can quote a file or a server's reply.
		for line := range strings.SplitSeq("plimsoll: "+err.Error(), "\n") {
			fmt.Fprintln(os.Stderr, display.Escape(line))
		}
	}
	os.Exit(int(code))
}
