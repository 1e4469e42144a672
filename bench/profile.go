package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

const (
	// threadSampleInterval shares no period with the node's timers.
	threadSampleInterval = 23 * time.Millisecond
	minListedCores       = 0.02
)

// nodeProfile says what one node's threads did. Every figure but DiskWaitFraction is a mean number of cores or threads.
type nodeProfile struct {
	Name       string  `json:"name"`
	IsLeader   bool    `json:"leader"`
	Computing  float64 `json:"computing"`
	Collecting float64 `json:"collecting"`
	Scheduling float64 `json:"scheduling"`
	Network    float64 `json:"network"`
	Disk       float64 `json:"disk"`
	// Runnable counts the threads that wait for a core.
	Runnable float64 `json:"runnable"`
	// DiskWaitFraction is the part of the time in which a thread is in uninterruptible sleep.
	DiskWaitFraction float64 `json:"disk_wait_fraction"`
	// Workers has the cores by the label of platform.Loop.NewWorker.
	Workers map[string]float64 `json:"workers"`
}

// profileNode observes member for duration, in whole seconds. It saves the CPU profile unless outputDirectory is empty.
func profileNode(ctx context.Context, member *localcell.Node, url string, duration time.Duration, outputDirectory string) (nodeProfile, error) {
	result := nodeProfile{Name: member.Name, Workers: map[string]float64{}}
	duration = max(duration.Truncate(time.Second), time.Second)
	var group errgroup.Group
	group.Go(func() error { return result.sampleThreads(ctx, member.PID(), duration) })
	group.Go(func() error {
		body, err := openURL(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", url, duration.Seconds()))
		if err != nil {
			return err
		}
		defer body.Close()
		content, err := io.ReadAll(body)
		if err == nil && outputDirectory != "" {
			err = os.WriteFile(filepath.Join(outputDirectory, member.Name+".pprof"), content, 0o600)
		}
		if err != nil {
			return err
		}
		parsed, err := profile.ParseData(content)
		if err == nil {
			result.addProfile(parsed)
		}
		return err
	})
	err := group.Wait()
	return result, err
}

func (n *nodeProfile) addProfile(parsed *profile.Profile) {
	for _, sample := range parsed.Sample {
		var functions []string
		for _, location := range sample.Location {
			for _, line := range location.Line {
				functions = append(functions, line.Function.Name)
			}
		}
		hasFunction := func(prefixes ...string) bool {
			return slices.ContainsFunc(functions, func(name string) bool {
				return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
			})
		}
		cores := float64(sample.Value[len(sample.Value)-1]) / float64(parsed.DurationNanos)
		switch isSystemCall := hasFunction("syscall.", "golang.org/x/sys/unix."); {
		case hasFunction("runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge"):
			n.Collecting += cores
		case isSystemCall && hasFunction("net.") || hasFunction("runtime.netpoll"):
			n.Network += cores
		case isSystemCall:
			n.Disk += cores
		case hasFunction("runtime.schedule", "runtime.wakep", "runtime.sysmon"):
			n.Scheduling += cores
		default:
			n.Computing += cores
		}
		// While the loop is idle, any goroutine runs its callbacks.
		if slices.ContainsFunc(functions, func(name string) bool { return strings.HasSuffix(name, "(*callbackQueue).dispatch") }) {
			n.Workers["loop"] += cores
		} else if labels := sample.Label["worker"]; len(labels) > 0 {
			n.Workers[labels[0]] += cores
		}
	}
}

func (n *nodeProfile) sampleThreads(ctx context.Context, pid int, duration time.Duration) error {
	var sampleCount, runnableNanoseconds, diskWaitCount float64
	previousWaits := map[int]uint64{}
	start := time.Now()
	for ; time.Since(start) < duration && ctx.Err() == nil; time.Sleep(threadSampleInterval) {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		isWaitingForDisk := false
		for _, thread := range threads {
			status, statusErr := thread.Stat()
			schedule, scheduleErr := thread.Schedstat()
			if statusErr != nil || scheduleErr != nil { // The thread has ended.
				continue
			}
			isWaitingForDisk = isWaitingForDisk || status.State == "D"
			if previous, isKnown := previousWaits[thread.PID]; isKnown {
				runnableNanoseconds += float64(schedule.WaitingNanoseconds - previous)
			}
			previousWaits[thread.PID] = schedule.WaitingNanoseconds
		}
		if sampleCount++; isWaitingForDisk {
			diskWaitCount++
		}
	}
	n.Runnable, n.DiskWaitFraction = runnableNanoseconds/float64(time.Since(start)), diskWaitCount/max(sampleCount, 1)
	return nil
}

func writeProfiles(table io.Writer, profiles []nodeProfile) {
	fmt.Fprintln(table, "\nCORES\tCOMPUTING\tCOLLECTING\tSCHEDULING\tNETWORK\tDISK\tRUNNABLE\tDISK WAIT\tWORKERS")
	for _, n := range profiles {
		var workers []string
		for _, name := range slices.SortedFunc(maps.Keys(n.Workers), func(a, b string) int { return cmp.Compare(n.Workers[b], n.Workers[a]) }) {
			if n.Workers[name] >= minListedCores {
				workers = append(workers, fmt.Sprintf("%s %.2f", name, n.Workers[name]))
			}
		}
		if n.IsLeader {
			n.Name += " (leader)"
		}
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.0f%%\t%s\n",
			n.Name, n.Computing, n.Collecting, n.Scheduling, n.Network, n.Disk, n.Runnable, 100*n.DiskWaitFraction, strings.Join(workers, ", "))
	}
}
