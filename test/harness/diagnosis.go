package harness

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"
)

// DiagnosisTimeout bounds each wait for a daemon after its test has failed.
const DiagnosisTimeout = 5 * time.Second

var signalStateLines = regexp.MustCompile(`(?m)^(State|SigPnd|ShdPnd):.*`)

// DiagnoseDaemon ends a daemon that has not answered a failed test, and logs why: its state, its exit status and the stacks that
// SIGQUIT appends to logPath.
func DiagnoseDaemon(t testing.TB, command *exec.Cmd, logPath string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid)) // The process exists until Wait.
	logBefore, _ := os.ReadFile(logPath)
	_ = command.Process.Signal(syscall.SIGQUIT)
	defer time.AfterFunc(DiagnosisTimeout, func() { _ = command.Process.Kill() }).Stop()
	exit := command.Wait()
	logAfter, _ := os.ReadFile(logPath)
	t.Logf("the daemon of %s does not answer: %q, %v\n%.60000s", logPath, signalStateLines.FindAll(status, -1), exit, logAfter[len(logBefore):])
}
