package store

import (
	"strings"
	"sync/atomic"
)

// maxInternedBytes bounds the memory that recentTexts keeps alive.
const maxInternedBytes = 1024

// recentTexts is a direct-mapped cache. Package unique would make a new copy after each garbage collection, because no
// caller keeps a handle.
var recentTexts [1 << 14]atomic.Pointer[string]

// Intern returns a copy of text that it shares with other recent callers.
func Intern[S ~string](text S) S {
	slot := &recentTexts[HashKey(string(text))%Hash(len(recentTexts))]
	if recent := slot.Load(); recent != nil && *recent == string(text) {
		return S(*recent)
	}
	clone := strings.Clone(string(text))
	if len(text) <= maxInternedBytes {
		slot.Store(&clone)
	}
	return S(clone)
}
