// Package archive has the layout and the formats of a cell's archive, which docs/internals/formats/archive.md describes. It treats
// log entries and the files of checkpoints as opaque bytes.
//
// The name of every object ends in the checksum of its contents. So two writers of one name write the same bytes, and
// no writer can damage what another has written.
package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// The errors of an archive's contents. Any other error is one of its Store.
var (
	ErrMissing = errors.New("missing from the archive")
	// ErrExpired is the ErrMissing of a time before the oldest checkpoint.
	ErrExpired = fmt.Errorf("that time is %w", ErrMissing)
	ErrDamaged = errors.New("damaged")
	ErrForeign = errors.New("foreign")
)

// Store is an object store. It is safe for concurrent use.
type Store interface {
	// Put returns once data is durable. The object is never visible in part.
	Put(ctx context.Context, key string, data []byte) error
	// Get returns ErrMissing only if the store has answered that there is no such object.
	Get(ctx context.Context, key string) ([]byte, error)
	// List returns the sorted names of the objects and directories directly below directory, which is "" or ends in a slash.
	List(ctx context.Context, directory string) ([]string, error)
	// DeleteAll deletes every object below prefix if that ends in a slash, and otherwise the object with that key.
	DeleteAll(ctx context.Context, prefix string) error
	Close() error
}

// IsContentError reports whether err is about an object rather than the store.
func IsContentError(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrForeign)
}

func computeChecksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// getVerified returns the object key, whose name must end in its checksum.
func getVerified(ctx context.Context, store Store, key string) ([]byte, error) {
	data, err := store.Get(ctx, key)
	if errors.Is(err, ErrMissing) {
		return nil, fmt.Errorf("object %s is %w", key, ErrMissing)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %s: %w", key, err)
	}
	if checksum := computeChecksum(data); !strings.HasSuffix(strings.TrimSuffix(key, tableSuffix), checksum) {
		return nil, fmt.Errorf("object %s is %w: its %d bytes have the SHA-256 %s", key, ErrDamaged, len(data), checksum)
	}
	return data, nil
}
