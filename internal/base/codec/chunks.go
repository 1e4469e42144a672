package codec

import (
	"fmt"
	"io"
)

// WriteChunks writes the data of source as any number of records and an empty one, so that no buffer holds all of it.
func (w StreamWriter) WriteChunks(source io.WriterTo) error {
	if _, err := source.WriteTo(chunkWriter{w}); err != nil {
		return err
	}
	return w.WriteRecord(nil)
}

type chunkWriter struct{ stream StreamWriter }

func (w chunkWriter) Write(chunk []byte) (int, error) {
	if len(chunk) == 0 {
		return 0, nil
	}
	return len(chunk), w.stream.WriteRecord(chunk)
}

// ReadChunks passes read the data that WriteChunks wrote. read must consume all of it.
func (r StreamReader) ReadChunks(read func(io.Reader) error) error {
	chunks := &chunkReader{stream: r}
	if err := read(chunks); err != nil {
		return err
	}
	unreadCount, err := io.Copy(io.Discard, chunks)
	if err == nil && unreadCount > 0 {
		err = fmt.Errorf("%w: %d bytes follow the end of the data", ErrMalformed, unreadCount)
	}
	return err
}

type chunkReader struct {
	stream    StreamReader
	remaining []byte
	// err is io.EOF after the empty record.
	err error
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.remaining) == 0 && r.err == nil {
		r.remaining, r.err = r.stream.ReadRecord()
		if r.err == nil && len(r.remaining) == 0 {
			r.err = io.EOF
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(buffer, r.remaining)
	r.remaining = r.remaining[count:]
	return count, nil
}
