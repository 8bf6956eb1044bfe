package main

import (
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/guard"
	"allstop/test/simulation/kernel"
)

const (
	workloadPath = "workspace/workload.star"
	// stepCount is STEP_COUNT of the workload.
	stepCount           = 2
	commandTickInterval = 10 * time.Millisecond
	maxReplayDelay      = 400 * time.Millisecond
	// runKey is the key of a starlark.Thread's *threadRun.
	runKey = "simulator.run"
)

//go:embed workload.star
var workloadSource []byte

// buildsByNonce finds the build of a thread or command.
var buildsByNonce = map[string]*build{}

// installWorkload writes the program, and defines its builtins and its command.
func installWorkload() {
	requireSuccess(os.MkdirAll(filepath.Dir(workloadPath), 0o755))
	requireSuccess(os.WriteFile(workloadPath, workloadSource, 0o644))
	kernel.RunProgram = runCompiler
	getText := func(value starlark.Value) string { return string(value.(starlark.String)) }
	for name, call := range map[string]func(*starlark.Thread, starlark.Tuple) starlark.Value{
		"begin_run": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			thread.SetLocal(runKey, buildsByNonce[arguments[0].String()].beginRun(getText(arguments[1]), isReplaying(thread)))
			delayReplay(thread, 2)
			return starlark.None
		},
		"observe": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			thread.Local(runKey).(*threadRun).recordEvent(getText(arguments[0]), getText(arguments[1]), isReplaying(thread))
			delayReplay(thread, 32)
			return arguments[len(arguments)-1]
		},
		// compute_for_ms stands for a computation without a safe point.
		"compute_for_ms": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			duration := time.Duration(requireValue(starlark.AsInt32(arguments[0]))) * time.Millisecond
			extendTime(&thread.Local(runKey).(*threadRun).build.computationEndTime, time.Now().Add(duration))
			time.Sleep(duration)
			return starlark.None
		},
		"begin_wait": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			thread.Local(runKey).(*threadRun).beginWait(time.Duration(requireValue(starlark.AsInt32(arguments[0]))) * time.Millisecond)
			return arguments[0]
		},
		// end_wait takes the result of a sleep or a receive, which is false if the wait has expired.
		"end_wait": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			if !arguments[0].Truth() {
				thread.Local(runKey).(*threadRun).checkWaitDuration()
			}
			return arguments[0]
		},
		"is_first_call": func(thread *starlark.Thread, arguments starlark.Tuple) starlark.Value {
			callCounts := thread.Local(runKey).(*threadRun).build.callCounts
			callCounts[getText(arguments[0])]++
			return starlark.Bool(callCounts[getText(arguments[0])] == 1)
		},
	} {
		starlark.Universe[name] = starlark.NewBuiltin(name, func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			return call(thread, arguments), nil
		})
	}
}

// isReplaying reports whether the node counts the present statement of thread as part of a replay, which alone ignores that limit.
func isReplaying(thread *starlark.Thread) bool { return guard.GetMeter(thread).IgnoresThreadLimit() }

// delayReplay slows one in interval calls of a replaying thread, so that stops find it there although computation takes no virtual time.
func delayReplay(thread *starlark.Thread, interval int) {
	if isReplaying(thread) && rand.N(interval) == 0 {
		counts["replays delayed"]++
		time.Sleep(rand.N(maxReplayDelay))
	}
}

// runCompiler is the command "compile NONCE THREAD LABEL DURATION", and under the name "local" that of the client, which has no output.
func runCompiler(directory string, argv []string, waitForThaw func() bool) (exitCode int) {
	b, thread, label := buildsByNonce[argv[1]], argv[2], argv[3]
	for remaining := requireValue(time.ParseDuration(argv[4])); waitForThaw() && !kernel.GetProcess().IsKilled; remaining -= commandTickInterval {
		if argv[0] == "local" {
			if b.checkAgentMayRun(thread, "runs "+label); remaining <= 0 {
				return 0
			}
		} else if b.checkCommandMayRun(thread); remaining <= 0 {
			input, _ := os.ReadFile(filepath.Join(directory, "input")) // A job has none.
			requireSuccess(os.WriteFile(filepath.Join(directory, "output"), []byte(b.workload.compileText(string(input), label)), 0o644))
			requireSuccess(os.WriteFile(filepath.Join(directory, "stamp"), fmt.Append(nil, rand.Uint64()), 0o644))
			return 0
		}
		time.Sleep(min(remaining, commandTickInterval))
	}
	return 137
}

