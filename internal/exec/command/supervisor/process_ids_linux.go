package supervisor

import (
	"cmp"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"allstop/internal/exec/command/kernel"
)

// A supervisor's threads take their ids from the PID namespace of its commands. They are created between commands,
// with low ids, so that a command's pids depend neither on earlier commands nor on the supervisor's scheduling.

const (
	firstSupervisorThreadID = 2
	// reservedThreadCount covers the supervisor's GOMAXPROCS, the network poller, and the goroutines of a job that block in system calls.
	reservedThreadCount = 10
	// reservationInterval is the number of commands, each of which ends one thread, for which one call of reserveThreads provides.
	reservationInterval = 4
)

// selectFirstProcessID takes command.Process.ProcessIDSeed.
func selectFirstProcessID(seed uint32) int {
	// The stride is prime, so that seeds repeat a pid only after they have used all.
	const stride, defaultPIDLimit = 1021, 32768
	if seed == 0 {
		return FirstProcessID
	}
	text, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	pidLimit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return FirstProcessID + int(uint64(seed)*stride%uint64(cmp.Or(pidLimit, defaultPIDLimit)-FirstProcessID))
}

// setNextProcessID gives the next process or thread of the namespace the lowest free id from id on.
func setNextProcessID(id int) {
	// Without CONFIG_CHECKPOINT_RESTORE, pids keep rising as they do on the host.
	_ = kernel.WriteFile("/proc/sys/kernel/ns_last_pid", strconv.Itoa(id-1))
}

// reserveThreads occupies all reserved threads at once. The Go runtime keeps them, and creates none while one is idle.
func reserveThreads() {
	var locked, released sync.WaitGroup
	locked.Add(reservedThreadCount + reservationInterval - 1)
	for range reservedThreadCount + reservationInterval - 1 {
		released.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	released.Wait()
}
