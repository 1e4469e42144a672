package codec

import (
	"errors"
	"fmt"
)

// ErrUnsupportedFormat reports intact data that only another release can read. A retry cannot succeed, and the data
// must not be discarded as damaged.
var ErrUnsupportedFormat = errors.New("unsupported format")

// NewVersionError returns an ErrUnsupportedFormat for the data that subject names.
func NewVersionError(subject string, actualVersion, expectedVersion any) error {
	return fmt.Errorf("%s: %w version %v, expected %v", subject, ErrUnsupportedFormat, actualVersion, expectedVersion)
}
