package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/kube/audit"
)

// auditFlags holds the flags of the agent's audit webhook.
type auditFlags struct {
	listen, certificatePath, keyPath, tokenPath string
	users, groups, platformGroups               []string
}

func (f *auditFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.listen, "audit-listen", "", "receive the API server's audit webhook on this `address`, such as :7423")
	flags.StringVar(&f.certificatePath, "audit-cert", "", "PEM `file` of the audit webhook's server certificate")
	flags.StringVar(&f.keyPath, "audit-key", "", "PEM `file` of the audit webhook's private key")
	flags.StringVar(&f.tokenPath, "audit-token-file", "", "`file` with the bearer token that the API server sends to the audit webhook")
	flags.StringArrayVar(&f.users, "tenant-user", nil, "`pattern` of the users of a tenant: '*@acme.example=acme', or 'operator-*' where * is the tenant (repeatable)")
	flags.StringArrayVar(&f.groups, "tenant-group", nil, "`pattern` of the groups of a tenant, as for --tenant-user (repeatable)")
	flags.StringSliceVar(&f.platformGroups, "platform-group", []string{"system:masters", "kubeadm:cluster-admins"}, "`groups` whose members belong to no tenant")
	command.MarkFlagsRequiredTogether("audit-listen", "audit-cert", "audit-key", "audit-token-file")
	command.MarkFlagsMutuallyExclusive("audit-listen", "output")
}

func parsePatterns(flagName string, texts []string) (patterns []audit.Pattern, err error) {
	for _, text := range texts {
		pattern, err := audit.ParsePattern(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// startReceiver completes options from the flags, and serves the webhook until ctx ends or stop is called.
func (f *auditFlags) startReceiver(ctx context.Context, options audit.Options) (receiver *audit.Receiver, stop func(), err error) {
	options.TokenPath = f.tokenPath
	options.Identities.PlatformGroups = f.platformGroups
	if options.Identities.Users, err = parsePatterns("--tenant-user", f.users); err != nil {
		return nil, nil, err
	}
	if options.Identities.Groups, err = parsePatterns("--tenant-group", f.groups); err != nil {
		return nil, nil, err
	}
	if _, err := security.ReadSecretFile(f.tokenPath); err != nil {
		return nil, nil, fmt.Errorf("--audit-token-file: %w", err)
	}
	// Each handshake reads the files, so replacing them rotates the certificate.
	loadCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
		return &certificate, err
	}
	if _, err := loadCertificate(nil); err != nil {
		return nil, nil, fmt.Errorf("--audit-cert and --audit-key: %w", err)
	}
	listener, err := tls.Listen("tcp", f.listen, &tls.Config{GetCertificate: loadCertificate, MinVersion: tls.VersionTLS13})
	if err != nil {
		return nil, nil, fmt.Errorf("--audit-listen: %w", err)
	}
	receiver = audit.NewReceiver(options)
	server := &http.Server{Handler: receiver, ReadTimeout: audit.RequestTimeout}
	// Serve returns only after Close, or if the listener fails, which the cluster's coverage then shows.
	go func() { _ = server.Serve(listener) }()
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		receiver.Run(ctx)
		_ = server.Close() // The API server retries the batches that this interrupts.
		receiver.Stop(context.WithoutCancel(ctx))
	})
	return receiver, func() { cancel(); running.Wait() }, nil
}
