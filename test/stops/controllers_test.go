package stops_test

import (
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// rotatingHitProgram makes the next worker hit in each round, once all have taken part in that round.
// So it hangs if any node loses a resume or a stop request.
const rotatingHitProgram = `
def work(parent):
    while True:
        must_hit = receive_message()
        if must_hit == None:
            return
        if must_hit:
            sleep_ms(30)
            breakpoint()
        send_message(parent, None)
def main():
    workers = [spawn_thread(work, get_current_thread()) for _ in range(18)]
    for round in range(get_param("rounds", 0)):
        for worker in workers:
            send_message(worker, False)
        for worker in workers:
            receive_message()
        send_message(workers[round % len(workers)], True)
        receive_message()
    for worker in workers:
        send_message(worker, None)
    return len([join_thread(worker) for worker in workers])
`

// rotatingBuild is a build of rotatingHitProgram.
type rotatingBuild struct {
	e2e.Session
	t                *testing.T
	cluster          *harness.Cluster
	nodeCount        int
	coordinator      string
	otherControllers []string
	// stopped is the open stop, and remainingCount the number of stops after it.
	stopped        dapclient.Stopped
	remainingCount int
}

// startRotatingBuild returns at the first stop.
func startRotatingBuild(t *testing.T, controllerCount, nodeCount int) *rotatingBuild {
	t.Helper()
	const roundCount = 40
	cluster := harness.StartCluster(t, nodeCount, "--controllers", strconv.Itoa(controllerCount))
	b := &rotatingBuild{t: t, cluster: cluster, nodeCount: nodeCount, remainingCount: roundCount - 1}
	b.Session = e2e.LaunchProgram(t, cluster, rotatingHitProgram, map[string]string{"rounds": strconv.Itoa(roundCount)})
	b.stopped = b.RequireStop()
	b.coordinator = harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t)).Builds[0].Coordinator
	for _, member := range cluster.ListMembers() {
		if member.Role == "controller" && member.Name != b.coordinator {
			b.otherControllers = append(b.otherControllers, member.Name)
		}
	}
	return b
}

func (b *rotatingBuild) advanceToNextStop() {
	b.t.Helper()
	require.Positive(b.t, b.remainingCount, "the program has no further stop")
	b.ResumeBuild(b.stopped.ThreadId)
	b.requireNextStop()
}

func (b *rotatingBuild) requireNextStop() {
	b.t.Helper()
	b.stopped = b.RequireStop()
	b.remainingCount--
	require.Equal(b.t, 1, b.stopped.HitCount)
	nodes := map[string]bool{}
	for _, thread := range b.RequireCompleteSnapshot(b.cluster).Threads {
		nodes[thread.Node] = true
	}
	require.Len(b.t, nodes, b.nodeCount)
}

// requireSuccess checks that every remaining hit is shown exactly once.
func (b *rotatingBuild) requireSuccess() {
	b.t.Helper()
	for b.remainingCount > 0 {
		b.advanceToNextStop()
	}
	b.ResumeBuild(b.stopped.ThreadId)
	e2e.RequireResult(b.t, "18", b.RequireEnd())
}

func TestEveryHitIsShownOnce(t *testing.T) {
	startRotatingBuild(t, 3, 9).requireSuccess()
}

func TestHitsSurviveAnotherControllerThatFailsBeforeAResume(t *testing.T) {
	harness.SkipUnlessLong(t)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			b := startRotatingBuild(t, 3, 9)
			b.cluster.SendSignal(b.otherControllers[0], signal)
			for range 20 {
				b.advanceToNextStop()
			}
			if signal == syscall.SIGSTOP {
				b.cluster.SendSignal(b.otherControllers[0], syscall.SIGCONT)
			} else {
				b.cluster.StartMembers()
			}
			b.requireSuccess()
		})
	}
}

// Two of five controllers fail while the hitting worker sleeps, with messages in their routers.
func TestHitsSurviveTwoOtherControllersThatFailBeforeAStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for pair := range 2 {
			t.Run(signal.String()+"/pair "+strconv.Itoa(pair), func(t *testing.T) {
				b := startRotatingBuild(t, 5, 4)
				var otherControllers []*os.Process
				for _, name := range b.otherControllers[2*pair : 2*pair+2] {
					controller, err := os.FindProcess(b.cluster.GetMember(name).PID)
					require.NoError(t, err)
					otherControllers = append(otherControllers, controller)
				}
				b.ResumeBuild(b.stopped.ThreadId)
				time.Sleep(15 * time.Millisecond)
				for _, controller := range otherControllers {
					require.NoError(t, controller.Signal(signal))
				}
				b.requireNextStop()
				b.requireSuccess()
			})
		}
	}
}

func TestHitsSurviveTheCoordinator(t *testing.T) {
	b := startRotatingBuild(t, 3, 9)
	build := b.RequireCompleteSnapshot(b.cluster).Build
	b.cluster.KillMember(b.coordinator)
	require.True(t, b.cluster.InspectBuild(build).Complete)
	b.requireSuccess()
}
