package command

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

var (
	// contextFields are the lines of a status file that decide what a process may do.
	contextFields = []string{"Uid", "Gid", "Groups", "CapEff", "NoNewPrivs", "Seccomp", "Seccomp_filters"}
	// contextLinks are the links in /proc/PID that decide what a process sees.
	contextLinks = []string{"root", "ns/mnt", "ns/user", "ns/pid", "ns/net", "ns/uts", "ns/ipc", "ns/time"}
	// contextResources are the limits at which a compiler can fail.
	contextResources = []int{unix.RLIMIT_CPU, unix.RLIMIT_FSIZE, unix.RLIMIT_DATA, unix.RLIMIT_AS, unix.RLIMIT_STACK, unix.RLIMIT_NOFILE, unix.RLIMIT_NPROC}
)

// processContext is the inherited state that affects a program, apart from its arguments, variables, directory and descriptors.
type processContext struct {
	// identity has the values of contextFields and contextLinks.
	identity []string
	umask    string
	// limits is parallel to contextResources.
	limits []unix.Rlimit
}

// readProcessContext leaves empty what it cannot read, as of a killed process or on a kernel without that namespace.
func readProcessContext(tid int) *processContext {
	c, status := &processContext{limits: make([]unix.Rlimit, len(contextResources))}, kernel.ReadThreadStatus(tid)
	findField := func(name string) string {
		_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		return string(value)
	}
	c.umask = findField("Umask")
	for _, name := range contextFields {
		c.identity = append(c.identity, findField(name))
	}
	for _, name := range contextLinks {
		var target unix.Stat_t
		_ = unix.Stat(fmt.Sprintf("/proc/%d/%s", tid, name), &target)
		c.identity = append(c.identity, fmt.Sprint(target.Dev, target.Ino))
	}
	for index, resource := range contextResources {
		_ = unix.Prlimit(tid, resource, nil, &c.limits[index])
	}
	return c
}

// isEquivalent ignores the umask, and accepts higher limits than those of first, since some versions of Make raise one for their recipes.
func (c *processContext) isEquivalent(first *processContext) bool {
	return slices.Equal(c.identity, first.identity) &&
		slices.EqualFunc(c.limits, first.limits, func(own, initial unix.Rlimit) bool { return own.Cur >= initial.Cur })
}

func lacksStandardDescriptor(tid int) bool {
	for descriptor := range 3 {
		if _, err := os.Lstat(fmt.Sprintf("/proc/%d/fd/%d", tid, descriptor)); err != nil {
			return true
		}
	}
	return false
}
