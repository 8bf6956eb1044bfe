//go:build amd64 || arm64

package intercept

import (
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

var getWriteFilter = sync.OnceValue(func() []unix.SockFilter { return buildFilter(unix.SECCOMP_RET_USER_NOTIF, scopeWrites) })

// InstallWriteFilter is InstallTraceFilter, and also intercepts the calls that may need space on the file system of a path, or in a quota.
// Asynchronous I/O, whose results no tracer can read, fails with ENOSYS as under InstallFilter.
// It does so even if the error is that the thread has a listener already.
func InstallWriteFilter() (listener *os.File, err error) {
	if listener, err = installListener(getWriteFilter()); errors.Is(err, unix.EBUSY) {
		_, refusalErr := installFilter(buildFilter(unix.SECCOMP_RET_ALLOW, scopeWrites), 0)
		err = errors.Join(err, refusalErr)
	}
	return listener, err
}

// filterWrite returns the instructions of scopeWrites for a call of callTable, or nil if that scope allows it.
func filterWrite(number uint32, report unix.SockFilter) []unix.SockFilter {
	switch description := callTable[number]; {
	case description.kind == kindRefused, description.kind == kindSignal:
		return filterCall(number, report)
	case (&call{number: number}).mayAllocate():
		return []unix.SockFilter{report}
	case description.kind == kindOpen:
		loadFlags := loadWord(firstArgumentOffset + 8*uint32(description.paths[0].flagsIndex))
		return slices.Concat([]unix.SockFilter{loadFlags}, guardBlock(unix.BPF_JSET, unix.O_ACCMODE|unix.O_TRUNC|unix.O_CREAT, report), []unix.SockFilter{allowCall})
	}
	return nil
}

// mayAllocate reports whether scopeWrites reports c, which must be in callTable and must not be ptrace.
func (c *call) mayAllocate() bool {
	return callTable[c.number].kind == kindQuota || c.isRefusable() || slices.ContainsFunc(callTable[c.number].paths, func(argument pathArgument) bool {
		if argument.adjustEffect != nil {
			return argument.adjustEffect(argument.effect, c.arguments[argument.flagsIndex]).MayAllocate()
		}
		return argument.effect.MayAllocate()
	})
}
