package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func init() { rootCommand.AddCommand(newClustersCommand()) }

func newClustersCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{Use: "clusters", Short: "Describe or delete a cluster"}
	flags.register(command)
	var isConfirmed, isStale bool
	deleteCommand := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a cluster's ledger, verdicts and lease",
		Long: "Delete the ledger, the verdicts and the lease of a cluster, with all its epochs. Its alerts stay in the feed.\n" +
			"Stop its agent first, or it creates the cluster again in the next epoch.",
		Args: cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, cell *client.Client, arguments []string) error {
			if isStale {
				return deleteStaleHistory(command, cell, arguments[0], isConfirmed)
			}
			return deleteCluster(command, cell, arguments[0], isConfirmed)
		}),
	}
	deleteCommand.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the verdicts and frozen charges are lost for good")
	deleteCommand.Flags().BoolVar(&isStale, "stale", false, "delete only the history that the cell at --server has of a cluster that another cell owns")
	command.AddCommand(deleteCommand, &cobra.Command{
		Use: "describe NAME", Short: "Print a cluster's epochs and the size of its ledger", Args: cobra.ExactArgs(1), RunE: flags.runWithClient(describeCluster),
	})
	return command
}

func describeCluster(command *cobra.Command, cell *client.Client, arguments []string) error {
	described, err := cell.DescribeCluster(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Epochs:      %s\nGeneration:  %d\nLedger:      %s\nReserved:    %s\n",
		strings.Join(described.Epochs, ", "), described.Generation,
		humanize.IBytes(uint64(described.LedgerBytes)), humanize.IBytes(uint64(described.ReservedBytes)))
	return err
}

func deleteCluster(command *cobra.Command, cell *client.Client, name string, isConfirmed bool) error {
	described, err := cell.DescribeCluster(command.Context(), name)
	if err != nil {
		return err
	}
	if err := checkDeletionCell(command.Context(), cell, name); err != nil {
		return err
	}
	if !isConfirmed {
		return fmt.Errorf("this would delete the verdicts and frozen charges of %s for good; add --yes to confirm", strings.Join(described.Epochs, ", "))
	}
	if err := cell.DeleteCluster(command.Context(), name, described.Generation); err != nil {
		return err
	}
	command.PrintErrf("Cluster %s is deleted.\n", described.Name)
	return nil
}

func deleteStaleHistory(command *cobra.Command, cell *client.Client, name string, isConfirmed bool) error {
	if !isConfirmed {
		return fmt.Errorf("this would delete the stale verdicts of %s for good; add --yes to confirm", name)
	}
	if err := cell.DeleteStaleHistory(command.Context(), name); err != nil {
		return err
	}
	command.PrintErrf("The stale history of cluster %s is deleted.\n", name)
	return nil
}

// checkDeletionCell repeats the check of the cell at --server, which gets no DELETE once the client knows the owner of name.
func checkDeletionCell(ctx context.Context, cell *client.Client, name string) error {
	addressed, err := cell.Status(ctx)
	if err != nil || addressed.Cell == "" {
		return err
	}
	owner, err := cell.ClusterStatus(ctx, name)
	if err != nil {
		return err
	}
	return fleet.CheckDeletionRedirect(addressed, name, owner.Cell)
}
