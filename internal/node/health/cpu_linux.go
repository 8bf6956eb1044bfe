package health

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readCoreTimes returns the zero value if the times are unknown.
func readCoreTimes() coreTimes {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &cores) // A failure leaves the set empty.
	return parseCoreTimes(readText("/proc/stat"), &cores)
}

// parseCoreTimes adds up the lines of cores in text, which has the format of /proc/stat.
func parseCoreTimes(text string, cores *unix.CPUSet) (times coreTimes) {
	// The columns after steal repeat parts of the earlier ones.
	const niceColumn, idleColumn, ioWaitColumn, stealColumn = 2, 4, 5, 8
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !cores.IsSet(core) || len(fields) <= stealColumn {
			continue
		}
		times.coreCount++
		for column := 1; column <= stealColumn; column++ {
			ticks, _ := strconv.ParseInt(fields[column], 10, 64)
			if times.totalTicks += ticks; column == niceColumn || column == idleColumn || column == ioWaitColumn {
				times.spareTicks += ticks
			}
		}
	}
	return times
}

// readRunDelays returns, by thread ID, for how long each thread of the agent has waited in a run queue.
func readRunDelays() map[string]time.Duration {
	delays := map[string]time.Duration{}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if fields := strings.Fields(readText("/proc/self/task/" + thread.Name() + "/schedstat")); len(fields) > 1 {
			delayNs, _ := strconv.ParseInt(fields[1], 10, 64)
			delays[thread.Name()] = time.Duration(delayNs)
		}
	}
	return delays
}
