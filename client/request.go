package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	maxErrorBodyBytes  = 16 << 20
	defaultBufferBytes = 4 << 10
)

var errUntrustedCell = errors.New("the certificates of the cell are not trusted")

// StatusError is a reply whose status code is not 2xx.
type StatusError struct {
	Server     string
	StatusCode int
	Reply      api.Error
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s replied %d %s: %s", e.Server, e.StatusCode, http.StatusText(e.StatusCode), e.Reply.Message)
}

// GetStatusCode returns the status code of the StatusError in err, or 0 if there is none.
func GetStatusCode(err error) int {
	if statusError, isReply := errors.AsType[*StatusError](err); isReply {
		return statusError.StatusCode
	}
	return 0
}

// IsRetryable reports whether a request that failed with err can succeed later or on another node.
func IsRetryable(err error) bool {
	code := GetStatusCode(err)
	return code == 0 && !errors.Is(err, errUntrustedCell) || code == http.StatusRequestTimeout ||
		code == http.StatusTooManyRequests || code >= http.StatusInternalServerError
}

// IsRedirect reports whether err names another cell as the owner of a cluster. A call that follows redirects returns one
// only while two nodes disagree on the owner, so it can succeed later.
func IsRedirect(err error) bool { return findRedirect(err) != nil }

// findRedirect returns the reply, with a cell map, by which a cell refused another cell's cluster, or nil.
func findRedirect(err error) *StatusError {
	if statusError, isReply := errors.AsType[*StatusError](err); isReply && statusError.Reply.CellMap != nil {
		return statusError
	}
	return nil
}

type tokenKey struct{}

// WithToken returns a context whose requests carry token instead of Options.Token.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// request is an API call that any node of a cell can answer.
type request struct {
	// pool, unless it is nil, gets the request instead of the owner of its cluster.
	pool   *nodePool
	method string
	// path includes the query string.
	path   string
	header http.Header
	body   []byte
	// cluster, if it is set, ends the retries once that cluster is known to be in another cell.
	cluster string
	// timeout bounds one attempt until its reply is accepted. 0 means no timeout.
	timeout time.Duration
	// hedgeDelay is the time after which the next node is tried too. 0 disables hedging.
	hedgeDelay time.Duration
	// minFirstHedgeDelay applies to the first attempt alone.
	minFirstHedgeDelay time.Duration
	// isLong marks a request that takes long on a healthy node too. The next node is then tried as soon as one is silent.
	isLong bool
	// isBatch subjects the attempts to the budgets of the pool and the send slots of its nodes. accept must read the
	// whole reply.
	isBatch bool
	// refusedCount is Batch.refusedCount.
	refusedCount int
	// streamableBatch, if set, is the content of the request, which a node's open stream carries instead.
	streamableBatch *Batch
	// roundRobin spreads requests over the nodes. Without it the first healthy node is preferred, so that
	// successive reads do not go back in time.
	roundRobin bool
	// prefersLeader starts at the node that has last acknowledged a batch as the leader, if that is healthy.
	prefersLeader bool
	// assignedNode, if it is healthy, is the node at which roundRobin starts.
	assignedNode *node
	// excludedNode, unless it is nil, is never tried. It must not be the only node.
	excludedNode *node
	// retry repeats the request until its context ends. Without it each node is tried once.
	retry bool
	// accept, if set, can read the start of a 2xx reply and fail the attempt.
	accept func(body *bufio.Reader) error
	// bufferBytes is the size of the reply's buffer. 0 selects defaultBufferBytes.
	bufferBytes int
}

// setJSONBody makes the encoding of document the body of r.
func (r *request) setJSONBody(document any) (err error) {
	r.header = http.Header{"Content-Type": {"application/json"}}
	r.body, err = json.Marshal(document)
	return err
}

// replyBody is the body of an accepted reply.
type replyBody struct {
	*bufio.Reader
	node    *node
	latency time.Duration
	// leaderHeader is the value of api.HeaderLeader.
	leaderHeader string
	// grant is that of the instance that has replied, or zero. hasArchive is the value of api.HeaderArchive.
	grant      membership.Token
	hasArchive bool
	// formerGrant is the value of api.HeaderFormerGrant, or zero.
	formerGrant membership.Token
	// cancel releases the attempt and interrupts a concurrent read.
	cancel context.CancelFunc
	closer io.Closer
}

func (b *replyBody) Close() error {
	defer b.cancel()
	return b.closer.Close()
}

// timedReader fails a read that takes longer than timeout. Time between reads does not count, so a slow
// consumer does not look like a silent node.
type timedReader struct {
	body    *replyBody
	timeout time.Duration
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(r.timeout, r.body.cancel).Stop()
	return r.body.Read(buffer)
}

// attemptRequest sends r to one node.
func (c *Client) attemptRequest(ctx context.Context, n *node, r *request) (*replyBody, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	if r.timeout > 0 {
		timer := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("no reply within %s", r.timeout)) })
		defer timer.Stop()
	}
	startTime := time.Now()
	response, err := c.openReply(ctx, n.url, r) //nolint:bodyclose // The replyBody closes it.
	if err == nil || GetStatusCode(err) != 0 {
		c.hasReceivedReply.Store(true)
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	buffered := bufio.NewReaderSize(response.Body, cmp.Or(r.bufferBytes, defaultBufferBytes))
	body := &replyBody{Reader: buffered, node: n, cancel: func() { cancel(nil) }, closer: response.Body}
	body.leaderHeader = response.Header.Get(api.HeaderLeader)
	body.grant, _ = membership.ParseToken(response.Header.Get(api.HeaderGrant))
	body.formerGrant, _ = membership.ParseToken(response.Header.Get(api.HeaderFormerGrant))
	body.hasArchive = response.Header.Get(api.HeaderArchive) == "true"
	if r.accept != nil {
		if err := r.accept(body.Reader); err != nil {
			body.Close()
			return nil, fmt.Errorf("%s: %w", n.url, err)
		}
	}
	body.latency = time.Since(startTime)
	return body, nil
}

func (c *Client) openReply(ctx context.Context, server string, r *request) (*http.Response, error) {
	if contextToken, _ := ctx.Value(tokenKey{}).(string); contextToken != "" {
		return c.openReplyWithToken(ctx, server, r, contextToken)
	}
	token := *c.token.Load()
	response, err := c.openReplyWithToken(ctx, server, r, token)
	if GetStatusCode(err) == http.StatusUnauthorized {
		if replacement := c.replaceToken(token); replacement != token {
			return c.openReplyWithToken(ctx, server, r, replacement)
		}
	}
	return response, err
}

func (c *Client) openReplyWithToken(ctx context.Context, server string, r *request, token string) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, server+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	maps.Copy(httpRequest.Header, r.header)
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	if grant := c.grants.findToken(server); grant != "" {
		httpRequest.Header.Set(api.HeaderGrant, grant)
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	c.RecordGrant(response.Header.Get(api.HeaderFormerGrant))
	if err := c.grants.checkToken(server, response.Header.Get(api.HeaderGrant)); err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("%s: %w", server, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return nil, fmt.Errorf("read the %d reply of %s: %w", response.StatusCode, server, err)
	}
	return nil, newStatusError(server, response.StatusCode, content)
}

func newStatusError(server string, statusCode int, content []byte) *StatusError {
	statusError := &StatusError{Server: server, StatusCode: statusCode}
	if json.Unmarshal(content, &statusError.Reply) != nil {
		statusError.Reply.Message = fmt.Sprintf("%.200q", strings.TrimSpace(string(content)))
	}
	return statusError
}
