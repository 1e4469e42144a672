package host

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// maxListedThreads bounds the open files.
	maxListedThreads = 128
	// processorFieldIndex is that of the core in a thread's stat file, counted from its state (proc_pid_stat(5)).
	processorFieldIndex = 36
	// monitorThreadIndex is that of the Go runtime's monitor, in the order of creation. It derives GOMAXPROCS from its own
	// affinity, which therefore must never change.
	monitorThreadIndex = 1
)

// procThreadList keeps the threads' stat files open, since opening and parsing them for each sample takes five times as long.
type procThreadList struct {
	ids, descriptors []int
	// affinity is that of the main thread.
	affinity unix.CPUSet
}

// openThreadList omits the threads that it cannot read.
func openThreadList() threadList {
	l := &procThreadList{}
	if unix.SchedGetaffinity(os.Getpid(), &l.affinity) != nil {
		return l
	}
	for index, id := range listThreadIDs() {
		// A thread that was created by one that was being moved has inherited its single core.
		if current := (unix.CPUSet{}); unix.SchedGetaffinity(id, &current) == nil && current.Count() == 1 && l.affinity.Count() > 1 {
			_ = unix.SchedSetaffinity(id, &l.affinity)
		}
		if index == monitorThreadIndex || index >= maxListedThreads {
			continue
		}
		if descriptor, err := unix.Open("/proc/self/task/"+strconv.Itoa(id)+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			l.ids, l.descriptors = append(l.ids, id), append(l.descriptors, descriptor)
		}
	}
	return l
}

// listThreadIDs returns the threads in the order of their creation. It returns none if /proc belongs to another PID namespace.
func listThreadIDs() (ids []int) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		if id, err := strconv.Atoi(name); err == nil {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 || ids[0] != os.Getpid() {
		return nil
	}
	return ids
}

func (l *procThreadList) countThreads() int { return len(l.ids) }

func (l *procThreadList) listCores() (cores []int) {
	for core, count := 0, l.affinity.Count(); len(cores) < count; core++ {
		if l.affinity.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (l *procThreadList) readUsage() coreUsage {
	var own unix.Rusage
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return coreUsage{}
	}
	stat, err := files.Stat()
	if err != nil {
		return coreUsage{}
	}
	usage := coreUsage{readAt: time.Now(), ownSeconds: time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for _, core := range l.listCores() {
		times, isListed := stat.CPU[int64(core)]
		if !isListed {
			return coreUsage{}
		}
		usage.idleSeconds += times.Idle + times.Iowait
	}
	return usage
}

func (l *procThreadList) listRunnableThreads() (threads []runnableThread) {
	var buffer [1024]byte
	ownID := getThreadID()
	for index, descriptor := range l.descriptors {
		byteCount, err := unix.Pread(descriptor, buffer[:], 0)
		if err != nil || l.ids[index] == ownID {
			continue
		}
		if core, isRunnable := parseRunnableCore(buffer[:byteCount]); isRunnable {
			threads = append(threads, runnableThread{l.ids[index], core})
		}
	}
	return threads
}

// parseRunnableCore takes a thread's stat file. The name before the state can have any characters.
func parseRunnableCore(stat []byte) (core int, isRunnable bool) {
	afterName := stat[bytes.LastIndexByte(stat, ')')+1:]
	if !bytes.HasPrefix(afterName, []byte(" R ")) {
		return 0, false
	}
	fields := bytes.Fields(afterName)
	if len(fields) <= processorFieldIndex {
		return 0, false
	}
	core, err := strconv.Atoi(string(fields[processorFieldIndex]))
	return core, err == nil
}

func (l *procThreadList) moveThread(id, core int) {
	var current, target unix.CPUSet
	target.Set(core)
	// An operator can change the affinity at any time.
	if unix.SchedGetaffinity(id, &current) == nil && current == l.affinity && unix.SchedSetaffinity(id, &target) == nil {
		_ = unix.SchedSetaffinity(id, &current) // It fails only if the thread has ended.
	}
}

func (l *procThreadList) close() {
	for _, descriptor := range l.descriptors {
		_ = unix.Close(descriptor)
	}
}

func getThreadID() int { return unix.Gettid() }
