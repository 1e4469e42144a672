package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

func init() { rootCommand.AddCommand(newMembersCommand()) }

func newMembersCommand() *cobra.Command {
	var flags clientFlags
	var output outputFlag
	list := flags.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
		status, err := cell.Status(command.Context())
		if err != nil {
			return err
		}
		if output.format == formatJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(status.Members)
		}
		if len(status.Members) == 0 {
			return fmt.Errorf("node %s has not joined a cell yet; 'plimsoll status' names the peers that it waits for", display.Escape(status.Node))
		}
		return display.WriteMembers(command.OutOrStdout(), &status.Health)
	})
	command := &cobra.Command{Use: "members", Short: "List, add and remove the nodes of a cell", Args: cobra.NoArgs, RunE: list}
	listCommand := &cobra.Command{Use: "list", Short: "List the nodes", Args: cobra.NoArgs, RunE: list}
	command.AddCommand(listCommand, &cobra.Command{
		Use:   "add NAME=HOST:PORT",
		Short: "Add a node by its peer address; it votes once it has caught up",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.runWithClient(addMember),
	}, &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a node",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.runWithClient(removeMember),
	})
	flags.register(command)
	output.register(command, formatTable, formatJSON)
	output.register(listCommand, formatTable, formatJSON)
	return command
}

func addMember(command *cobra.Command, cell *client.Client, arguments []string) error {
	name, address, _ := strings.Cut(arguments[0], "=")
	if err := node.ValidateMember(name, address); err != nil {
		return err
	}
	if err := cell.AddMember(command.Context(), name, address); err != nil {
		return err
	}
	waitUntilListed(command.Context(), cell, name, true)
	_, err := fmt.Fprintf(command.OutOrStdout(), "Added %s. Start it with an empty data directory; it votes once it has caught up.\n", name)
	return err
}

func removeMember(command *cobra.Command, cell *client.Client, arguments []string) error {
	name := arguments[0]
	status, err := cell.Status(command.Context())
	if err != nil {
		return err
	}
	// The endpoint is idempotent, so it would report success for a misspelled name.
	if !containsMember(status.Members, name) {
		return fmt.Errorf("the cell has no member named %q", name)
	}
	if err := cell.RemoveMember(command.Context(), name); err != nil {
		return err
	}
	waitUntilListed(command.Context(), cell, name, false)
	_, err = fmt.Fprintf(command.OutOrStdout(), "Removed %s. Stop it once 'plimsoll members' shows no change in progress.\n", name)
	return err
}

// waitUntilListed waits until the status, which a node refreshes periodically, shows a committed change.
// Otherwise the next command could show the old members with no change in progress. A timeout is not a failure.
func waitUntilListed(ctx context.Context, cell *client.Client, name string, isExpected bool) {
	_ = wait.PollUntilContextTimeout(ctx, 20*time.Millisecond, time.Second, true, func(ctx context.Context) (bool, error) {
		status, err := cell.Status(ctx)
		return containsMember(status.Members, name) == isExpected, err
	})
}

func containsMember(members []api.Member, name string) bool {
	return slices.ContainsFunc(members, func(member api.Member) bool { return member.Name == name })
}
