package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() {
	var flags clientFlags
	command := newChangesCommand(&flags, func(*api.Change) bool { return true })
	command.Use, command.Short = "changes", "List who changed the configuration, the members, the clusters and the fleet"
	flags.register(command)
	rootCommand.AddCommand(command)
}

func newConfigHistoryCommand(flags *clientFlags) *cobra.Command {
	command := newChangesCommand(flags, func(change *api.Change) bool {
		path, _, _ := strings.Cut(change.Request, "?")
		return path == "PUT /v1/config" && change.Outcome != api.ChangeRefused
	})
	command.Use, command.Short = "history", "List who applied each configuration, and the difference that it made"
	return command
}

// cellChange is a change with the name of the cell that recorded it, which is empty outside a fleet.
type cellChange struct {
	Cell string `json:"cell,omitempty"`
	api.Change
}

func newChangesCommand(flags *clientFlags, isSelected func(*api.Change) bool) *cobra.Command {
	var output outputFlag
	command := &cobra.Command{
		Args: cobra.NoArgs,
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, _ []string) error {
			changes, listErr := listFleetChanges(command.Context(), flags, cell)
			changes = slices.DeleteFunc(changes, func(listed cellChange) bool { return !isSelected(&listed.Change) })
			if output.format == formatJSON {
				return errors.Join(listErr, writeJSONLines(command.OutOrStdout(), changes))
			}
			if len(changes) == 0 && listErr == nil {
				command.PrintErrln("No changes are recorded.")
			}
			return errors.Join(listErr, writeChanges(command.OutOrStdout(), changes))
		}),
	}
	output.register(command, formatText, formatJSON)
	return command
}

// listFleetChanges asks every cell, since each records the requests that it got. After an error it returns those of the others.
func listFleetChanges(ctx context.Context, flags *clientFlags, cell *client.Client) ([]cellChange, error) {
	cellMap, err := cell.CellMap(ctx)
	if err != nil {
		return nil, err
	}
	options, err := flags.buildOptions()
	if err != nil {
		return nil, err
	}
	if len(cellMap.Cells) == 0 {
		return listCellChanges(ctx, options, "")
	}
	var changes []cellChange
	var failures []error
	for _, listed := range cellMap.Cells {
		if listed.State == api.CellRemoved {
			continue
		}
		if strings.HasPrefix(options.Servers[0], "https://") || options.TLS != nil { // The token must not travel in plain text.
			listed.Servers = slices.DeleteFunc(listed.Servers, func(server string) bool { return strings.HasPrefix(strings.ToLower(server), "http://") })
		}
		cellOptions := options
		cellOptions.Servers = listed.Servers
		cellChanges, err := listCellChanges(ctx, cellOptions, listed.Name)
		if changes = append(changes, cellChanges...); err != nil {
			failures = append(failures, fmt.Errorf("the changes of cell %s are missing: %w", listed.Name, err))
		}
	}
	slices.SortStableFunc(changes, func(a, b cellChange) int { return a.At.Compare(b.At) })
	return changes, errors.Join(failures...)
}

func listCellChanges(ctx context.Context, options client.Options, name string) (changes []cellChange, err error) {
	cell, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer cell.Close()
	var list api.ChangeList
	err = cell.Call(ctx, http.MethodGet, "/v1/changes", nil, &list)
	for _, change := range list.Changes {
		changes = append(changes, cellChange{name, change})
	}
	return changes, err
}

func writeChanges(output io.Writer, changes []cellChange) error {
	var text strings.Builder
	for _, change := range changes {
		headline := fmt.Sprintf("%s  %s  %s  %s", display.FormatTime(change.At), cmp.Or(change.By, "(no token)"), change.Outcome, change.Request)
		if change.Cell != "" {
			headline += "  in cell " + change.Cell
		}
		fmt.Fprintln(&text, display.Escape(headline))
		for line := range strings.Lines(change.Details) {
			fmt.Fprintln(&text, "   ", display.Escape(strings.TrimSuffix(line, "\n")))
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}
