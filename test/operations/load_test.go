//go:build linux

package operations_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// loadProgram has workers that run commands, sync artifacts and send them to main until the release.
// main checks the order and the content of every message, and prints a line for each round.
const loadProgram = `
def work(parent, index):
    round = 0
    while receive_message():
        content = "%d-%d" % (index, round)
        output = run_command(["sh", "-c", "printf $0 > out", content], outputs = ["out"]).outputs["out"]
        send_message(parent, (index, round, sync_artifact(output)))
        round += 1
    return round

def main():
    workers = [spawn_thread(work, get_current_thread(), index, labels = labels) for index, labels in enumerate(PLACEMENTS)]
    round, first_artifacts = 0, {}
    while not is_released():
        for worker in workers:
            send_message(worker, True)
        for _ in workers:
            index, received_round, artifact = receive_message()
            first_artifacts.setdefault(index, artifact)
            if received_round != round or read_artifact(artifact) != "%d-%d" % (index, round):
                fail("round", round, "received", index, received_round, read_artifact(artifact))
        print("round", round)
        round += 1
        sleep_ms(20)
    for worker in workers:
        send_message(worker, False)
    return (all([join_thread(worker) == round for worker in workers]) and
            all([read_artifact(artifact) == "%d-0" % index for index, artifact in first_artifacts.items()]))
`

// load is a build that keeps a pool busy.
type load struct {
	pool  *pool
	build string
}

// startLoad spreads two workers for each node over the pool.
func (p *pool) startLoad() load {
	l := load{p, p.submitProgram(fmt.Sprintf("PLACEMENTS = [{}] * %d\n", 2*len(p.nodes)) + loadProgram)}
	l.waitForProgress()
	return l
}

func (l load) countRounds() int { return strings.Count(l.pool.runClient("logs", l.build), "\n") }

// waitForProgress returns once a whole round has begun and ended.
func (l load) waitForProgress() {
	l.pool.waitForLog(l.build, fmt.Sprintf("round %d\n", l.countRounds()+2))
}

// finishLoad checks the result, and that the log has each round once.
func (l load) finishLoad() {
	l.waitForProgress()
	l.pool.releaseThreads()
	l.pool.requireResult(l.build, "true")
	round := 0
	for line := range strings.Lines(l.pool.runClient("logs", l.build, "--json")) {
		require.Equal(l.pool.t, fmt.Sprint("round ", round), harness.DecodeJSON[struct{ Text string }](l.pool.t, line).Text)
		round++
	}
}
