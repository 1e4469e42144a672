//go:build faults

package faults_test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/localcell"
)

const shortCheckpointInterval = 5 * time.Second

// checkpointOften makes a short run cover checkpoints and truncated logs.
func checkpointOften(s *setup) {
	s.cellOptions.Arguments = append(s.cellOptions.Arguments, "--checkpoint-interval", shortCheckpointInterval.String())
}

// oldDiskFault and emptyDiskFault keep the volatile files, so the node must detect that they no longer match.
var oldDiskFault = nodeFault{"old disk", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	restoreDisk := r.saveDisk(nodes[0])
	time.Sleep(faultDuration)
	r.killNodes(nodes[0])
	restoreDisk()
	r.startNodes(nodes[0])
}}

var emptyDiskFault = nodeFault{"empty disk", maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
	r.killNodes(nodes...)
	r.eraseDisks(nodes...)
	r.startNodes(nodes...)
}}

func (r *run) eraseDisks(nodes ...*localcell.Node) {
	for _, node := range nodes {
		require.NoError(r, os.RemoveAll(node.DataDirectory))
	}
}

// saveDisk copies the data directory at one instant, as a volume snapshot would.
func (r *run) saveDisk(node *localcell.Node) (restoreDisk func()) {
	copyDirectory := node.DataDirectory + "-copy"
	r.pauseNodes(func() {
		time.Sleep(100 * time.Millisecond) // System calls that are in progress complete.
		require.NoError(r, os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)))
	}, node)
	return func() {
		r.eraseDisks(node)
		require.NoError(r, os.Rename(copyDirectory, node.DataDirectory))
	}
}

// loseDiskWithLaggingPeers lets a bare majority acknowledge actions. One of its nodes then loses them, and can
// reach only the nodes that never had them. Together these are a majority, but they must not act as one.
func loseDiskWithLaggingPeers(r *run) {
	for _, isEmpty := range []bool{false, true} {
		damaged := r.findNode(roleShardLeader)
		damageDisk := func() { r.eraseDisks(damaged) }
		if !isEmpty {
			damageDisk = r.saveDisk(damaged)
		}
		others := r.listOtherMembers(damaged)
		lagging, upToDate := others[:len(others)/2], others[len(others)/2:]
		r.network.partitionNodes(lagging, r.members)
		time.Sleep(2 * time.Second)
		r.waitUntilCurrent(r.listOtherMembers(lagging...)...)

		r.killNodes(damaged)
		damageDisk()
		// The restart discards the log entries that the proxies still hold for the lagging nodes.
		r.killNodes(lagging...)
		r.network.partitionNodes(upToDate, r.members)
		r.network.unblockTraffic(r.listOtherMembers(upToDate...))
		r.startNodes(r.members...)
		r.expectUnchecked("lost disk with lagging peers", 2*faultDuration, r.members...)
		r.network.unblockTraffic(r.members)
		r.waitUntilHealthy()
	}
}

// newFlippedBitsFault flips one bit in each file under subdirectory of a stopped node's data directory.
func newFlippedBitsFault(subdirectory string) nodeFault {
	return nodeFault{"flipped bits in " + subdirectory, maxSingleFaultDelay, func(r *run, nodes []*localcell.Node) {
		r.killNodes(nodes[0])
		r.flipBits(filepath.Join(nodes[0].DataDirectory, subdirectory))
		r.startNodes(nodes[0])
	}}
}

func flipBitsInEachDirectory(r *run) {
	time.Sleep(shortCheckpointInterval)
	entries, err := os.ReadDir(r.members[0].DataDirectory)
	require.NoError(r, err)
	for _, entry := range entries {
		if entry.IsDir() {
			r.injectFault(newFlippedBitsFault(entry.Name()), string(roleControlLeader), r.findNode(roleControlLeader))
		}
	}
	r.injectFault(newFlippedBitsFault("."), string(roleControlLeader), r.findNode(roleControlLeader))
}

// flipBits chooses among the non-zero bytes, because the preallocated end of a file holds no data.
func (r *run) flipBits(directory string) {
	random := rand.New(rand.NewPCG(1, 1))
	require.NoError(r, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for end := len(content); end > 0; {
			if end = random.IntN(end); content[end] != 0 {
				content[end] ^= 1 << random.IntN(8)
				return os.WriteFile(path, content, 0o600)
			}
		}
		return nil
	}))
}
