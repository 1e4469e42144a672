//go:build !faults

package replica

// watchStallFile does nothing without the build tag faults.
func (s *Set) watchStallFile() {}
