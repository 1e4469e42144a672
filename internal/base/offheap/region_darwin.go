//go:build !race

package offheap

import "golang.org/x/sys/unix"

const releaseAdvice = unix.MADV_FREE

func adviseHugePages([]byte) {}

func populatePages([]byte) {}
