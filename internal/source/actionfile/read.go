// Package actionfile reads and writes recordings: actions as JSON lines, plain or compressed with gzip or zstd.
package actionfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/to-harbor/plimsoll/action"
)

// StandardStream is the path that stands for standard input or standard output.
const StandardStream = "-"

// ChunkBytes is the size of the buffer for a run of lines, unless a line is longer.
const ChunkBytes = 256 << 10

const (
	// readAheadChunks keeps the parsers busy while the consumer evaluates a large batch.
	readAheadChunks = 32
	// maxLineOverhead is the byte order mark and line ending that action.MaxLineBytes does not count.
	maxLineOverhead = 5
)

// chunk is a run of whole lines. Its other fields are valid once parsed is closed.
type chunk[T any] struct {
	parsed  chan struct{}
	actions T
	err     error
}

// Read parses the files in parallel and passes their actions to consume, in file and line order. consume may keep
// the actions. An error names the file, and for an invalid action wraps an *action.LineError.
func Read(ctx context.Context, paths []string, stdin io.Reader, consume func([]action.Action) error) error {
	openInput := func(index int) (io.ReadCloser, error) { return Open(paths[index], stdin) }
	return Reader[[]action.Action]{OpenInput: openInput, ParseLines: action.ParseJSONLines}.Read(ctx, paths, consume)
}

// Open opens path, or stdin if path is StandardStream, without decompressing it.
func Open(path string, stdin io.Reader) (io.ReadCloser, error) {
	if path == StandardStream {
		return io.NopCloser(stdin), nil
	}
	return os.Open(path)
}

// Reader is a configurable Read, whose consumer gets the actions of each run of lines as a T.
type Reader[T any] struct {
	// OpenInput returns the bytes of paths[index].
	OpenInput func(index int) (io.ReadCloser, error)
	// ParseLines has the contract of action.ParseJSONLines. It is called concurrently.
	// The reader never uses lines again, up to its capacity.
	ParseLines func(lines []byte) (T, error)
	// NewBuffer, unless it is nil, allocates the buffers for ParseLines.
	NewBuffer func() *[ChunkBytes]byte
}

// Read is like the function Read.
func (r Reader[T]) Read(ctx context.Context, paths []string, consume func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *chunk[T], readAheadChunks)
	var splitErr error
	go func() {
		defer close(chunks)
		for index, path := range paths {
			input, err := r.OpenInput(index)
			if err == nil {
				err = errors.Join(r.splitFile(ctx, path, input, chunks), input.Close())
			}
			if err != nil {
				splitErr = wrapPath(path, err)
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next, isOpen := <-chunks:
			if !isOpen {
				return splitErr
			}
			<-next.parsed
			if next.err != nil {
				return next.err
			}
			if err := consume(next.actions); err != nil {
				return err
			}
		}
	}
}

func wrapPath(path string, err error) error {
	if _, namesPath := errors.AsType[*os.PathError](err); namesPath {
		return err
	}
	if path == StandardStream {
		path = "standard input"
	}
	return fmt.Errorf("%s: %w", path, err)
}

// ReadDecompressed passes input to read, decompressed if it starts as gzip or zstd data does. No JSON starts that way.
func ReadDecompressed(input io.Reader, read func(text io.Reader) error) error {
	buffered := bufio.NewReader(input)
	input = buffered
	magic, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch {
	case string(magic) == "\x1f\x8b":
		if input, err = gzip.NewReader(input); err != nil {
			return err
		}
	// A zstd file starts with a data frame, or with a skippable frame, whose first byte is 0x50 to 0x5f.
	case string(magic) == "\x28\xb5", len(magic) == 2 && magic[0]&0xf0 == 0x50 && magic[1] == 0x2a:
		decompressor, err := zstd.NewReader(input)
		if err != nil {
			return err
		}
		defer decompressor.Close()
		input = decompressor
	}
	return read(input)
}

func (r Reader[T]) splitFile(ctx context.Context, path string, input io.Reader, chunks chan<- *chunk[T]) error {
	return ReadDecompressed(input, func(text io.Reader) error {
		text, err := decodeUTF16(text)
		if err != nil {
			return err
		}
		return r.splitLines(ctx, path, text, chunks)
	})
}

// decodeUTF16 converts text to UTF-8 if it starts with the byte order mark of UTF-16. Other text is not copied.
func decodeUTF16(text io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(text)
	switch mark, err := buffered.Peek(2); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff":
		return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)), nil
	default:
		return buffered, nil
	}
}

// splitLines cuts input into chunks at line ends, and starts parsing each.
func (r Reader[T]) splitLines(ctx context.Context, path string, input io.Reader, chunks chan<- *chunk[T]) error {
	buffer := r.newBuffer(nil)
	for lineCount, isLast := 0, false; !isLast; {
		var err error
		buffer, err = fillBuffer(buffer, input)
		isLast = errors.Is(err, io.EOF)
		if err != nil && !isLast {
			return err
		}
		end := len(buffer)
		if !isLast {
			end = bytes.LastIndexByte(buffer, '\n') + 1
		}
		var lines []byte
		lines, buffer = r.cutLines(buffer, end)
		precedingCount := lineCount
		lineCount += bytes.Count(lines, []byte{'\n'})
		select {
		case chunks <- r.startParsing(path, lines, precedingCount):
		case <-ctx.Done():
			return ctx.Err()
		}
		if len(buffer) > action.MaxLineBytes+maxLineOverhead {
			return &action.LineError{Line: lineCount + 1, Err: action.ErrTooLarge}
		}
	}
	return nil
}

// cutLines returns buffer[:end], and the rest in separate memory. It copies a short run, which would waste its buffer.
func (r Reader[T]) cutLines(buffer []byte, end int) (lines, rest []byte) {
	if end >= ChunkBytes/2 {
		return buffer[:end], r.newBuffer(buffer[end:])
	}
	return bytes.Clone(buffer[:end]), buffer[:copy(buffer, buffer[end:])]
}

func (r Reader[T]) newBuffer(content []byte) []byte {
	if r.NewBuffer == nil {
		return append(make([]byte, 0, ChunkBytes), content...)
	}
	return append(r.NewBuffer()[:0], content...)
}

// fillBuffer appends input to buffer until that is full. It returns early if a read completes a line, so that
// lines from a pipe are passed on as they come.
func fillBuffer(buffer []byte, input io.Reader) ([]byte, error) {
	if len(buffer) == cap(buffer) {
		buffer = append(make([]byte, 0, len(buffer)+ChunkBytes), buffer...)
	}
	for {
		size, err := input.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+size]
		if err != nil || len(buffer) == cap(buffer) || bytes.IndexByte(buffer[len(buffer)-size:], '\n') >= 0 {
			return buffer, err
		}
	}
}

func (r Reader[T]) startParsing(path string, lines []byte, precedingLineCount int) *chunk[T] {
	next := &chunk[T]{parsed: make(chan struct{})}
	go func() {
		defer close(next.parsed)
		next.actions, next.err = r.ParseLines(lines)
		if lineErr, isInvalid := errors.AsType[*action.LineError](next.err); isInvalid {
			lineErr.Line += precedingLineCount
			next.err = wrapPath(path, lineErr)
		}
	}()
	return next
}
