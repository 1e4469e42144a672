//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

// monitor samples the resident memory and the disk use of each member.
type monitor struct {
	run                      *run
	stopSampling             func()
	residentBytes, diskBytes map[*localcell.Node][]int64
}

func (r *run) startMonitor(interval time.Duration) *monitor {
	m := &monitor{run: r, residentBytes: map[*localcell.Node][]int64{}, diskBytes: map[*localcell.Node][]int64{}}
	ctx, cancel := context.WithCancel(r.t.Context())
	var sampler sync.WaitGroup
	m.stopSampling = func() { cancel(); sampler.Wait() }
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			for _, node := range r.members {
				m.residentBytes[node] = append(m.residentBytes[node], measureResidentBytes(node.PID()))
				m.diskBytes[node] = append(m.diskBytes[node], measureDiskBytes(node.DataDirectory))
			}
		}
	})
	return m
}

// measureResidentBytes returns 0 for a process that is not running.
func measureResidentBytes(pid int) int64 {
	var totalPages, residentPages int64
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(content), &totalPages, &residentPages)
	return residentPages * int64(os.Getpagesize())
}

// measureDiskBytes counts a file with several links once, and skips files that vanish during the walk.
func measureDiskBytes(directory string) (total int64) {
	isCounted := map[uint64]bool{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			if stat := info.Sys().(*syscall.Stat_t); !isCounted[stat.Ino] {
				isCounted[stat.Ino] = true
				total += stat.Blocks * 512
			}
		}
		return nil
	})
	return total
}

// checkPeaks stops the sampling.
func (m *monitor) checkPeaks(diskLimit int64) {
	m.stopSampling()
	for _, node := range m.run.members {
		peakMemory, peakDisk := slices.Max(m.residentBytes[node]), slices.Max(m.diskBytes[node])
		m.run.t.Logf("resources: %s memory peak %d MiB, median of each third %v MiB; disk peak %d MiB, medians %v MiB",
			node.Name, peakMemory>>20, computeMedians(m.residentBytes[node]), peakDisk>>20, computeMedians(m.diskBytes[node]))
		assert.LessOrEqual(m.run, peakMemory, int64(maxResidentBytes), "peak memory of %s", node.Name)
		assert.LessOrEqual(m.run, peakDisk, diskLimit, "peak disk use of %s", node.Name)
	}
}

func (m *monitor) checkFlatMemory() {
	for _, node := range m.run.members {
		medians := computeMedians(m.residentBytes[node])
		assert.LessOrEqual(m.run, float64(medians[2]), maxMemoryGrowth*float64(medians[0]), "median MiB of %s in the last third of the run", node.Name)
	}
}

// computeMedians returns the median of each third of samples, in MiB.
func computeMedians(samples []int64) (medians [3]int64) {
	for index := range medians {
		third := slices.Sorted(slices.Values(samples[index*len(samples)/3 : (index+1)*len(samples)/3]))
		medians[index] = third[len(third)/2] >> 20
	}
	return medians
}
