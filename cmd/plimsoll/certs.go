package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/security"
)

func init() { rootCommand.AddCommand(newCertsCommand()) }

func newCertsCommand() *cobra.Command {
	var directory string
	var validDays uint16
	command := &cobra.Command{
		Use:   "certs NODE[=HOST,...]...",
		Short: "Create or renew the certificates of a cell",
		Long: `Write NODE.crt and NODE.key for each node, valid for its name, its hosts and loopback. HOST is a DNS
name or IP address at which clients reach the node.

The first run also creates the authority, ca.crt and ca.key. Later runs reuse it, so run the command
again to add a node or to renew. Nodes need ca.crt but never ca.key.`,
		Example: "  plimsoll certs --dir certs n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,n3.example.com",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, nodes []string) error {
			if validDays == 0 {
				return fmt.Errorf("--days is %d: expected 1 or more", validDays)
			}
			for _, node := range nodes {
				name, hostList, _ := strings.Cut(node, "=")
				hosts := strings.FieldsFunc(hostList, func(r rune) bool { return r == ',' })
				if err := security.IssueNodeCertificate(directory, name, hosts, time.Duration(validDays)*24*time.Hour); err != nil {
					return err
				}
				files := security.GetCertificateFiles(directory, name)
				fmt.Fprintf(command.OutOrStdout(), "%s: --tls-cert %s --tls-key %s --tls-ca %s\n", name, files.Certificate, files.Key, files.Authority)
			}
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "certs", "output `directory`")
	command.Flags().Uint16Var(&validDays, "days", 365, "validity of the node certificates, in `days`")
	return command
}
