package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	requestTimeout = 15 * time.Second
	maxReplyBytes  = 64 << 10
)

// httpClient follows no redirect, which would turn a POST into a GET that counts as delivered.
var httpClient = &http.Client{
	Timeout:       requestTimeout,
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: webhookConcurrency, IdleConnTimeout: time.Minute},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// poster sends requests to one endpoint.
type poster struct {
	notifier *Notifier
	endpoint config.Endpoint
}

// postJSON sends body to address and counts the outcome. Its error never holds the address, which may be secret.
func (p poster) postJSON(ctx context.Context, address string, header http.Header, body []byte) error {
	err := p.sendRequest(ctx, address, header, body)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlErr.Err
	}
	p.notifier.countRequest(p.endpoint.Key, err)
	return err
}

func (p poster) sendRequest(ctx context.Context, address string, header http.Header, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = header
	header.Set("Content-Type", "application/json")
	if p.endpoint.BearerTokenSecret != "" {
		token, err := p.notifier.readSecret(p.endpoint.BearerTokenSecret)
		if err != nil {
			return err
		}
		header.Set("Authorization", "Bearer "+token)
	}
	reply, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	// Reading the reply lets the connection be reused.
	_, _ = io.CopyN(io.Discard, reply.Body, maxReplyBytes)
	if reply.StatusCode/100 != 2 {
		return fmt.Errorf("the endpoint answered with status %d", reply.StatusCode)
	}
	return nil
}

// readSecret reads a secret, whose name the configuration has validated as a plain file name.
func (n *Notifier) readSecret(name string) (string, error) {
	if n.SecretsDirectory == "" {
		return "", fmt.Errorf("secret %q cannot be read: node %s has no --secrets-dir", name, n.NodeName)
	}
	secret, err := os.ReadFile(filepath.Join(n.SecretsDirectory, name))
	return strings.Trim(string(secret), "\ufeff \t\r\n"), err
}

// CheckSecrets returns an error if this node could not use a secret that settings names.
func (n *Notifier) CheckSecrets(settings *config.Config) (err error) {
	for _, receiver := range settings.Receivers {
		if receiver.BearerTokenSecret != "" {
			_, err = n.readSecret(receiver.BearerTokenSecret)
		}
		if err == nil && receiver.Webhook != nil {
			_, err = n.loadSigner(receiver.Webhook)
		}
		if err != nil {
			return fmt.Errorf("receiver %s: %w", receiver.Name, err)
		}
	}
	return nil
}
