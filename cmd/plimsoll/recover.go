package main

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func init() { rootCommand.AddCommand(newRecoverCommand()) }

func newRecoverCommand() *cobra.Command {
	var flags clientFlags
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "recover --server URL --accept-data-loss",
		Short: "Make a starting node stop waiting for peers that are gone",
		Long: `Make a starting node stop waiting for peers that are gone.

After a crash and a reboot a node cannot prove that its disk has every write that it confirmed,
so it waits for the peers that may hold them. If its disk is intact, this command loses nothing.
If the disk was replaced or rolled back, actions that only those peers hold are lost. A node with
an intact disk refuses the command while a peer that has answered is known to have lost writes.

A node also waits when half of the disks or more have lost writes. The cell then continues from
the logs that remain.`,
		Args: cobra.NoArgs,
		RunE: flags.runWithClient(func(command *cobra.Command, waitingNode *client.Client, _ []string) error {
			if len(flags.servers) > 1 {
				return errors.New("--server must name only the node that is waiting")
			}
			status, err := waitingNode.Status(command.Context())
			if err != nil {
				return err
			}
			name, awaitedPeers := display.Escape(status.Node), display.Escape(strings.Join(status.AwaitedPeers, ", "))
			if awaitedPeers == "" {
				return fmt.Errorf("node %s is not waiting for any peer", name)
			}
			if !acceptsDataLoss {
				return fmt.Errorf("node %s is waiting for %s; pass --accept-data-loss to continue without them", name, awaitedPeers)
			}
			err = waitingNode.ForceRecoveryFromStatus(command.Context(), status)
			if client.GetStatusCode(err) == http.StatusConflict {
				return fmt.Errorf("the wait of node %s for %s has changed or ended, or the request has expired; read the node's status", name, awaitedPeers)
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s no longer waits for %s.\n", name, awaitedPeers)
			return err
		}),
	}
	flags.register(command)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that acknowledged actions may be lost")
	return command
}
