package records

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
)

// ErrMalformed reports a stored record that no Writer wrote.
var ErrMalformed = errors.New("the record is malformed")

// Writer is a reusable buffer for the fields of a key or value. Equal fields have equal encodings.
type Writer struct{ buffer []byte }

// Reset starts a new encoding.
func (w *Writer) Reset() *Writer {
	w.buffer = w.buffer[:0]
	return w
}

// String returns the encoding, which is valid until the next Reset.
func (w *Writer) String() string { return unsafe.String(unsafe.SliceData(w.buffer), len(w.buffer)) }

// WriteInteger writes a value that is not negative.
func (w *Writer) WriteInteger(value int64) *Writer {
	w.buffer = binary.AppendUvarint(w.buffer, uint64(value))
	return w
}

// WriteFlag writes a boolean.
func (w *Writer) WriteFlag(flag bool) *Writer {
	if flag {
		return w.WriteInteger(1)
	}
	return w.WriteInteger(0)
}

// WriteStrings writes each text with its length.
func (w *Writer) WriteStrings(texts ...string) *Writer {
	for _, text := range texts {
		w.WriteInteger(int64(len(text)))
		w.buffer = append(w.buffer, text...)
	}
	return w
}

// WriteList writes texts with their count.
func (w *Writer) WriteList(texts []string) *Writer {
	return w.WriteInteger(int64(len(texts))).WriteStrings(texts...)
}

// WriteAmounts writes amounts with their count.
func (w *Writer) WriteAmounts(amounts action.Amounts) *Writer {
	w.WriteInteger(int64(len(amounts)))
	for _, amount := range amounts {
		w.WriteStrings(amount.Name).WriteInteger(amount.Value)
	}
	return w
}

// WriteLabels writes labels with their count.
func (w *Writer) WriteLabels(labels action.Labels) *Writer {
	w.WriteInteger(int64(len(labels)))
	for _, label := range labels {
		w.WriteStrings(label.Key, label.Value)
	}
	return w
}

// JoinKey returns a new key that consists of fields.
func JoinKey(fields ...string) string { return new(Writer).WriteStrings(fields...).String() }

// Reader reads what a Writer wrote. Its strings alias the input. After an error, every read returns a zero value.
type Reader struct {
	rest        string
	isMalformed bool
}

// NewReader returns a reader of encoded.
func NewReader(encoded string) Reader { return Reader{rest: encoded} }

// Fail makes Finish return ErrMalformed.
func (r *Reader) Fail() { *r = Reader{isMalformed: true} }

// HasFields reports whether input is left.
func (r *Reader) HasFields() bool { return r.rest != "" }

// CountRemainingBytes returns the length of the input that is left.
func (r *Reader) CountRemainingBytes() int { return len(r.rest) }

// Finish returns ErrMalformed if a read failed or input is left.
func (r *Reader) Finish() error {
	if r.isMalformed || r.rest != "" {
		return ErrMalformed
	}
	return nil
}

// ReadInteger reads what WriteInteger wrote.
func (r *Reader) ReadInteger() int64 {
	value := r.ReadStamp()
	if value < 0 {
		r.Fail()
		return 0
	}
	return value
}

// ReadStamp is ReadInteger for a value that may be negative.
func (r *Reader) ReadStamp() int64 {
	value, length := binary.Uvarint(unsafe.Slice(unsafe.StringData(r.rest), len(r.rest)))
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[length:]
	return int64(value)
}

// ReadCount reads the number of items that follow, each of which takes a byte or more.
func (r *Reader) ReadCount() int {
	count := r.ReadInteger()
	if count > int64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadFlag reads what WriteFlag wrote.
func (r *Reader) ReadFlag() bool { return r.ReadInteger() != 0 }

// ReadString reads one text of WriteStrings.
func (r *Reader) ReadString() string {
	start, length := 1, 0
	if rest := r.rest; rest != "" && int(rest[0]) < min(len(rest), 0x80) { // The length has one byte.
		length = int(rest[0])
	} else {
		start, length = 0, r.ReadCount()
	}
	text := r.rest[start : start+length]
	r.rest = r.rest[start+length:]
	return text
}

// SkipStrings reads count texts of WriteStrings.
func (r *Reader) SkipStrings(count int) {
	for range count {
		r.ReadString()
	}
}

// FindAmount reads what WriteAmounts wrote, and returns the amount called name, or 0.
func (r *Reader) FindAmount(name string) (found int64) {
	for range r.ReadCount() {
		if readName, value := r.ReadString(), r.ReadInteger(); readName == name {
			found = value
		}
	}
	return found
}

// ReadList reads what WriteList wrote.
func (r *Reader) ReadList() (texts []string) {
	for range r.ReadCount() {
		texts = append(texts, r.ReadString())
	}
	return texts
}

// AppendAmounts appends what WriteAmounts wrote.
func (r *Reader) AppendAmounts(amounts action.Amounts) action.Amounts {
	for range r.ReadCount() {
		amounts = append(amounts, action.Amount{Name: r.ReadString(), Value: r.ReadInteger()})
	}
	return amounts
}

// ReadLabels reads what WriteLabels wrote.
func (r *Reader) ReadLabels() (labels action.Labels) {
	for range r.ReadCount() {
		labels = append(labels, action.Label{Key: r.ReadString(), Value: r.ReadString()})
	}
	return labels
}
