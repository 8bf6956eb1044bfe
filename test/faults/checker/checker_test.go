package checker

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// scenario is a small record without a violation. A build is paused at second 1.
// It is observed at seconds 2, 4 and 10, and node-2 goes down at second 3. Thread 1 has sent two messages to
// thread 2, which has received one.
type scenario struct {
	snapshots   [3]dapclient.Snapshot
	inspections [2]record.Inspection
	fault       record.Fault
	download    record.Download
	outcome     record.Outcome
	result      workload.Result
	console     string
	extra       []record.Entry
}

var params = workload.Params{Nonce: "n", PeerCount: 2, RoundCount: workload.RoundsPerSecond, TickerCount: 1, TaskCount: 1, StepCount: 1}

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func createEntry(seconds float64, entry record.Entry) record.Entry {
	entry.Start, entry.End, entry.Build = getTime(seconds), getTime(seconds+0.1), "b-1"
	return entry
}

func createScenario() *scenario {
	s := &scenario{
		fault:    record.Fault{Member: "node-2", IsNode: true, DownStart: getTime(3), DownEnd: getTime(30)},
		download: record.Download{Digest: "d", ContentDigest: "d"},
	}
	for index := range s.snapshots {
		s.snapshots[index] = dapclient.Snapshot{
			Epoch: 1, Revision: 1, Complete: true,
			Threads: []dapclient.Thread{
				{ID: 1, Name: "main", Node: "node-0", State: "stopped", Activity: "receive"},
				{ID: 2, Name: "peer-plain-0", Node: "node-1", State: "stopped", Activity: "receive", PendingCount: 1},
				{ID: 3, Name: "ticker-0", Node: "node-1", State: "stopped", Activity: "command"},
				{ID: 4, Name: "task-0", Node: "node-2", State: "stopped", Activity: "sleep"},
			},
			Messages: []dapclient.PendingMessage{{From: 1, To: 2, Sequence: 2, Location: "mailbox", Value: "(1, 2, 0)"}},
		}
	}
	s.snapshots[2].Revision, s.snapshots[2].Complete, s.snapshots[2].Threads[3].State = 2, false, "lost"
	for index := range s.inspections {
		s.inspections[index] = record.Inspection{
			Epoch: 1, Revision: 1, Log: map[int]record.LogSummary{},
			States: map[int]string{1: `{"attempted":{"2":2},"sent":{"2":2}}`, 2: `{"received":{"1":1}}`},
		}
	}
	step := params.ComputeSteps(0)[0]
	s.result = workload.Result{
		Peers:     []workload.PeerResult{{ID: 1, Sent: map[int]int{2: 2}}, {ID: 2, History: []string{"1 1 0 0", "1 2 0 0"}}},
		Outputs:   []struct{ Digest string }{{step.SyncedDigest}},
		Collected: []string{"task 0.0", "reader 0.0", "end"},
		Samples:   map[int][]string{6: {"10", "20"}},
	}
	s.inspections[0].States[6], s.console = `{"samples":["10"]}`, "[sampler-0] sample 6 1 20\n"
	s.outcome.State = "succeeded"
	s.outcome.Log = []record.LogLine{
		{Thread: 3, ThreadName: "ticker-0", Text: fmt.Sprint("ticks 0 ", getTime(0.5).UnixMicro(), getTime(21).UnixMicro())},
		{Thread: 4, ThreadName: "task-0", Text: "synced 0.0 " + step.SyncedDigest},
		{Thread: 5, ThreadName: "reader-0.0", Text: "read 0.0 " + step.SyncedDigest + " " + step.FlushedDigest},
	}
	s.outcome.Log = append(s.outcome.Log, s.outcome.Log[2])
	for _, text := range []string{"round 0 0 0", "round 20 0 0"} {
		s.outcome.Log = append(s.outcome.Log,
			record.LogLine{Thread: 1, ThreadName: "main", Text: text}, record.LogLine{Thread: 2, ThreadName: "peer-plain-0", Text: text})
	}
	return s
}

