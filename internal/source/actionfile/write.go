package actionfile

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/action"
)

// Writer writes a recording. It is not safe for concurrent use.
type Writer struct {
	file   *os.File
	output interface {
		io.Writer
		Flush() error
	}
	line []byte
}

// Create creates or truncates the recording at path.
func Create(path string) (*Writer, error) {
	if path == StandardStream {
		return NewWriter(os.Stdout, path)
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	writer, err := NewWriter(file, path)
	writer.file = file
	return writer, err
}

// NewWriter writes a recording to destination, compressed as the extension of path says. Close leaves destination open.
func NewWriter(destination io.Writer, path string) (writer *Writer, err error) {
	writer = new(Writer)
	switch strings.ToLower(filepath.Ext(path)) {
	case ".gz":
		writer.output = gzip.NewWriter(destination)
	case ".zst":
		writer.output, err = zstd.NewWriter(destination)
	default:
		writer.output = bufio.NewWriterSize(destination, 256<<10)
	}
	return writer, err
}

// Write appends actions to the recording.
func (w *Writer) Write(actions ...action.Action) error {
	for index := range actions {
		w.line = action.AppendJSON(w.line[:0], &actions[index])
		if _, err := w.output.Write(w.line); err != nil {
			return err
		}
	}
	return nil
}

// CopyLines appends lines that are already encoded.
func (w *Writer) CopyLines(lines io.Reader) error {
	_, err := io.Copy(w.output, lines)
	return err
}

// Flush passes all buffered actions to the operating system.
func (w *Writer) Flush() error { return w.output.Flush() }

// Close completes the recording.
func (w *Writer) Close() error {
	err := w.Flush()
	if compressor, isCompressed := w.output.(io.Closer); isCompressed {
		err = errors.Join(err, compressor.Close())
	}
	if w.file != nil {
		err = errors.Join(err, w.file.Close())
	}
	return err
}
