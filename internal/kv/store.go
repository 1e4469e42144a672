// Package kv is an ordered key-value store whose only durable form is a checkpoint.
package kv

import "github.com/cockroachdb/pebble/v2/vfs"

// Options says where a Store keeps its data.
type Options struct {
	// FS holds Directory and the checkpoints. It may be nil if neither is used.
	FS vfs.FS
	// Directory is the scratch directory of the Pebble database; Open deletes its contents. If it is "", the data
	// stays in memory, and the store starts no goroutine.
	Directory string
}

// Checkpoint is a frozen state. The caller must call either WriteTo or Discard.
type Checkpoint struct{}

// WriteTo creates directory, and writes and syncs the state in it. It may run concurrently with the store.
func (c *Checkpoint) WriteTo(directory string) error { panic("not implemented") }

// Discard releases the state.
func (c *Checkpoint) Discard() { panic("not implemented") }
