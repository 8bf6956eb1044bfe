package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// ninjaScenario is a record without a violation, of one chain with a local and a remote step. The first stop lasts
// from second 1 to 5. The client is suspended from second 9 to 20, and the second stop is requested at second 10.
type ninjaScenario struct {
	snapshots   [3]dapclient.Snapshot
	inspections [2]record.Inspection
	outcome     record.NinjaOutcome
}

func createNinjaScenario() *ninjaScenario {
	const first, second = "ticker-0-0 1 user\n", "ticker-0-1 2 node\n"
	s := &ninjaScenario{outcome: record.NinjaOutcome{DryRun: "ninja: no work to do.", Files: map[string]string{
		"ticker-0-0": first, "ticker-0-1": first + second, "result-0": first + second,
		"ticker-0-0.ticks": fmt.Sprintln("start", getTime(0.5).UnixMicro(), getTime(12).UnixMicro()),
	}}}
	for index, state := range []string{"stopped", "unconfirmed", "unreachable"} {
		s.snapshots[index] = dapclient.Snapshot{Epoch: min(ids.Epoch(index)+1, 2), Revision: max(index, 1), Complete: index == 0, Threads: []dapclient.Thread{
			{ID: 2, Name: "ticker-0-0", Node: workload.ClientNode, State: state, Activity: "command"},
		}}
	}
	for index := range s.inspections {
		s.inspections[index] = record.Inspection{Epoch: 1, Revision: 1, Files: map[string]string{".ninja_log": "digest"}}
	}
	return s
}

func (s *ninjaScenario) checkRecord() *Report {
	suspension := createEntry(9, record.Entry{IsClientSuspension: true})
	suspension.End = getTime(20)
	return CheckRecord([]record.Entry{
		{Header: &record.Header{}},
		createEntry(0, record.Entry{Submission: &workload.Params{ChainCount: 1, StepCount: 2}}),
		createEntry(1, record.Entry{Request: &record.Request{Action: record.ActionPause}}),
		createEntry(2, record.Entry{Snapshot: &s.snapshots[0]}),
		createEntry(2.5, record.Entry{Inspection: &s.inspections[0]}),
		createEntry(3.5, record.Entry{Inspection: &s.inspections[1]}),
		createEntry(4, record.Entry{Snapshot: &s.snapshots[0]}),
		createEntry(5, record.Entry{Request: &record.Request{Action: record.ActionResume, Epoch: 1}}),
		createEntry(10, record.Entry{Request: &record.Request{Action: record.ActionPause, Epoch: 1}}),
		createEntry(11, record.Entry{Snapshot: &s.snapshots[1]}),
		createEntry(17, record.Entry{Snapshot: &s.snapshots[2]}),
		suspension,
		createEntry(30, record.Entry{Outcome: &record.Outcome{Build: dapclient.Build{State: "succeeded"}, Ninja: &s.outcome}}),
	})
}

func TestCorrectNinjaRecordHasNoViolation(t *testing.T) {
	report := createNinjaScenario().checkRecord()
	require.Empty(t, report.Violations)
	require.Equal(t, 1, report.Counts[CountRemoteSteps])
}

func TestEachNinjaRuleDetectsItsDefect(t *testing.T) {
	for rule, seedDefect := range map[Rule]func(*ninjaScenario){
		RuleLocalCommandFrozen:   func(s *ninjaScenario) { s.outcome.Files["ticker-0-0.ticks"] += fmt.Sprint(getTime(3).UnixMicro()) },
		RuleBuildDirectoryFrozen: func(s *ninjaScenario) { s.inspections[1].Files["ticker-0-1"] = "digest" },
		RuleSuspendedClient:      func(s *ninjaScenario) { s.snapshots[1].Threads[0].State = "stopped" },
		RuleListedInTime:         func(s *ninjaScenario) { s.snapshots[2] = s.snapshots[1] },
		RuleLocalEdgeRunsOnce:    func(s *ninjaScenario) { s.outcome.Files["ticker-0-0.ticks"] += "start\n" },
		RuleRightResult:          func(s *ninjaScenario) { s.outcome.Files["ticker-0-0"] = "ticker-0-0 3 user\n" },
		RuleNinjaHasNoWork:       func(s *ninjaScenario) { s.outcome.DryRun = "[1/1] step" },
	} {
		t.Run(string(rule), func(t *testing.T) {
			s := createNinjaScenario()
			seedDefect(s)
			violations := s.checkRecord().Violations
			require.Len(t, violations, 1)
			require.Equal(t, rule, violations[0].Rule)
		})
	}
}
