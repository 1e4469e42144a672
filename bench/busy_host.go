package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// busyLoopScript computes until its parent has exited, so it also ends if this process is killed.
const busyLoopScript = `while kill -0 $PPID; do i=0; while [ $i -lt 10000 ]; do i=$((i+1)); done; done`

// listBusyCPUs returns the first busyCoreCount CPUs of each range in cpuSets.
func listBusyCPUs(cpuSets []string, busyCoreCount int) (cpus []int, err error) {
	if busyCoreCount == 0 {
		return nil, nil
	}
	if busyCoreCount < 0 || len(cpuSets) == 0 {
		return nil, fmt.Errorf("--busy-cores is %d, expected a positive count together with --cpu-sets", busyCoreCount)
	}
	for _, cpuSet := range cpuSets {
		firstText, lastText, isRange := strings.Cut(cpuSet, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || last-first+1 < busyCoreCount {
			return nil, fmt.Errorf("--cpu-sets has %q, expected a range of at least %d CPUs (--busy-cores)", cpuSet, busyCoreCount)
		}
		for offset := range busyCoreCount {
			cpus = append(cpus, first+offset)
		}
	}
	return cpus, nil
}

// startBusyLoops pins one busy process to each of cpus, until ctx ends.
func startBusyLoops(ctx context.Context, cpus []int) error {
	for _, cpu := range cpus {
		loop := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(cpu), "sh", "-c", busyLoopScript)
		if err := loop.Start(); err != nil {
			return fmt.Errorf("start the busy loop on CPU %d: %w", cpu, err)
		}
		go func() { _ = loop.Wait() }() // The loop always ends by a signal.
	}
	return nil
}

// readStolenSeconds returns the CPU time that the hypervisor has withheld from this machine, or 0 without /proc/stat.
func readStolenSeconds() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := filesystem.Stat()
	return stat.CPUTotal.Steal
}
