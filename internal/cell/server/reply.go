package server

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// writeTimeout ends a reply whose client has stopped reading.
const writeTimeout = 30 * time.Second

var errOutsideScope = newHTTPError(http.StatusNotFound, "the tenants and clusters of the token have no such record")

// writeJSON replies 200 with document.
func writeJSON(w http.ResponseWriter, document any) error {
	document, isVisible := selectDocument(w, document)
	if !isVisible {
		return errOutsideScope
	}
	return writeJSONWithCode(w, http.StatusOK, document)
}

// writeJSONWithCode returns only an encoding error. After a write error there is no client to tell.
func writeJSONWithCode(w http.ResponseWriter, code int, document any) error {
	content, err := json.Marshal(document)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(content)+1))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.WriteHeader(code)
	_, _ = w.Write(append(content, '\n'))
	return nil
}

// lineStream is a reply of JSON lines. It is safe for concurrent use.
type lineStream struct {
	mutex      sync.Mutex
	writer     http.ResponseWriter
	controller *http.ResponseController
	hasStarted bool
	// checkAccess is called before each write, because a reply can stay open without limit.
	checkAccess func() error
}

// streamLines replies with the lines that produce writes. If produce fails after the first line, streamLines
// breaks the connection, so that the client cannot take a truncated reply for a complete one.
func (s *Server) streamLines(w http.ResponseWriter, r *http.Request, produce func(*lineStream) error) error {
	w.Header().Set("Content-Type", action.ContentTypeJSONLines)
	w.Header().Set("X-Accel-Buffering", "no") // nginx would hold back the lines of a followed feed.
	token := getToken(r)
	stream := &lineStream{writer: w, controller: http.NewResponseController(w), checkAccess: func() error { return s.checkRevocation(token) }}
	socket := findUnchunkedSocket(r)
	if socket != nil {
		_ = socket.SetLinger(0) // The end of the process then resets the connection too. After an error it is closed.
	}
	err := produce(stream)
	if err == nil {
		err = stream.beginWrite() // net/http writes the buffered end of the reply after the handler returns.
	}
	if err == nil || !stream.hasStarted {
		if socket != nil {
			_ = socket.SetLinger(-1)
		}
		return err
	}
	if socket != nil {
		socket.Close() // TLS would first announce an orderly end.
	}
	if r.Context().Err() == nil {
		s.options.Logger.Warn("reply aborted", "route", r.Pattern, "error", err)
	}
	panic(http.ErrAbortHandler)
}

// writeLines writes whole lines, each with its newline.
func (l *lineStream) writeLines(lines []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.beginWrite(); err != nil {
		return err
	}
	_, err := l.writer.Write(lines)
	return err
}

func (l *lineStream) writeDocument(document any) error {
	document, isVisible := selectDocument(l.writer, document)
	if !isVisible {
		return nil
	}
	line, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return l.writeLines(append(line, '\n'))
}

func (l *lineStream) flush() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.beginWrite(); err != nil {
		return err
	}
	return l.controller.Flush()
}

func (l *lineStream) beginWrite() error {
	if err := l.checkAccess(); err != nil {
		return err
	}
	l.hasStarted = true
	return l.controller.SetWriteDeadline(time.Now().Add(writeTimeout))
}

// writeDocuments replies with one JSON line for each document.
func writeDocuments[T any](s *Server, w http.ResponseWriter, r *http.Request, documents []T) error {
	return s.streamLines(w, r, func(stream *lineStream) error {
		for i := range documents {
			if err := stream.writeDocument(&documents[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// streamWriter sends bytes that are not lines through a lineStream, for its deadlines and its abort on failure.
type streamWriter struct{ stream *lineStream }

func (w streamWriter) Write(data []byte) (int, error) { return len(data), w.stream.writeLines(data) }

// writeEmptyReply replies {} unless the operation failed.
func writeEmptyReply(w http.ResponseWriter, operationErr error) error {
	if operationErr != nil {
		return operationErr
	}
	return writeJSON(w, struct{}{})
}
