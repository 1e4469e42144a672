//go:build !(linux || darwin) || race

package offheap

// mapRegion allocates in the Go heap, because the race detector watches no other memory. The collector does not scan it.
func mapRegion(byteCount uintptr) []byte { return make([]byte, byteCount) }

func adviseHugePages([]byte) {}

func releasePages([]byte) {}

func populatePages([]byte) {}
