//go:build !race

package offheap

import "golang.org/x/sys/unix"

const releaseAdvice = unix.MADV_DONTNEED

// adviseHugePages halves the time of a cache miss in a large state. A kernel without them returns an error.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// populatePages changes no contents. A kernel before 5.14 returns an error.
func populatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }
