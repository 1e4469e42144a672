//go:build faults

package replica

import (
	"os"
	"strconv"
	"strings"
	"time"
)

const stallPollInterval = 10 * time.Millisecond

// watchStallFile stalls a group for as long as its number is in the file that PLIMSOLL_STALL_FILE names.
func (s *Set) watchStallFile() {
	path := os.Getenv("PLIMSOLL_STALL_FILE")
	if path == "" {
		return
	}
	content, _ := os.ReadFile(path) // A missing file stalls no group.
	for _, g := range s.groups {
		s.SetStalled(g.id, strings.TrimSpace(string(content)) == strconv.Itoa(g.id))
	}
	s.environment.Loop.PostAfter(stallPollInterval, s.watchStallFile)
}
