package notify

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/to-harbor/plimsoll/internal/base/tcp"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	requestTimeout = 15 * time.Second
	// acknowledgementTimeout ends a request whose packets are dropped, so that another node can try. It allows for one
	// lost SYN, and does not limit the time that the receiver takes to reply.
	acknowledgementTimeout = 2 * time.Second
	// An HTTP/2 connection that is silent for pingTimeout gets a ping, and is closed after as long again. The timeout of a
	// request resets only its stream.
	pingTimeout = 7 * time.Second
	// maxReplyBytes bounds the reply to a POST, which is discarded, and maxListBytes that to a GET.
	maxReplyBytes = 64 << 10
	maxListBytes  = 64 << 20
)

// Transport carries requests to the endpoints.
type Transport interface {
	// Send does not block, and calls done once, on any goroutine, within requestTimeout.
	Send(request Request, done func(Reply))
}

// Request is a POST of Body, or a GET if there is none.
type Request struct {
	Endpoint config.Endpoint
	URL      string
	Body     []byte
	// MessageID and Time are signed for a webhook.
	MessageID string
	Time      time.Time
}

// Reply is the outcome of a Request.
type Reply struct {
	// Err is set if no reply arrived. It never holds the URL, which may be secret.
	Err        error
	StatusCode int
	Header     http.Header
	Body       []byte
}

// HTTPTransport is the Transport of a real node. It reads secrets for each request.
type HTTPTransport struct {
	secretsDirectory string
	client           *http.Client
}

// NewHTTPTransport returns a transport that finds the secrets which receivers name in secretsDirectory.
func NewHTTPTransport(secretsDirectory string) *HTTPTransport {
	return &HTTPTransport{secretsDirectory, &http.Client{
		Timeout: requestTimeout,
		Transport: &http.Transport{
			DialContext: tcp.NewDialerWithUserTimeout(acknowledgementTimeout).DialContext,
			Proxy:       http.ProxyFromEnvironment, MaxIdleConnsPerHost: webhookConcurrency, IdleConnTimeout: time.Minute,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		},
		// A redirect would turn a POST into a GET that counts as delivered.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Send implements Transport.
func (t *HTTPTransport) Send(request Request, done func(Reply)) {
	go func() {
		reply, err := t.exchange(&request)
		if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
			err = urlErr.Err
			// Whatever dropped one HTTP/1 connection has probably dropped the idle ones, each of which would cost a timeout.
			if urlErr.Timeout() {
				t.client.CloseIdleConnections()
			}
		}
		reply.Err = err
		done(reply)
	}()
}

func (t *HTTPTransport) exchange(request *Request) (Reply, error) {
	method, replyBytes := http.MethodPost, int64(maxReplyBytes)
	if request.Body == nil {
		method, replyBytes = http.MethodGet, maxListBytes
	}
	httpRequest, err := http.NewRequest(method, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return Reply{}, err
	}
	if err := t.setHeaders(httpRequest.Header, request); err != nil {
		return Reply{}, err
	}
	response, err := t.client.Do(httpRequest)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	// The status code alone says whether a POST was accepted, and a short list fails to decode.
	body, _ := io.ReadAll(io.LimitReader(response.Body, replyBytes))
	return Reply{StatusCode: response.StatusCode, Header: response.Header, Body: body}, nil
}

func (t *HTTPTransport) setHeaders(header http.Header, request *Request) error {
	header.Set("Content-Type", "application/json")
	if name := request.Endpoint.BearerTokenSecret; name != "" {
		token, err := t.readSecret(name)
		if err != nil {
			return err
		}
		header.Set("Authorization", "Bearer "+token)
	}
	if request.Endpoint.Webhook == nil {
		return nil
	}
	signer, err := t.loadSigner(request.Endpoint.Webhook)
	if err != nil {
		return err
	}
	signature, err := signer.Sign(request.MessageID, request.Time, request.Body)
	header.Set(standardwebhooks.HeaderWebhookID, request.MessageID)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(request.Time.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return err
}

// readSecret reads a secret, whose name the configuration has validated as a plain file name.
func (t *HTTPTransport) readSecret(name string) (string, error) {
	if t.secretsDirectory == "" {
		return "", fmt.Errorf("secret %q cannot be read: the node has no --secrets-dir", name)
	}
	secret, err := os.ReadFile(filepath.Join(t.secretsDirectory, name))
	return strings.Trim(string(secret), "\ufeff \t\r\n"), err
}

func (t *HTTPTransport) loadSigner(settings *config.Webhook) (*standardwebhooks.Webhook, error) {
	key, err := t.readSecret(settings.SigningSecret)
	if err != nil {
		return nil, err
	}
	signer, err := standardwebhooks.NewWebhook(key)
	if err != nil {
		return nil, fmt.Errorf("secret %q is not whsec_ followed by a key in base64", settings.SigningSecret)
	}
	return signer, nil
}

// CheckSecrets returns an error if this node could not use a secret that settings names.
func (t *HTTPTransport) CheckSecrets(settings *config.Config) (err error) {
	for _, receiver := range settings.Receivers {
		if receiver.BearerTokenSecret != "" {
			_, err = t.readSecret(receiver.BearerTokenSecret)
		}
		if err == nil && receiver.Webhook != nil {
			_, err = t.loadSigner(receiver.Webhook)
		}
		if err != nil {
			return fmt.Errorf("receiver %s: %w", receiver.Name, err)
		}
	}
	return nil
}
