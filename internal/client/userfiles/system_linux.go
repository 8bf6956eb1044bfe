package userfiles

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readFileClock returns the Unix time in nanoseconds that a file gets at least if it is written now.
func readFileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Every supported kernel has this clock.
	return now.Nano()
}

// readUmask does not set the umask, which other goroutines are using.
func readUmask() uint32 {
	status, _ := os.ReadFile("/proc/self/status") // Without it, the result is the usual umask.
	_, rest, _ := strings.Cut(string(status), "\nUmask:\t")
	digits, _, _ := strings.Cut(rest, "\n")
	if umask, err := strconv.ParseUint(digits, 8, 9); err == nil {
		return uint32(umask)
	}
	return 0o022
}
