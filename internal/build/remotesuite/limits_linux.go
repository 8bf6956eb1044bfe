package remotesuite

import "golang.org/x/sys/unix"

// readStackLimit returns the user's soft RLIMIT_STACK.
func readStackLimit() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_STACK, &limit) // It fails only for an unknown resource.
	return limit.Cur
}

// findLimitProblem names a resource limit of the user that a node does not apply, or returns "".
func findLimitProblem() string {
	for resource, name := range map[int]string{unix.RLIMIT_AS: "RLIMIT_AS", unix.RLIMIT_DATA: "RLIMIT_DATA", unix.RLIMIT_CPU: "RLIMIT_CPU", unix.RLIMIT_FSIZE: "RLIMIT_FSIZE"} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
			return name + " is set"
		}
	}
	return ""
}
