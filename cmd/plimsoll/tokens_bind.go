package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/base/textfile"
	"github.com/to-harbor/plimsoll/internal/security"
)

func newBindCommand(path *string) *cobra.Command {
	var account security.ServiceAccount
	var qualifiedName, keysFile, authorityFile string
	command := &cobra.Command{
		Use:     "bind CLUSTER --service-account NAMESPACE/NAME --issuer URL",
		Short:   "Let one service account of a cluster write that cluster with its projected tokens",
		Example: "  plimsoll tokens bind eu-1 --service-account plimsoll/agent --issuer https://kubernetes.default.svc.cluster.local --keys eu-1.jwks",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, clusters []string) (err error) {
			var isQualified bool
			if account.Namespace, account.Name, isQualified = strings.Cut(qualifiedName, "/"); !isQualified {
				return fmt.Errorf("--service-account is %q: expected NAMESPACE/NAME", qualifiedName)
			}
			if account.Keys, err = readOptionalFile(keysFile); err != nil {
				return fmt.Errorf("--keys: %w", err)
			}
			if account.CA, err = readOptionalFile(authorityFile); err != nil {
				return fmt.Errorf("--issuer-ca: %w", err)
			}
			account.Cluster = clusters[0]
			return security.BindServiceAccount(*path, account)
		},
	}
	flags := command.Flags()
	flags.StringVar(&qualifiedName, "service-account", "", "`NAMESPACE/NAME` of the agent's service account")
	flags.StringVar(&account.Issuer, "issuer", "", "`URL` in the API server's --service-account-issuer")
	flags.StringVar(&account.Audience, "audience", "", "`audience` of the projected token (default: plimsoll:CLUSTER)")
	flags.StringVar(&keysFile, "keys", "", "`file` with the output of 'kubectl get --raw /openid/v1/jwks' (default: the nodes fetch the keys from the issuer)")
	flags.StringVar(&authorityFile, "issuer-ca", "", "PEM `file` of the authority of the issuer's server (default: the system's)")
	command.MarkFlagsMutuallyExclusive("keys", "issuer-ca")
	cobra.CheckErr(command.MarkFlagRequired("service-account"))
	cobra.CheckErr(command.MarkFlagRequired("issuer"))
	return command
}

// readOptionalFile returns "" only if path is empty.
func readOptionalFile(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := textfile.Read(path)
	text := strings.TrimSpace(string(content))
	if err == nil && text == "" {
		err = fmt.Errorf("%s is empty", path)
	}
	return text, err
}

func newUnbindCommand(path *string) *cobra.Command {
	return &cobra.Command{
		Use:   "unbind CLUSTER",
		Short: "Remove the service account of a cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, clusters []string) error {
			return security.UnbindServiceAccount(*path, clusters[0])
		},
	}
}
