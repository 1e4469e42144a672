package node

import (
	"bufio"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const preloadBufferBytes = 64 << 10

// preloadedClusters has clusters that were decoded from their files, and belong to no pipeline yet.
type preloadedClusters map[checkpoint.File]*cluster.Unattached

// preloader is the loader's state for decoding clusters while the rest of a peer's checkpoint is being copied.
type preloader struct {
	preloadWorker   platform.Worker
	preloaded       preloadedClusters
	preloadingCount int
}

// preloadCluster ignores errors, such as the end of the download: the cluster is then loaded with the checkpoint.
func (l *loader) preloadCluster(file checkpoint.File, path string) {
	if l.storage != nil {
		return // A second set of ledgers may not fit the memory.
	}
	target, options := l.preloaded, l.pipelineOptions.Cluster
	var decoded *cluster.Unattached
	l.preloadingCount++
	l.preloadWorker.Submit(func() {
		if input, err := l.Disk.Open(path); err == nil {
			defer input.Close()
			decoded, _ = cluster.Decode(bufio.NewReaderSize(input, preloadBufferBytes), options)
		}
	}, func() {
		l.preloadingCount--
		if decoded != nil {
			target[file] = decoded
		}
	})
}
