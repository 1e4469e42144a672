//go:build amd64 || arm64

package store

// prefetchLines issues a prefetch instruction for each cache line from start to end. It never faults.
func prefetchLines(start, end uintptr)