// workload holds the parameters of one build.
type workload struct {
	nonce, peerCount, chainCount, jobCount, taskCount, localCount, roundCount, roundMs int
}

// drawWorkload leaves out each kind of thread half of the time: a node with few threads hides fewer defects.
func drawWorkload() workload {
	w := workload{
		nonce:     rand.N(1 << 50),
		peerCount: rand.N(2) * (2 + rand.N(2)), jobCount: rand.N(3) / 2 * (3 + rand.N(6)), taskCount: rand.N(3) / 2,
		chainCount: rand.N(3), localCount: rand.N(2) * (1 + rand.N(3)), roundCount: 4 + rand.N(8), roundMs: 10 + rand.N(50),
	}
	if w.peerCount == 0 {
		w.chainCount = max(w.chainCount, 1)
	}
	return w
}

func (w workload) getParams() map[string]string {
	return map[string]string{
		"build": strconv.Itoa(w.nonce), "peer_count": strconv.Itoa(w.peerCount), "chain_count": strconv.Itoa(w.chainCount),
		"job_count": strconv.Itoa(w.jobCount), "task_count": strconv.Itoa(w.taskCount), "local_count": strconv.Itoa(w.localCount),
		"round_count": strconv.Itoa(w.roundCount), "round_ms": strconv.Itoa(w.roundMs),
	}
}

func (w workload) compileText(input, label string) string {
	return fmt.Sprintf("%s(%s,%d)", label, input, w.nonce)
}

// drawNumber is draw_number of the workload.
func (w workload) drawNumber(label string, limit uint32) uint32 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", w.nonce, label))
	return binary.BigEndian.Uint32(digest[:]) % limit
}

// digestHistory is digest_history of the workload.
func digestHistory(history []string) string {
	digest := sha256.Sum256([]byte(strings.Join(history, ",")))
	return fmt.Sprintf("%d:%x", len(history), digest[:4])
}

// cleanRun is the part of a build's outcome that no schedule may change.
type cleanRun struct {
	// reports and lineKeys are sorted. The key of a log line is its first word.
	reports, lineKeys []string
	// syncedContents maps the key of a line to the content of the artifact that was synced before it.
	syncedContents map[string]string
}

func (w workload) computeCleanRun() cleanRun {
	run := cleanRun{syncedContents: map[string]string{}}
	for round := range w.roundCount {
		for peer := range w.peerCount {
			if round%3 == 0 {
				run.lineKeys = append(run.lineKeys, fmt.Sprintf("peer-%d/%d", peer, round))
			}
		}
		for chain := range w.chainCount {
			name := fmt.Sprintf("chain-%d.%d", chain, round)
			if run.lineKeys = append(run.lineKeys, name); round == w.roundCount-1 {
				run.reports = append(run.reports, name)
			}
		}
	}
	for job := range w.jobCount {
		name := fmt.Sprint("job-", job)
		run.lineKeys = append(run.lineKeys, name+".stamp")
		if run.reports = append(run.reports, w.compileText("", name)); w.drawNumber(name+" prints", 2) == 0 {
			run.lineKeys = append(run.lineKeys, name)
		}
	}
	for local := range w.localCount {
		var answers []string
		for step := range stepCount {
			label := fmt.Sprintf("local-%d.%d", local, step)
			answers = append(answers, w.compileText("", label+" call"), w.compileText("", label))
		}
		run.reports = append(run.reports, strings.Join(answers, " "))
	}
	for task := range w.taskCount {
		content := fmt.Sprint("task-", task)
		for step := range stepCount {
			label := fmt.Sprintf("task-%d.%d", task, step)
			content = w.compileText(content, label)
			run.lineKeys, run.syncedContents[label] = append(run.lineKeys, label), content
			run.reports = append(run.reports, label, fmt.Sprintf("reader-%s %s", label, content))
		}
		run.reports = append(run.reports, content)
	}
	slices.Sort(run.reports)
	slices.Sort(run.lineKeys)
	return run
}
