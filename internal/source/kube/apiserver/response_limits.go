package apiserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"k8s.io/apimachinery/pkg/runtime"

	"github.com/to-harbor/plimsoll/internal/base/jsondepth"
)

// This file keeps the size and the depth of what tenants have written from client-go, which reads and decodes a whole response.

var errPageTooLarge = errors.New("the response for one page exceeds its limit")

// pageMeter counts the bytes of the newest response to a request whose context has it.
type pageMeter struct {
	byteCount, maxBytes int
	// isComplete reports that the response had status 200, and was read to its end.
	isComplete bool
}

type pageMeterKey struct{}

func withPageMeter(ctx context.Context, meter *pageMeter) context.Context {
	return context.WithValue(ctx, pageMeterKey{}, meter)
}

type meteredBody struct {
	io.Reader
	meter *pageMeter
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer)
	if b.meter.byteCount += count; b.meter.byteCount > b.meter.maxBytes {
		return 0, errPageTooLarge
	}
	b.meter.isComplete = errors.Is(err, io.EOF)
	return count, err
}

// limitingTransport applies a request's pageMeter, and jsondepth.MaxDepth to each response in JSON.
type limitingTransport struct{ next http.RoundTripper }

func (t limitingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	meter, hasMeter := request.Context().Value(pageMeterKey{}).(*pageMeter)
	if hasMeter {
		*meter = pageMeter{maxBytes: meter.maxBytes}
	}
	response, err := t.next.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body := io.Reader(response.Body)
	if hasMeter {
		body = meteredBody{body, meter}
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), runtime.ContentTypeJSON) {
		body = jsondepth.NewReader(body)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	return response, nil
}
