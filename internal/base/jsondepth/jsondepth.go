// Package jsondepth follows the nesting of JSON text that is too deep or too large for a decoder. Go's decoders refuse a whole
// document beyond 10,000 levels, and one value that a tenant wrote can reach that only within a list or an event.
package jsondepth

import "io"

// MaxDepth is the deepest level that keeps its content. No field that Plimsoll reads is near it.
const MaxDepth = 1000

// Scanner follows a sequence of JSON values. It does not validate them.
type Scanner struct {
	depth                 int
	isInString, isEscaped bool
}

// ScanByte returns the number of objects and arrays that the next byte is in, counting the one that it opens or closes. isKept is
// false for the content of those beyond MaxDepth, without which they are empty and the text is still valid.
func (s *Scanner) ScanByte(next byte) (depth int, isKept bool) {
	switch {
	case s.isEscaped:
		s.isEscaped = false
	case s.isInString:
		s.isInString, s.isEscaped = next != '"', next == '\\'
	case next == '"':
		s.isInString = true
	case next == '{' || next == '[':
		s.depth++
		return s.depth, s.depth <= MaxDepth+1
	case next == '}' || next == ']':
		s.depth--
		return s.depth + 1, s.depth <= MaxDepth
	}
	return s.depth, s.depth <= MaxDepth
}

type reader struct {
	source  io.Reader
	scanner Scanner
}

// NewReader returns the bytes of source that Scanner keeps.
func NewReader(source io.Reader) io.Reader { return &reader{source: source} }

func (r *reader) Read(buffer []byte) (keptCount int, err error) {
	for keptCount == 0 && err == nil && len(buffer) > 0 {
		var readCount int
		readCount, err = r.source.Read(buffer)
		for _, next := range buffer[:readCount] {
			if _, isKept := r.scanner.ScanByte(next); isKept {
				buffer[keptCount] = next
				keptCount++
			}
		}
	}
	return keptCount, err
}
