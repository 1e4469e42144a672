// Package archivetest has a store for tests of the archive.
package archivetest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/to-harbor/plimsoll/internal/archive"
)

// Store is an archive.Store in memory. The zero value is empty.
type Store struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// Put implements archive.Store.
func (s *Store) Put(_ context.Context, key string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	s.objects[key] = bytes.Clone(data)
	return nil
}

// Get implements archive.Store.
func (s *Store) Get(_ context.Context, key string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, isStored := s.objects[key]
	if !isStored {
		return nil, archive.ErrMissing
	}
	return bytes.Clone(data), nil
}

// List implements archive.Store.
func (s *Store) List(_ context.Context, directory string) (names []string, _ error) {
	for _, key := range s.ListKeys("") {
		if remainder, isBelow := strings.CutPrefix(key, directory); isBelow {
			name, _, _ := strings.Cut(remainder, "/")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// DeleteAll implements archive.Store. It also deletes a single object by its key.
func (s *Store) DeleteAll(_ context.Context, directory string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.objects, func(key string, _ []byte) bool { return strings.HasPrefix(key, directory) })
	return nil
}

// Close implements archive.Store, and keeps the objects.
func (s *Store) Close() error { return nil }

// ListKeys returns the sorted keys that contain substring.
func (s *Store) ListKeys(substring string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool { return !strings.Contains(key, substring) })
}
