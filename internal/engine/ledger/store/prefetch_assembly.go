//go:build amd64 || arm64

package store

// prefetchAddresses issues a prefetch instruction, which never faults, for each of count > 0 addresses.
//
//go:noescape
func prefetchAddresses(first *uintptr, count int)