func (s *scenario) listViolatedRules(t *testing.T) []Rule {
	var err error
	s.outcome.Result, err = json.Marshal(s.result)
	require.NoError(t, err)
	entries := append([]record.Entry{
		{Header: &record.Header{}},
		createEntry(0, record.Entry{Submission: &params}),
		createEntry(1, record.Entry{Request: &record.Request{Action: record.ActionPause}}),
		createEntry(2, record.Entry{Snapshot: &s.snapshots[0]}),
		createEntry(2.2, record.Entry{Inspection: &s.inspections[0]}),
		createEntry(3, record.Entry{Fault: &s.fault}),
		createEntry(3.5, record.Entry{Inspection: &s.inspections[1]}),
		createEntry(4, record.Entry{Snapshot: &s.snapshots[1]}),
		createEntry(10, record.Entry{Snapshot: &s.snapshots[2]}),
		createEntry(11, record.Entry{Download: &s.download}),
		createEntry(39, record.Entry{Console: s.console}),
		createEntry(40, record.Entry{Outcome: &s.outcome}),
	}, s.extra...)
	var rules []Rule
	for _, violation := range CheckRecord(entries).Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func TestCorrectRecordHasNoViolation(t *testing.T) {
	require.Empty(t, createScenario().listViolatedRules(t))
}

func TestLastingNetworkFaultNeedsBothRunningAndNewBuildToEnd(t *testing.T) {
	for _, test := range []struct {
		laterEndSeconds, faultEndSeconds float64
		expectedCount                    int
	}{{20, 50, 0}, {60, 50, 1}, {20, 30, 1}, {35, 30, 2}} {
		s := createScenario()
		s.fault.Network = &record.NetworkFault{Start: getTime(3), End: getTime(test.faultEndSeconds), IsLasting: true}
		s.extra = []record.Entry{createEntry(5, record.Entry{Submission: &params}), createEntry(test.laterEndSeconds, record.Entry{Outcome: &s.outcome})}
		s.extra[0].Build, s.extra[1].Build = "b-2", "b-2"
		require.ElementsMatch(t, slices.Repeat([]Rule{RuleEndsBesideFault}, test.expectedCount), s.listViolatedRules(t), "%+v", test)
	}
}

func TestPauseBesideAControllerFaultGetsOnlyTheTimeOfTheFailover(t *testing.T) {
	for endSeconds, expectedCount := range map[float64]int{55.9: 0, 56.1: 1} {
		s := createScenario()
		s.extra = []record.Entry{
			createEntry(49, record.Entry{Fault: &record.Fault{Member: "ctl-0", DownStart: getTime(49), DownEnd: getTime(60), Failover: 2 * time.Second}}),
			createEntry(50, record.Entry{Request: &record.Request{Action: record.ActionPause, Epoch: 1}}),
		}
		s.extra[0].End, s.extra[1].End = getTime(60), getTime(endSeconds)
		require.Len(t, s.listViolatedRules(t), expectedCount, "the pause ends at %v s", endSeconds)
	}
}

func TestConsecutiveControllerFaultsDoNotExtendAPauseWithoutLimit(t *testing.T) {
	for endSeconds, expectedCount := range map[float64]int{64.9: 0, 65.1: 1} {
		s := createScenario()
		s.extra = []record.Entry{createEntry(50, record.Entry{Request: &record.Request{Action: record.ActionPause, Epoch: 1}})}
		s.extra[0].End = getTime(endSeconds)
		for _, start := range []float64{51, 56, 61} {
			fault := createEntry(start, record.Entry{Fault: &record.Fault{Member: "ctl-0", DownStart: getTime(start), DownEnd: getTime(start + 4), Failover: 2 * time.Second}})
			fault.End = getTime(start + 4)
			s.extra = append(s.extra, fault)
		}
		require.Len(t, s.listViolatedRules(t), expectedCount, "the pause ends at %v s", endSeconds)
	}
}

func TestLogIsFrozenAcrossRevisionsAndFailovers(t *testing.T) {
	for _, later := range []record.Inspection{{Epoch: 1, Revision: 3}, {Epoch: 1001, Revision: 1}} {
		s := createScenario()
		shown := s.snapshots[2]
		shown.Epoch, shown.Revision = later.Epoch, later.Revision
		later.Log = map[int]record.LogSummary{4: record.LogSummary{}.AppendText("late")}
		s.extra = []record.Entry{
			createEntry(12, record.Entry{Inspection: &record.Inspection{Epoch: 1, Revision: 2, Log: map[int]record.LogSummary{}}}),
			createEntry(13, record.Entry{Snapshot: &shown}),
			createEntry(14, record.Entry{Inspection: &later}),
		}
		require.Contains(t, s.listViolatedRules(t), RuleLogFrozen)
	}
}

func TestEachRuleDetectsItsDefect(t *testing.T) {
	stopped := createEntry(1.5, record.Entry{Stopped: &dapclient.Stopped{Epoch: 9}})
	notStopped := createEntry(12, record.Entry{Request: &record.Request{Action: record.ActionInspect, Epoch: 1, Error: "the build is not stopped"}})
	slowPause := createEntry(50, record.Entry{Request: &record.Request{Action: record.ActionPause, Epoch: 1}})
	slowPause.End = getTime(56)
	for rule, seedDefect := range map[Rule]func(*scenario){
		RuleIdenticalSnapshots: func(s *scenario) { s.snapshots[1].Messages[0].Location = "in_flight" },
		RuleRevisions:          func(s *scenario) { s.snapshots[1].Revision = 2 },
		RuleStaysStopped:       func(s *scenario) { s.extra = []record.Entry{notStopped} },
		RuleThreadFrozen:       func(s *scenario) { s.inspections[1].States[2] = `{"round":1,"received":{"1":1}}` },
		RuleCommandFrozen:      func(s *scenario) { s.outcome.Log[0].Text += fmt.Sprint(" ", getTime(5).UnixMicro()) },
		RuleLogFrozen:          func(s *scenario) { s.inspections[1].Log[1] = record.LogSummary{}.AppendText("round 0 0 0") },
		RuleNothingPublished:   func(s *scenario) { s.inspections[0].Published = map[int]bool{4: true} },
		RuleOneStoppedEvent:    func(s *scenario) { s.extra = []record.Entry{stopped, stopped} },
		RuleConsistentCut:      func(s *scenario) { s.inspections[0].States[2] = `{"received":{"1":3}}` },
		RulePendingMessages:    func(s *scenario) { s.inspections[0].States[2] = `{"received":{"1":0}}` },
		RuleMessageList:        func(s *scenario) { s.snapshots[2].Threads[1].PendingCount = 0 },
		RuleExactlyOnce:        func(s *scenario) { s.result.Peers[1].History = append(s.result.Peers[1].History, "1 2 0 0") },
		RuleNeverFalselyShown:  func(s *scenario) { s.fault.DownStart = getTime(0.5) },
		RuleListedInTime:       func(s *scenario) { s.snapshots[2].Threads[3].State = "unconfirmed" },
		RuleStopCompletes:      func(s *scenario) { s.extra = []record.Entry{slowPause} },
		RuleThreadList:         func(s *scenario) { s.snapshots[2].Complete = true },
		RuleSyncedReadable:     func(s *scenario) { s.download.ContentDigest = "other" },
		RuleNeverCorrupt:       func(s *scenario) { s.outcome.Log[2].Text += "0" },
		RuleRegenerated:        func(s *scenario) { s.outcome.Log[2].Text = "read 0.0 " + s.result.Outputs[0].Digest + " lost" },
		RuleRightResult:        func(s *scenario) { s.result.Outputs[0].Digest = "other" },
		RuleNoRepeatedEffect:   func(s *scenario) { s.outcome.Log = append(s.outcome.Log, s.outcome.Log[1]) },
		RuleStableHistory:      func(s *scenario) { s.result.Peers[1].History[1] = "1 2 0 other" },
		RuleLateLinesHeld:      func(s *scenario) { s.extra = []record.Entry{{LogProbe: &record.LogProbe{LineCountAfter: 1}}} },
		RuleSyncReplicates:     func(s *scenario) { s.extra = []record.Entry{{SyncProbe: &record.SyncProbe{CopyCount: 1}}} },
		RuleRevisedInTime:      func(s *scenario) { s.extra = []record.Entry{{SilenceProbe: &dapclient.Thread{State: "stopped"}}} },
		RuleCutListed: func(s *scenario) {
			s.extra = []record.Entry{createEntry(5, record.Entry{Request: &record.Request{Error: "the pending messages contradict the snapshot"}})}
		},
		RuleDelivered: func(s *scenario) {
			s.snapshots[1].Messages[0].Location = "in_flight"
			later := s.snapshots[1]
			later.Epoch = 2
			s.extra = []record.Entry{
				createEntry(12, record.Entry{Request: &record.Request{Action: record.ActionResume, Epoch: 1}}),
				createEntry(20, record.Entry{Snapshot: &later}),
				createEntry(21, record.Entry{Timeout: "the build ends"}),
			}
		},
		RuleShownVariablesSurvive: func(s *scenario) { s.result.Samples[6][0] = "11" },
		RuleShownLinesSurvive:     func(s *scenario) { s.result.Samples[6][1] = "21" },
		RuleEndsBesideFault: func(s *scenario) {
			s.fault.Network = &record.NetworkFault{Start: getTime(3), End: getTime(30), IsLasting: true}
		},
		RuleNoHang: func(s *scenario) { s.extra = []record.Entry{{Timeout: "the build ends"}} },
	} {
		t.Run(string(rule), func(t *testing.T) {
			s := createScenario()
			seedDefect(s)
			require.Contains(t, s.listViolatedRules(t), rule)
		})
	}
}
