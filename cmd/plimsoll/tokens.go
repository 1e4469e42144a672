package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/security"
)

func init() { rootCommand.AddCommand(newTokensCommand()) }

func newTokensCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tokens",
		Short: "Manage the token file that serve --tokens reads",
		Long: `Manage the token file that serve --tokens reads. It holds only hashes. Give every node a copy; a
node reloads it within a second of a change.`,
	}
	path := command.PersistentFlags().String("file", "tokens.yaml", "token `file`")
	command.AddCommand(newCreateTokenCommand(path), newListTokensCommand(path), &cobra.Command{
		Use:   "revoke NAME",
		Short: "Remove a token",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, names []string) error { return security.RevokeToken(*path, names[0]) },
	})
	return command
}

func newCreateTokenCommand(path *string) *cobra.Command {
	var token security.Token
	command := &cobra.Command{
		Use:     "create NAME --role ROLE",
		Short:   "Add a token and print its secret, which is stored nowhere",
		Example: "  plimsoll tokens create agent-eu-1 --role write --cluster eu-1 > agent-eu-1.token",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			token.Name = names[0]
			secret, err := security.CreateToken(*path, token)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), secret)
			}
			return err
		},
	}
	command.Flags().StringVar((*string)(&token.Role), "role", "", "write, read, operator or admin")
	command.Flags().StringSliceVar(&token.Clusters, "cluster", nil, "`clusters` of a write token: names, or prefixes that end in *")
	return command
}

func newListTokensCommand(path *string) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the tokens",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tokens, err := security.ReadTokenFile(*path)
			if err != nil {
				return err
			}
			rows := [][]string{{"NAME", "ROLE", "CLUSTERS"}}
			for _, token := range tokens {
				rows = append(rows, []string{token.Name, string(token.Role), strings.Join(token.Clusters, ",")})
			}
			return display.WriteTable(command.OutOrStdout(), rows)
		},
	}
}
