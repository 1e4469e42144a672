//go:build (linux || darwin) && !race

package offheap

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// mapRegion ends the process if it fails, as the runtime does. A panic would be recovered as a fault of one ledger, on
// this node alone.
func mapRegion(byteCount uintptr) []byte {
	region, err := unix.Mmap(-1, 0, int(byteCount), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		fmt.Fprintf(os.Stderr, "fatal error: out of memory: map %d bytes: %v\n", byteCount, err)
		os.Exit(2)
	}
	return region
}

// releasePages leaves the contents of pages undefined. If it fails, they only stay resident.
func releasePages(pages []byte) { _ = unix.Madvise(pages, releaseAdvice) }
