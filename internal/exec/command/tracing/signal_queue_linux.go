package tracing

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// RLIMIT_SIGPENDING counts the signals and timers of a whole account. At that limit, the kernel fails a call
// with EAGAIN, merges a real-time signal of kill with an earlier one, or delivers a signal without its details.

var errSignalQueueFull = fmt.Errorf("the node's account has reached its limit on pending signals: %w", unix.EAGAIN)

// signalCallsByABI lists kill, tkill, tgkill, rt_sigqueueinfo, rt_tgsigqueueinfo, pidfd_send_signal and timer_create.
var signalCallsByABI = map[uint32][]int64{
	unix.AUDIT_ARCH_X86_64: {62, 200, 234, 129, 297, 424, 222}, unix.AUDIT_ARCH_AARCH64: {129, 130, 131, 138, 240, 424, 107},
	unix.AUDIT_ARCH_I386: {37, 238, 270, 178, 335, 424, 259}, unix.AUDIT_ARCH_ARM: {37, 238, 268, 178, 363, 424, 257},
}

// readSignalQueue returns the number of pending signals of the account of tid, and the limit of tid. Both are 0 if tid has been killed.
func readSignalQueue(tid int) (count, limit uint64) {
	_, line, _ := bytes.Cut(kernel.ReadThreadStatus(tid), []byte("\nSigQ:"))
	_, _ = fmt.Sscanf(string(line), "%d/%d", &count, &limit)
	return count, limit
}

// isSignalRefused takes the error of a call that queues a signal, or 0. It is false if tid has lowered its own limit.
func (d *RefusalDetector) isSignalRefused(tid int, errno unix.Errno) bool {
	count, limit := readSignalQueue(tid)
	if errno != unix.EAGAIN && (errno != 0 || count < limit) {
		return false
	}
	_, initialLimit := readSignalQueue(d.LauncherTID)
	return limit >= initialLimit
}

// hasLostSignalDetails reports whether stop delivers a signal for which the queue had no entry. A signal
// from outside the command's PID namespace has no sender either, so the queue must still be full.
func (d *RefusalDetector) hasLostSignalDetails(stop Stop) bool {
	// This is siginfo_t. The code SI_USER is 0.
	var signal struct {
		_, _, code, _, senderPID int32
		_                        [108]byte
	}
	return stop.GetPendingSignal() != 0 && readTraceData(unix.PTRACE_GETSIGINFO, stop.TID, &signal) &&
		signal.code == 0 && signal.senderPID == 0 && d.isSignalRefused(stop.TID, 0)
}
