package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
)

// addUsageErrors adds the usage line to the argument errors of every command below parent. It also makes an
// unknown subcommand of a group an error, where cobra would print the group's help and exit with 0.
func addUsageErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		if validate := command.Args; validate != nil {
			command.Args = func(command *cobra.Command, arguments []string) error {
				return wrapUsageError(command, validate(command, arguments))
			}
		}
		addUsageErrors(command)
	}
}

func wrapUsageError(command *cobra.Command, err error) error {
	switch {
	case err == nil:
		return nil
	case command.HasSubCommands():
		return fmt.Errorf("%w\nSee '%s --help'", err, command.CommandPath())
	default:
		return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
	}
}

// addConnectionHint names the flag that most likely corrects a failed request to a cell.
func addConnectionHint(err error) error {
	switch {
	case client.GetStatusCode(err) == http.StatusUnauthorized:
		return fmt.Errorf("%w\nPass a valid token with --token-file or PLIMSOLL_TOKEN", err)
	case client.GetStatusCode(err) != 0:
		return err
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w\nPass the cell's ca.crt with --tls-ca or PLIMSOLL_TLS_CA", err)
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w\nPass the address of a running node with --server or PLIMSOLL_SERVER", err)
	default:
		return err
	}
}
