//go:build !amd64 && !arm64

package store

func prefetchAddresses(*uintptr, int) {}
