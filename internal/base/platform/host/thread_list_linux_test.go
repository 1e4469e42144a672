package host

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRunnableCoreIsParsedAfterAnyName(t *testing.T) {
	fields := strings.Repeat(" 0", processorFieldIndex-1) + " 17 0 0"
	core, isRunnable := parseRunnableCore([]byte("12 (a) S (b) R" + fields))
	require.True(t, isRunnable)
	require.Equal(t, 17, core)
	for _, stat := range []string{"12 (a) R (b) S" + fields, "12 (a) R 1 2", ""} {
		_, isRunnable := parseRunnableCore([]byte(stat))
		require.False(t, isRunnable, stat)
	}
}

func TestMovedThreadKeepsItsAffinityAndAnInheritedCoreIsUndone(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isDone atomic.Bool
	defer isDone.Store(true)
	// Of two further threads, at least one is not the main thread.
	ids := make(chan int)
	for range 2 {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for ids <- unix.Gettid(); !isDone.Load(); {
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 1e6}, nil)
			}
		}()
	}
	id := <-ids
	if otherID := <-ids; id == os.Getpid() {
		id = otherID
	}
	readAffinity := func() (affinity unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(id, &affinity))
		return affinity
	}
	expected, threads := readAffinity(), openThreadList()
	defer threads.close()
	cores := threads.listCores()
	require.Len(t, cores, expected.Count())
	threads.moveThread(id, cores[0])
	require.Equal(t, expected, readAffinity())

	if threads.countThreads() == 0 {
		t.Skip("/proc belongs to another PID namespace")
	}
	var inherited unix.CPUSet
	inherited.Set(cores[0])
	require.NoError(t, unix.SchedSetaffinity(id, &inherited))
	openThreadList().close()
	require.Equal(t, expected, readAffinity())
}

func TestLoopListsTheThreadOfItsRunningCallbackOnlyWhileTracked(t *testing.T) {
	loop := StartLoop()
	defer loop.Stop()
	for _, expectedCount := range []int{0, 1, 0} {
		loop.listSerialThreads(expectedCount > 0)
		ids := make(chan []int)
		loop.Post(func() { ids <- loop.listSerialThreads(false) })
		require.Len(t, <-ids, expectedCount)
	}
}
