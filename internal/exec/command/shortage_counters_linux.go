package command

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

const (
	// forkSampleInterval is short enough that a host's forks between two samples are far below its limit on threads.
	forkSampleInterval = 250 * time.Millisecond
	// forkTracingDuration is how long new commands are traced once a fork may have been refused. It spares them a discarded run.
	forkTracingDuration = 10 * time.Second
	// reservedPIDCount is the kernel's RESERVED_PIDS, which it does not reuse.
	reservedPIDCount = 300
)

// shortageCounters proves from the kernel's counters that the node has refused no fork, so that no command pays for reading the
// result of each. A cgroup counts its refusals. No other limit on threads can have been reached between two samples if the
// host's threads at the first, plus its forks until the second, stay below that limit. All methods are safe for concurrent use.
type shortageCounters struct {
	// hostThreadLimit is the least of the host's limits, and of the one that the node sets for the account of its commands.
	hostThreadLimit int64
	// refusalPaths are the pids.events of the agent's cgroups. killPath has the kills for lack of memory that can hit a command.
	refusalPaths []string
	killPath     string
	// overcommitPath has vm.overcommit_memory.
	overcommitPath string
	// hasFileLimit is set if the host may refuse a file or pipe with ENFILE, which the kernel does not count.
	hasFileLimit bool

	mutex      sync.Mutex
	lastSample forkSample
	// doubtCount counts the intervals between samples in which a fork may have been refused. The last has ended at doubtTime.
	doubtCount uint64
	doubtTime  time.Time
	// timer takes samples while userCount is above 0.
	userCount int
	timer     *time.Timer
}

type forkSample struct {
	time                                 time.Time
	forkCount, threadCount, refusalCount int64
}

func newShortageCounters(p *linuxPlatform) *shortageCounters {
	c := &shortageCounters{hostThreadLimit: 1 << 22, killPath: "/proc/vmstat", overcommitPath: "/proc/sys/vm/overcommit_memory"}
	for path, reservedCount := range map[string]int{"/proc/sys/kernel/pid_max": reservedPIDCount, "/proc/sys/kernel/threads-max": 0} {
		if counts, _ := kernel.ReadIntegers(path); len(counts) == 1 {
			c.hostThreadLimit = min(c.hostThreadLimit, int64(counts[0]-reservedCount))
		}
	}
	if p.account != nil {
		c.hostThreadLimit = min(c.hostThreadLimit, int64(p.computeThreadLimits(1).Node))
	}
	for _, directory := range listCgroupDirectories("pids") {
		// Where the local file exists, the other also counts the limits of unrelated descendants.
		if path := findFile(directory+"/pids.events.local", directory+"/pids.events"); path != "" {
			c.refusalPaths = append(c.refusalPaths, path)
		}
	}
	for _, directory := range listCgroupDirectories("memory") {
		if path := findFile(directory+"/memory.events", directory+"/memory.oom_control"); path != "" {
			c.killPath = path
			break
		}
	}
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // The address is valid.
	if c.hasFileLimit = hasReachableFileLimit("/proc/sys/fs", float64(host.Totalram)*float64(host.Unit)); c.hasFileLimit {
		slog.Info("commands are slower because their system calls are traced", "reason", "the host can reach fs.file-max or fs.pipe-user-pages-hard")
	}
	return c
}

// checkOvercommitMode refuses strict accounting. Under it, ENOMEM depends on all other processes of the host, and the
// node cannot tell it from the ENOMEM with which a runtime finds its largest reservation in every run.
func checkOvercommitMode(path string) error {
	const strictAccounting = 2
	if modes, _ := kernel.ReadIntegers(path); len(modes) == 1 && modes[0] == strictAccounting { // A host without the file has no such mode.
		return fmt.Errorf("%w: vm.overcommit_memory is 2, which lets other processes make the allocations of a command fail; set it to 0 or 1", unix.ENOMEM)
	}
	return nil
}

// hasReachableFileLimit reports whether the settings in directory allow ENFILE before memorySize bytes are used up. Those of systemd do not.
func hasReachableFileLimit(directory string, memorySize float64) bool {
	const minFileSize = 128 // The kernel's struct file is larger, and is never swapped out.
	readLimit := func(name string) float64 {
		content, _ := kernel.ReadFile(directory + "/" + name)
		limit, _ := strconv.ParseFloat(strings.TrimSpace(string(content)), 64) // The result for a missing setting is 0.
		return limit
	}
	return readLimit("file-max")*minFileSize < memorySize || readLimit("pipe-user-pages-hard") > 0
}

// findFile returns the first of paths that exists, or "".
func findFile(paths ...string) string {
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return ""
}

func readCounter(path, name string) int64 {
	content, _ := kernel.ReadFile(path) // A counter that cannot be read seems to have changed.
	return kernel.ParseField(append([]byte{'\n'}, content...), name+" ")
}

// readKillCount returns how many processes the kernel has killed for lack of memory. It counts each before it sends the signal.
func (c *shortageCounters) readKillCount() int64 { return readCounter(c.killPath, "oom_kill") }

func (c *shortageCounters) getThreadLimit() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit) // The resource is valid.
	// Each CPU can have a fork that holds an id and is not counted yet.
	return int64(min(limit.Cur, uint64(c.hostThreadLimit))) - int64(runtime.NumCPU())
}

func (c *shortageCounters) takeSampleLocked() {
	// The forks are read first, so that no thread is missing from both numbers.
	previous, sample := c.lastSample, forkSample{time: time.Now(), forkCount: readCounter("/proc/stat", "processes")}
	load, _ := kernel.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscanf(string(load), "%s %s %s %d/%d", new(string), new(string), new(string), new(int), &sample.threadCount)
	for _, path := range c.refusalPaths {
		sample.refusalCount += readCounter(path, "max")
	}
	c.lastSample = sample
	if c.userCount > 0 && (sample.refusalCount != previous.refusalCount || previous.threadCount+sample.forkCount-previous.forkCount >= c.getThreadLimit()) {
		if time.Since(c.doubtTime) > forkTracingDuration {
			slog.Warn("commands are slower, because the node may refuse their forks and so traces them", "host_threads", sample.threadCount, "limit", c.getThreadLimit())
		}
		c.doubtCount, c.doubtTime = c.doubtCount+1, sample.time
	}
}

// beginCommand returns the argument of mayHaveRefusedFork, and whether the command should be traced because that will probably be true.
// A call of endCommand must follow.
func (c *shortageCounters) beginCommand() (doubtCount uint64, needsTracing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userCount == 0 && time.Since(c.lastSample.time) > forkSampleInterval {
		c.takeSampleLocked()
	}
	if c.userCount++; c.timer == nil {
		c.timer = time.AfterFunc(forkSampleInterval, c.handleTimer)
	}
	return c.doubtCount, time.Since(c.doubtTime) < forkTracingDuration || c.lastSample.threadCount >= c.getThreadLimit()/8*7
}

func (c *shortageCounters) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userCount == 0 {
		c.timer = nil
		return
	}
	c.takeSampleLocked()
	c.timer.Reset(forkSampleInterval)
}

func (c *shortageCounters) mayHaveRefusedFork(doubtCount uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.takeSampleLocked()
	return c.doubtCount != doubtCount
}

func (c *shortageCounters) endCommand() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.userCount--
}
