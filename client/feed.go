package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

const (
	feedConnectTimeout = 3 * time.Second
	// feedBufferBytes holds about 30 alerts.
	feedBufferBytes = 64 << 10
)

var errLimitReached = errors.New("alert limit is reached")

// followFeed passes each line of a feed to handle, across reconnections, until limit alerts (0 for no limit)
// are handled. handle stores the position to resume from in parameters, and reports whether the line is an alert.
// follow is followOneNode or followTwoNodes. A line for which isHandled is true is not decoded.
func followFeed[T any](
	ctx context.Context, source *feedSource, path string, parameters url.Values, limit int,
	handle func(line T, parameters url.Values) (bool, error), isHandled func(line []byte) bool,
	follow func(ctx context.Context, source *feedSource, buildRequest func() *request, deliver func(feedChunk) error) error,
) (err error) {
	c := source.client
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go source.watchCellMap(ctx)
	deliver := func(line T) error {
		isAlert, err := handle(line, parameters)
		if err == nil && isAlert {
			// "newest" is not a position: repeated after a failover, it could skip the alerts raised in between.
			parameters.Del("newest")
			if limit--; limit == 0 {
				return errLimitReached
			}
		}
		return err
	}
	var decoder lineDecoder
	deliverChunk := func(chunk feedChunk) error {
		defer chunkBuffers.Put(chunk.lines)
		for line := range bytes.Lines(chunk.lines.Bytes()) {
			if len(line) == 1 || isHandled(line) {
				continue
			}
			var item T
			if err := decoder.decodeLine(line, &item); err != nil {
				return fmt.Errorf("decode the feed of %s: %w", chunk.node.url, err)
			}
			if err := deliver(item); err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
		return nil
	}
	for startTime := time.Now(); err == nil && parameters.Has("newest"); {
		scanErr := scanLines(ctx, c, "", newAlertQuery(path, parameters), func(line T) error {
			err = deliver(line)
			return err
		})
		switch {
		case scanErr == nil:
			parameters.Del("newest")
		case err != nil || !IsRetryable(scanErr):
			err = scanErr
		default:
			err = waitBeforeRetry(ctx, startTime)
		}
	}
	parameters.Del("limit")
	parameters.Set("follow", "true")
	parameters.Set("keepalive", (c.options.FeedTimeout / 3).String())
	for err == nil {
		err = follow(ctx, source, func() *request { return newAlertQuery(path, parameters) }, deliverChunk)
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

// feedChunk is whole lines of a node's feed. In a storm, passing each line to another goroutine takes longer than
// decoding it.
type feedChunk struct {
	node *node
	// lines returns to chunkBuffers once it is decoded.
	lines *bytes.Buffer
}

var chunkBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readChunk replaces the content of lines with the next line of reader, and all whole lines that it has buffered.
func readChunk(reader *bufio.Reader, lines *bytes.Buffer) error {
	lines.Reset()
	for err := bufio.ErrBufferFull; err != nil; {
		var part []byte
		if part, err = reader.ReadSlice('\n'); err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		lines.Write(part)
	}
	buffered, _ := reader.Peek(reader.Buffered()) // Neither Peek nor Discard can fail within the buffer.
	buffered = buffered[:bytes.LastIndexByte(buffered, '\n')+1]
	lines.Write(buffered)
	_, _ = reader.Discard(len(buffered))
	return nil
}

// openFeed returns the first feed that sends a byte. A node without contact to the control leader sends no keep-alive,
// so a healthy node wins.
func (s *feedSource) openFeed(ctx context.Context, r *request) (*replyBody, error) {
	r.timeout, r.hedgeDelay, r.retry = feedConnectTimeout+s.client.options.FeedTimeout, s.client.options.FeedTimeout/6, true
	r.header.Set(api.HeaderFeedPositions, "true")
	r.accept = func(body *bufio.Reader) error {
		_, err := body.Peek(1)
		return err
	}
	return s.execute(ctx, r)
}

// followOneNode returns nil when its feed breaks or is silent for FeedTimeout.
func followOneNode(ctx context.Context, source *feedSource, buildRequest func() *request, deliver func(feedChunk) error) error {
	body, err := source.openFeed(ctx, buildRequest())
	if err != nil {
		return err
	}
	return readFeed(ctx, source.client, body, deliver)
}

// followTwoNodes is followOneNode, but also reads the same feed from a second node, so that a failure delays no line.
// deliver gets most lines twice, and each feed in order. It replaces a feed that breaks while the other goes on, and
// returns nil once both have broken.
func followTwoNodes(ctx context.Context, source *feedSource, buildRequest func() *request, deliver func(feedChunk) error) error {
	if len(source.getPool().nodes) == 1 {
		return followOneNode(ctx, source, buildRequest, deliver)
	}
	first, err := source.openFeed(ctx, buildRequest())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks, opened, ended := make(chan feedChunk), make(chan *replyBody), make(chan endedFeed, 2)
	// openNodes has the node of each feed that is being read.
	var openNodes []*node
	startReading := func(body *replyBody) {
		openNodes = append(openNodes, body.node)
		go func() {
			defer context.AfterFunc(ctx, body.cancel)()
			ended <- endedFeed{body.node, readFeed(ctx, source.client, body, func(chunk feedChunk) error { return sendValue(ctx, chunks, chunk) })}
		}()
	}
	startOpening := func() {
		r := buildRequest()
		r.excludedNode = openNodes[0]
		go func() {
			// Only the first feed decides that the query has failed.
			if body, err := source.openFeed(ctx, r); err == nil && sendValue(ctx, opened, body) != nil {
				body.Close()
			}
		}()
	}
	startReading(first)
	startOpening()
	for {
		select {
		case chunk := <-chunks:
			if err := deliver(chunk); err != nil {
				return err
			}
		case body := <-opened:
			startReading(body)
		case result := <-ended:
			openNodes = slices.DeleteFunc(openNodes, func(n *node) bool { return n == result.node })
			if result.err != nil || len(openNodes) == 0 {
				return result.err
			}
			startOpening()
		}
	}
}

type endedFeed struct {
	node *node
	err  error
}

func sendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readFeed closes body, and returns nil when it breaks or is silent for FeedTimeout.
func readFeed(ctx context.Context, c *Client, body *replyBody, deliver func(feedChunk) error) error {
	defer body.Close()
	reader := bufio.NewReaderSize(&timedReader{body, c.options.FeedTimeout}, feedBufferBytes)
	for {
		lines := chunkBuffers.Get().(*bytes.Buffer)
		switch err := readChunk(reader, lines); {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			body.node.avoid()
			return waitBeforeRetry(ctx, time.Now())
		}
		if err := deliver(feedChunk{body.node, lines}); err != nil {
			return err
		}
	}
}
