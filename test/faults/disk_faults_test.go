//go:build faults

package faults_test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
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

// waitUntilRepaired waits until nodes have fetched their history, after which the next disk may be replaced.
func (r *run) waitUntilRepaired(nodes ...*localcell.Node) {
	for _, node := range nodes {
		r.waitUntil(node.Name+" is serving", func() bool { return r.getStatus(node).Phase == api.PhaseServing })
	}
}

// replaceEveryDisk leaves no disk that has seen the start of the run, so the final verdicts have all been fetched. Each
// node is also killed as soon as it is ready, when it has yet to fetch them.
func replaceEveryDisk(r *run) {
	time.Sleep(3 * shortCheckpointInterval)
	for _, node := range r.members {
		r.killNodes(node)
		r.eraseDisks(node)
		r.startNodes(node)
		require.NoError(r, node.WaitUntilReady(r.newContext(progressTimeout)))
		r.killNodes(node)
		r.startNodes(node)
		r.waitUntilHealthy()
		r.waitUntilRepaired(node)
	}
}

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

func addWebhook(s *setup) { s.hasWebhook = true }

// loseDiskWithLaggingPeers lets a bare majority acknowledge actions. One of its nodes then loses them, and can
// reach only the nodes that never had them. Together these are a majority, but they must not act as one.
func loseDiskWithLaggingPeers(r *run) {
	for _, isEmpty := range []bool{false, true} {
		damaged := r.findNode(roleLeader)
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
		start := r.recorder.Now()
		r.startNodes(r.members...)
		r.expectUnchecked("lost disk with lagging peers", 2*faultDuration, r.members...)
		if r.hasWebhook {
			r.expectations.PagedPeriods = append(r.expectations.PagedPeriods, history.Interval{Start: start, End: r.recorder.Now()})
		}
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
			r.injectFault(newFlippedBitsFault(entry.Name()), string(roleLeader), r.findNode(roleLeader))
		}
	}
	r.injectFault(newFlippedBitsFault("."), string(roleLeader), r.findNode(roleLeader))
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

// damageLiveFiles changes files of a running node. Its backup must be refused or be intact, it must heal without a
// restart, and a peer must be able to copy its checkpoint afterwards.
func damageLiveFiles(r *run) {
	flipBit := func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	}
	for _, damage := range []struct {
		pattern string
		edit    func(content []byte) []byte
	}{
		{"live/verdicts/*.sst", func(content []byte) []byte { return content[:len(content)/2] }},
		{"live/blocks/*.sst", flipBit},
		{"live/verdicts/MANIFEST-*", flipBit},
	} {
		node := r.findNode(roleSuccessor)
		r.waitUntil("a backup of "+node.Name+" is intact", func() bool { return r.tryBackup(node) })
		r.editFiles(filepath.Join(node.DataDirectory, damage.pattern), damage.edit)
		pid := node.PID()
		r.waitUntil("a backup of "+node.Name+" is intact after damage to "+damage.pattern, func() bool { return r.tryBackup(node) })
		r.waitUntilHealthy()
		require.Equal(r, pid, node.PID())
		emptyDiskFault.injectAndRepair(r, []*localcell.Node{r.findNode(roleFollower)})
		r.waitUntilHealthy()
	}
}

// editFiles changes each file in place, so that its hard links change too.
func (r *run) editFiles(pattern string, edit func(content []byte) []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(r, err)
	require.NotEmpty(r, paths, pattern)
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil { // A compaction may have deleted the file.
			require.NoError(r, os.WriteFile(path, edit(content), 0o600))
		}
	}
}

// tryBackup reports whether node delivers a backup. One that it delivers must give a cell with the node's verdicts.
func (r *run) tryBackup(node *localcell.Node) bool {
	r.expectations.HasRestore = true // The restored cell has the same webhook.
	ctx, path := r.newContext(progressTimeout), filepath.Join(r.cell.Directory, "node.backup")
	statusBefore := r.getStatus(node)
	options := r.cellOptions
	options.NodeCount = 1
	arguments := (&localcell.Cell{Nodes: []*localcell.Node{node}, Credentials: r.cell.Credentials}).ClientArguments()
	if exec.CommandContext(ctx, options.Binary, append([]string{"backup", path}, arguments...)...).Run() != nil {
		return false
	}
	restored := r.createCell(r, options)
	defer restored.Kill()
	r.restoreCell(restored, path)
	r.compareVerdicts(restored.Nodes[0], statusBefore)
	return true
}
