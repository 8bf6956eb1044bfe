//go:build amd64 || arm64

package intercept

import (
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// firstProcess gives a test's first process a parent other than the supervisor, whose pid 1 would mean that it is an orphan.
// That pid is unused, so a test that does anything with it moves to its client.
type firstProcess struct {
	// pid is in the agent's namespace.
	pid int
	// /proc still shows the supervisor, so a test must not see both.
	hasQueriedParent, hasReadStatus bool
}

var statusFilePattern = regexp.MustCompile(`^/proc/(self|thread-self|\d+)(?:/task/\d+)?/stat(?:us)?$`)

// readProcessIDs returns the pids of the process of thread tid, from the agent's namespace to the innermost. It returns {0} after the thread's end.
func readProcessIDs(tid int) (pids []int) {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(tid) + "/status")
	_, rest, _ := strings.Cut(string(status), "\nNStgid:\t")
	row, _, _ := strings.Cut(rest, "\n")
	for field := range strings.SplitSeq(row, "\t") {
		pid, _ := strconv.Atoi(field)
		pids = append(pids, pid)
	}
	return pids
}

// answerParentCall returns nil if the kernel must perform the getppid c.
func (s *Server) answerParentCall(c *call) (*reply, error) {
	pids := readProcessIDs(c.tid)
	if pids[0] != s.firstProcess.pid {
		return nil, nil
	}
	s.firstProcess.hasQueriedParent = true
	return &reply{result: int64(pids[len(pids)-1] - 1)}, s.checkParentConsistency()
}

// checkStatusFile follows the opening of name by thread tid of a test.
func (s *Server) checkStatusFile(tid int, name string) error {
	if !strings.HasPrefix(name, "/proc/") {
		return nil
	}
	match := statusFilePattern.FindStringSubmatch(path.Clean(name))
	if match == nil {
		return nil
	}
	pids := readProcessIDs(s.firstProcess.pid)
	if match[1] == strconv.Itoa(pids[len(pids)-1]) || strings.HasSuffix(match[1], "self") && readProcessIDs(tid)[0] == s.firstProcess.pid {
		s.firstProcess.hasReadStatus = true
	}
	return s.checkParentConsistency()
}

func (s *Server) checkParentConsistency() error {
	if s.firstProcess.hasQueriedParent && s.firstProcess.hasReadStatus {
		return s.reportNeed("it learns the pid of its parent both from getppid and from /proc")
	}
	return nil
}
