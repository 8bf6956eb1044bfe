package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// lane runs one build after another. A debugged lane stops, steps and restarts its builds all the time,
// and fires the faults. Any other lane has no debugger, and pauses a build only to see that it has recovered.
type lane struct {
	*trial
	isDebugged bool
	random     *rand.Rand
	// armed is the fault that waits for its phase.
	armed atomic.Pointer[trigger]
	// hasSuspendedLocalEdge is set once a stop has shown a thread on a suspended client.
	hasSuspendedLocalEdge, suspendsInEachCycle bool
	// hasRestartedFailure is set once a thread has been restarted at its failure.
	hasRestartedFailure, awaitsFailureInEachCycle bool

	mu    sync.Mutex
	build string
	// All threads were in order at some time after confirmedTime. A goroutine waits until that passes requiredTime.
	confirmedTime, requiredTime time.Time
	// lastOutcome is the entry of the latest build that has ended.
	lastOutcome record.Entry
}

func (l *lane) getBuild() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.build
}

func (l *lane) getLastOutcomeTimes() (submissionTime, endTime time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastOutcome.Start, l.lastOutcome.End
}

func (l *lane) confirmRecovery(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confirmedTime = since
}

func (l *lane) requireRecovery(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requiredTime = since
}

func (l *lane) isRecovered() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.confirmedTime.Before(l.requiredTime)
}

// runBuilds runs builds until finish is closed. If the random suspensions of a lane of Ninja builds have all missed the
// local edges, it then runs one more, whose client it suspends in each cycle. Likewise, if the random stops have all missed
// the failures that they were to find, it runs up to three more builds, in which each cycle waits for a failure.
func (l *lane) runBuilds(ctx context.Context, finish <-chan struct{}) error {
	for {
		if err := l.runBuild(ctx); err != nil {
			return err
		}
		select {
		case <-finish:
			if l.suspendsInEachCycle = l.isDebugged && l.options.runsNinja && !l.hasSuspendedLocalEdge; l.suspendsInEachCycle {
				return l.runBuild(ctx)
			}
			l.awaitsFailureInEachCycle = l.isDebugged && l.options.stopsOnFailure
			for count := 0; count < 3 && l.awaitsFailureInEachCycle && !l.hasRestartedFailure; count++ {
				if err := l.runBuild(ctx); err != nil {
					return err
				}
			}
			return nil
		default:
		}
	}
}

func (l *lane) runBuild(ctx context.Context) error {
	seconds := 6 + l.random.IntN(6)
	params := workload.Params{
		Nonce:     fmt.Sprintf("%x-%x", time.Now().UnixNano(), l.random.Uint32()),
		PeerCount: l.options.peerCount, RoundCount: seconds * workload.RoundsPerSecond,
		TaskCount: l.options.peerCount / 2, StepCount: seconds * 3 / 2, TickerCount: l.options.peerCount / 2,
		MessagesPerRound: drawElement(l.random, []int{2, 4, 8, 20}),
	}
	if l.cluster != nil {
		params.TickFile = filepath.Join(l.directory, "ticks-"+params.Nonce)
		defer os.Remove(params.TickFile)
		questionDirectory := getQuestionDirectory(params.TickFile)
		if err := os.Mkdir(questionDirectory, 0o755); err != nil {
			return err
		}
		defer os.RemoveAll(questionDirectory)
		answering, stopAnswering := context.WithCancel(ctx)
		defer stopAnswering()
		go answerNodeQuestions(answering, questionDirectory)
	}
	if l.network != nil {
		params.SamplerCount = l.options.nodeCount
	}
	programPath, breakpointLine := l.programPath, dapclient.FindLine(workload.Source, "# breakpoint")
	if l.isDebugged && l.options.runsNinja {
		params = workload.Params{Nonce: params.Nonce, ChainCount: l.options.peerCount, StepCount: seconds * 2}
		programPath, breakpointLine = l.getNinjaProject(params).getManifestPath(), workload.StepRuleLine
	}
	var start time.Time
	var submitted dapclient.Build
	var err error
	if !waitUntil(ctx, hangTimeout, func() bool {
		start = time.Now()
		submitted, err = l.submitBuild(ctx, params)
		return err == nil
	}) {
		return l.recordTimeout(ctx, "", fmt.Sprintf("a build is accepted (%v)", err))
	}
	build := submitted.Build
	l.recorder.AppendEntry(record.Entry{Start: start, Build: build, Submission: &params})
	l.mu.Lock()
	l.build, l.confirmedTime = build, start
	l.mu.Unlock()

	running, cancel := context.WithTimeout(ctx, l.options.buildTimeout)
	defer cancel()
	var group sync.WaitGroup
	session := &session{lane: l, build: build, params: params, programPath: programPath, breakpointLine: breakpointLine}
	group.Go(func() { session.driveBuild(running) })
	var outcome record.Outcome
	isEnded := waitUntil(running, l.options.buildTimeout, func() bool {
		output, _ := l.client.runCommand(running, l.options.buildTimeout, "wait", build, "--json")
		return json.Unmarshal(output, &outcome.Build) == nil && hasEnded(outcome.State)
	})
	cancel()
	group.Wait()
	if !isEnded {
		_, _ = l.client.runCommand(context.WithoutCancel(ctx), 5*time.Second, "kill", build)
		return l.recordTimeout(ctx, build, "the build ends")
	}
	if !waitUntil(ctx, hangTimeout, func() bool {
		outcome.Log, err = l.client.readLog(ctx, build)
		return err == nil
	}) {
		return l.recordTimeout(ctx, build, fmt.Sprintf("the log is readable (%v)", err))
	}
	l.auditor.addLog(outcome.Log)
	if params.IsNinja() {
		outcome.Ninja = l.getNinjaProject(params).readOutcome(ctx)
	} else if l.cluster != nil {
		outcome.Ticks = readTicks(params.TickFile)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastOutcome = record.Entry{Start: start, End: time.Now(), Build: build, Outcome: &outcome}
	l.recorder.AppendEntry(l.lastOutcome)
	return nil
}

func (l *lane) submitBuild(ctx context.Context, params workload.Params) (submitted dapclient.Build, err error) {
	arguments := append([]string{"run", l.programPath, "--detach"}, params.FormatArguments()...)
	if params.IsNinja() {
		project := l.getNinjaProject(params)
		if err := project.writeFiles(params); err != nil {
			return submitted, err
		}
		arguments = project.formatArguments()
	}
	if err = l.client.queryJSON(ctx, &submitted, arguments...); err == nil && submitted.Build == "" {
		err = errors.New("the client did not reach the pool, and built locally")
	}
	return submitted, err
}

// readTicks parses lines of the form "THREAD TIME NODE START_TIME". Each execution has its own START_TIME.
func readTicks(path string) []record.Ticks {
	content, _ := os.ReadFile(path) // It is absent if no command has run.
	var executions []record.Ticks
	indexes := map[string]int{}
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		if len(fields) < 4 {
			continue
		}
		thread, _ := strconv.Atoi(fields[0])
		tick, _ := strconv.ParseInt(fields[1], 10, 64)
		key := fields[0] + " " + fields[3]
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(executions)
			executions = append(executions, record.Ticks{Thread: thread, Node: fields[2]})
		}
		execution := &executions[indexes[key]]
		execution.Times = append(execution.Times, tick)
	}
	return executions
}
