package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// ErrDamaged reports a checkpoint whose files do not match their checksums.
var ErrDamaged = errors.New("checkpoint is damaged")

// DamageError is the ErrDamaged of one file.
type DamageError struct {
	// Path is relative to the checkpoint.
	Path  string
	Cause error
}

func (e *DamageError) Error() string { return fmt.Sprintf("%v: %s: %v", ErrDamaged, e.Path, e.Cause) }

// Unwrap returns ErrDamaged and the cause.
func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }

// IsDamage reports whether err, from reading a file that must exist, shows that its contents are lost.
func IsDamage(err error) bool {
	return err != nil && !IsTransient(err) && !errors.Is(err, codec.ErrUnsupportedFormat)
}

// IsTransient reports whether err comes from a limit or a setting of the machine. It then says nothing about stored
// data, and the same call can succeed later.
func IsTransient(err error) bool {
	return slices.ContainsFunc([]error{
		syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMLINK,
		syscall.EROFS, syscall.EAGAIN, syscall.EBUSY, syscall.EINTR, syscall.ETIMEDOUT, fs.ErrPermission,
	}, func(transient error) bool { return errors.Is(err, transient) })
}

func classifyReadError(path string, err error) error {
	if IsDamage(err) {
		return &DamageError{Path: path, Cause: err}
	}
	return err
}

// classifyingReader keeps the errors of reading a file apart from those of the writer that gets its contents.
type classifyingReader struct {
	input io.Reader
	path  string
}

func (r classifyingReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if errors.Is(err, io.EOF) {
		return count, err
	}
	return count, classifyReadError(r.path, err)
}

func newSizeError(path string, actual, expected int64) error {
	return &DamageError{Path: path, Cause: fmt.Errorf("its size is %d, expected %d", actual, expected)}
}
