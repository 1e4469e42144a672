package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/to-harbor/plimsoll/action"
)

const (
	// maxInitialBufferBytes is the most that a Content-Length reserves before the bytes arrive.
	maxInitialBufferBytes = 1 << 20
	defaultBufferBytes    = 16 << 10
	maxDecompressions     = 8
	maxDocumentBytes      = 1 << 20
	// A body must arrive within bodyTimeout plus one second for every minUploadRate bytes.
	bodyTimeout   = 10 * time.Second
	minUploadRate = 32 << 10
)

var errRequestTooLarge = newHTTPError(http.StatusRequestEntityTooLarge,
	"the request body is larger than the limit of %d MiB", action.MaxRequestBytes>>20)

// readAll reads up to action.MaxRequestBytes into a buffer that grows within the budget. expectedBytes is -1
// if the size is unknown, and estimatedBytes then sizes the first buffer.
func (r *reservation) readAll(source io.Reader, expectedBytes int64, estimatedBytes uint64) ([]byte, error) {
	// One spare byte lets the last read report the end of input, or input over the limit.
	capacity, maxCapacity := min(expectedBytes+1, maxInitialBufferBytes), expectedBytes+1
	switch {
	case expectedBytes > action.MaxRequestBytes:
		return nil, errRequestTooLarge
	case expectedBytes < 0:
		capacity = int64(min(cmp.Or(estimatedBytes, defaultBufferBytes-1), maxInitialBufferBytes)) + 1
		maxCapacity = action.MaxRequestBytes + 1
	}
	var buffer []byte
	for {
		if len(buffer) == cap(buffer) {
			if int64(len(buffer)) == maxCapacity {
				return nil, errRequestTooLarge
			}
			var err error
			if buffer, err = r.growBuffer(buffer, capacity); err != nil {
				return nil, err
			}
			capacity = min(4*capacity, maxCapacity)
		}
		readCount, err := source.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+readCount]
		if errors.Is(err, io.EOF) && len(buffer) <= action.MaxRequestBytes {
			return buffer, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, describeReadError(err)
		}
	}
}

func describeReadError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newHTTPError(http.StatusRequestTimeout, "the request body arrived slower than %d KiB/s", minUploadRate>>10)
	}
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded) {
		return errRequestTooLarge
	}
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newHTTPError(http.StatusRequestEntityTooLarge, "the request body is larger than %d bytes", tooLarge.Limit)
	}
	return newHTTPError(http.StatusBadRequest, "invalid request body: %w", err)
}

// pacedReader extends the read deadline as bytes arrive, so that a stalled upload releases its buffer.
type pacedReader struct {
	request    *http.Request
	controller *http.ResponseController
	deadline   time.Time
}

func newPacedReader(w http.ResponseWriter, r *http.Request) *pacedReader {
	return &pacedReader{r, http.NewResponseController(w), time.Now().Add(bodyTimeout)}
}

func (p *pacedReader) Read(buffer []byte) (int, error) {
	if err := p.controller.SetReadDeadline(p.deadline); err != nil {
		return 0, err
	}
	readCount, err := p.request.Body.Read(buffer)
	if errors.Is(err, io.EOF) {
		// A deadline that fires later would cancel the request's context.
		_ = p.controller.SetReadDeadline(time.Time{})
		p.request.Body = http.NoBody
	}
	remaining := time.Until(p.deadline) + time.Duration(readCount)*time.Second/minUploadRate
	p.deadline = time.Now().Add(min(remaining, bodyTimeout))
	return readCount, err
}

func getContentEncoding(r *http.Request) (encoding string, isCompressed bool) {
	encoding = strings.ToLower(r.Header.Get("Content-Encoding"))
	return encoding, encoding == "zstd" || encoding == "gzip"
}

// decodeContent decompresses body according to its Content-Encoding.
func (s *Server) decodeContent(r *http.Request, body []byte, reserved *reservation) ([]byte, error) {
	if encoding, isCompressed := getContentEncoding(r); isCompressed {
		return s.decompressBody(r.Context(), body, encoding, reserved)
	}
	return body, nil
}

// estimateBodyBytes returns about the size of the result of decodeContent.
func estimateBodyBytes(r *http.Request, encodedBytes int) int {
	const typicalCompressionRatio = 3
	if _, isCompressed := getContentEncoding(r); isCompressed {
		return typicalCompressionRatio * encodedBytes
	}
	return encodedBytes
}

// decodeText returns a body of JSON lines as UTF-8, so that a file can be posted as it was saved.
func (r *reservation) decodeText(body []byte) ([]byte, error) {
	switch string(body[:min(len(body), 2)]) {
	case "\xff\xfe", "\xfe\xff":
		return r.readAll(transform.NewReader(bytes.NewReader(body), unicode.BOMOverride(transform.Nop)), -1, uint64(len(body)/2))
	case "\x1f\x8b", "\x28\xb5":
		return nil, newHTTPError(http.StatusUnsupportedMediaType, "the request body is compressed: set Content-Encoding to gzip or zstd")
	default:
		return body, nil
	}
}

var zstdDecoders = sync.Pool{New: func() any {
	// The options are constant and valid.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(action.MaxRequestBytes))
	return decoder
}}

// decompressBody bounds its own concurrency, because a decoder's window is outside the budget.
func (s *Server) decompressBody(ctx context.Context, body []byte, encoding string, reserved *reservation) ([]byte, error) {
	if err := s.decompressionSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.decompressionSlots.Release(1)
	if encoding == "gzip" {
		decoder, err := gzip.NewReader(bytes.NewReader(body))
		if err != nil {
			return nil, describeReadError(err)
		}
		return reserved.readAll(decoder, -1, 0)
	}
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	if err := decoder.Reset(bytes.NewReader(body)); err != nil {
		return nil, describeReadError(err)
	}
	var firstFrame zstd.Header
	_ = firstFrame.Decode(body) // The decoder reports a malformed header.
	return reserved.readAll(decoder, -1, firstFrame.FrameContentSize)
}

// readJSON decodes a body of at most maxDocumentBytes into document. An unknown field is an error.
func readJSON(w http.ResponseWriter, r *http.Request, document any) error {
	return readLimitedJSON(w, r, maxDocumentBytes, document)
}

func readLimitedJSON(w http.ResponseWriter, r *http.Request, maxBytes int64, document any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, io.NopCloser(newPacedReader(w, r)), maxBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return describeReadError(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newHTTPError(http.StatusBadRequest, "invalid request body: expected one JSON document")
	}
	return nil
}
