package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// queryTimeout bounds queries that a silent node would block.
const queryTimeout = time.Second

// readSnapshot records the answer of allstop inspect.
func (s *session) readSnapshot(ctx context.Context) error {
	start := time.Now()
	var snapshot dapclient.Snapshot
	if err := s.client.queryJSON(ctx, &snapshot, "inspect", s.build); err != nil {
		request := record.Request{Action: record.ActionInspect, Epoch: s.snapshot.Epoch, Error: err.Error()}
		s.recorder.AppendEntry(record.Entry{Start: start, Build: s.build, Request: &request})
		return err
	}
	s.snapshot = snapshot
	s.recorder.AppendEntry(record.Entry{Start: start, Build: s.build, Snapshot: &snapshot})
	return nil
}

// inspectBuild reads variables, commands, artifacts and the log between two snapshots, and records them if
// the revision stayed the same. It reports whether the build is still stopped.
func (s *session) inspectBuild(ctx context.Context) bool {
	if s.readSnapshot(ctx) != nil {
		return false
	}
	start := time.Now()
	inspection := record.Inspection{Epoch: s.snapshot.Epoch, Revision: s.snapshot.Revision}
	if s.adapter != nil {
		s.queryAdapter(ctx, &inspection)
		s.probeArtifact(ctx, &inspection)
	}
	if lines, err := s.client.readLog(ctx, s.build); err == nil {
		s.auditor.addLog(lines)
		inspection.Log = map[int]record.LogSummary{}
		for _, line := range lines {
			inspection.Log[line.Thread] = inspection.Log[line.Thread].AppendText(line.Text)
		}
	}
	if s.params.IsNinja() {
		inspection.Files = s.getNinjaProject(s.params).computeFileDigests()
	}
	end := time.Now()
	if s.readSnapshot(ctx) != nil {
		return false
	}
	if s.snapshot.Epoch == inspection.Epoch && s.snapshot.Revision == inspection.Revision {
		s.recorder.AppendEntry(record.Entry{Start: start, End: end, Build: s.build, Inspection: &inspection})
	}
	return true
}

// queryAdapter fills in what a debugger sees, if the adapter has reached the revision of inspection.
func (s *session) queryAdapter(ctx context.Context, inspection *record.Inspection) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	start := time.Now()
	snapshot, err := s.adapter.GetSnapshot(ctx)
	if err != nil || snapshot.Epoch != inspection.Epoch || snapshot.Revision != inspection.Revision {
		return
	}
	s.recorder.AppendEntry(record.Entry{Start: start, Build: s.build, Snapshot: &snapshot, IsCached: true})
	inspection.States, inspection.Commands, inspection.Names = map[int]string{}, map[int]string{}, map[int]string{}
	var threads dap.ThreadsResponseBody
	if s.adapter.CallAdapter(ctx, "threads", nil, &threads) == nil {
		for _, thread := range threads.Threads {
			inspection.Names[thread.Id] = thread.Name
		}
	}
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, thread := range snapshot.Threads {
		if thread.State != "stopped" || len(thread.Frames) == 0 {
			continue
		}
		group.Go(func() {
			state, command := s.queryThread(ctx, thread)
			mu.Lock()
			defer mu.Unlock()
			if state != "" {
				inspection.States[thread.ID] = state
			}
			if command != "" {
				inspection.Commands[thread.ID] = command
			}
		})
	}
	group.Wait()
}

// queryThread returns the thread's variable `state` and its Command scope, or "" for what is unavailable.
func (s *session) queryThread(ctx context.Context, thread dapclient.Thread) (state, command string) {
	frames, err := s.adapter.GetStack(ctx, thread.ID)
	if err != nil || len(frames) == 0 {
		return "", ""
	}
	frame := frames[len(frames)-1].Id
	if text, err := s.adapter.EvaluateExpression(ctx, frame, "json.encode(state)"); err == nil {
		state, _ = strconv.Unquote(text)
	}
	if thread.Activity == "command" {
		variables, _ := s.adapter.GetScope(ctx, frame, "Command")
		for _, variable := range variables {
			command += fmt.Sprintf("%s=%s\n", variable.Name, variable.Value)
		}
	}
	return state, command
}

// probeArtifact tries to download an artifact that a stopped task has not produced yet.
func (s *session) probeArtifact(ctx context.Context, inspection *record.Inspection) {
	if !s.snapshot.Complete || len(s.snapshot.Threads) == 0 {
		return
	}
	thread := drawElement(s.random, s.snapshot.Threads)
	index, isTask := workload.GetTaskIndex(thread.Name)
	var state workload.State
	if !isTask || json.Unmarshal([]byte(inspection.States[thread.ID]), &state) != nil {
		return
	}
	if step := state.Round + workload.UnreachedStepOffset; step < s.params.StepCount {
		_, err := s.auditor.fetchDigest(ctx, queryTimeout, s.params.ComputeSteps(index)[step].SyncedDigest)
		inspection.Published = map[int]bool{thread.ID: err == nil}
	}
}
