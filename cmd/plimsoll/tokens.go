package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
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
	command.AddCommand(newCreateTokenCommand(path), newListTokensCommand(path), newBindCommand(path), newUnbindCommand(path), &cobra.Command{
		Use:   "revoke NAME",
		Short: "Remove a token",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, names []string) error { return security.RevokeToken(*path, names[0]) },
	})
	return command
}

func newCreateTokenCommand(path *string) *cobra.Command {
	var token security.Token
	var expiry string
	command := &cobra.Command{
		Use:     "create NAME --role ROLE",
		Short:   "Add a token and print its secret, which is stored nowhere",
		Example: "  plimsoll tokens create agent-eu-1 --role write --cluster eu-1 > agent-eu-1.token",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) (err error) {
			token.Name = names[0]
			if command.Flags().Changed("expires") {
				if token.Expires, err = parseExpiry(expiry, time.Now()); err != nil {
					return err
				}
			}
			secret, err := security.CreateToken(*path, token)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), secret)
			}
			return err
		},
	}
	command.Flags().StringVar((*string)(&token.Role), "role", "", "write, read, operator or admin")
	command.Flags().StringSliceVar(&token.Clusters, "cluster", nil, "`clusters` of a write token, or the only ones of a read token: names, or prefixes that end in *")
	command.Flags().StringSliceVar(&token.Tenants, "tenant", nil, "the only `tenants` that a read token can see")
	command.Flags().StringVar(&expiry, "expires", "", "`duration` such as 90d, or RFC 3339 time, after which the token is refused (default: never)")
	return command
}

func parseExpiry(text string, now time.Time) (time.Time, error) {
	expiry, err := time.Parse(time.RFC3339, text)
	if duration, durationErr := model.ParseDuration(text); durationErr == nil {
		expiry, err = now.Add(time.Duration(duration)).Truncate(time.Second), nil
	}
	if err != nil || !expiry.After(now) {
		return time.Time{}, fmt.Errorf("--expires is %q: expected a duration such as 90d, or a future time such as %s", text, now.AddDate(1, 0, 0).UTC().Format(time.RFC3339))
	}
	return expiry.UTC(), nil
}

func newListTokensCommand(path *string) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the tokens",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := security.ReadTokenFile(*path)
			if err != nil {
				return err
			}
			rows := [][]string{{"NAME", "ROLE", "CLUSTERS", "TENANTS", "EXPIRES"}}
			for _, token := range file.Tokens {
				var expiry string
				if !token.Expires.IsZero() {
					expiry = token.Expires.UTC().Format(time.RFC3339)
				}
				if token.CheckExpiry() != nil {
					expiry += " (expired)"
				}
				rows = append(rows, []string{token.Name, string(token.Role), strings.Join(token.Clusters, ","), strings.Join(token.Tenants, ","), expiry})
			}
			for _, account := range file.ServiceAccounts {
				rows = append(rows, []string{account.GetSubject(), string(security.RoleWrite), account.Cluster, "", ""})
			}
			return display.WriteTable(command.OutOrStdout(), rows)
		},
	}
}
