package intercept

import "golang.org/x/sys/unix"

// lookupMemos has no effect on this architecture.
type lookupMemos struct{}

func (*lookupMemos) recordCall(*call, Effect, string, string) {}
func (*lookupMemos) close()                                   {}

func filterMarkedCall(uint32) []unix.SockFilter { return nil }
