package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// Rule is one check. Its text starts with the promise that it belongs to.
type Rule string

// The rules. P1 to P5 are the promises in the package comment.
const (
	RuleIdenticalSnapshots    Rule = "P1 snapshots of one revision are identical"
	RuleRevisions             Rule = "P1 epochs and revisions rise only for a documented reason"
	RuleStaysStopped          Rule = "P1 a build stays stopped until a resume"
	RuleThreadFrozen          Rule = "P1 a stopped thread's stack and variables do not change"
	RuleCommandFrozen         Rule = "P1 a stopped thread's command does not run"
	RuleLocalCommandFrozen    Rule = "P1 a stopped thread's command does not run on the client"
	RuleBuildDirectoryFrozen  Rule = "P1 the build directory does not change during a complete stop"
	RuleLogFrozen             Rule = "P1 the log does not change during a stop"
	RuleLateLinesHeld         Rule = "P1 the lines of a node that returns during a stop are held"
	RuleNothingPublished      Rule = "P1 a stopped thread publishes no artifact"
	RuleOneStoppedEvent       Rule = "P1 a debugger gets one stopped event for each epoch"
	RuleConsistentCut         Rule = "P2 nothing is received that was not sent before the cut"
	RulePendingMessages       Rule = "P2 each sent message is either received or pending"
	RuleMessageList           Rule = "P2 a snapshot's messages are well formed"
	RuleCutListed             Rule = "P2 no request fails because messages contradict the snapshot"
	RuleExactlyOnce           Rule = "P2 messages arrive exactly once and in order"
	RuleDelivered             Rule = "P2 a held message is delivered after the resume"
	RuleNeverFalselyShown     Rule = "P3 a silent node's threads are not shown as stopped"
	RuleSuspendedClient       Rule = "P3 a suspended client's threads are not shown as stopped"
	RuleListedInTime          Rule = "P3 a silent node's threads are unreachable or lost within 5 s"
	RuleRevisedInTime         Rule = "P3 a node that falls silent during a stop is listed within 5 s"
	RuleStopCompletes         Rule = "P3 a stop completes for the other threads within 5 s"
	RuleThreadList            Rule = "P3 a snapshot lists each live thread once, with its state"
	RuleHandoverLosesNothing  Rule = "P3 no thread is unreachable or lost while a node leaves"
	RuleHandoverMovesOnly     Rule = "P1 a handover changes only the nodes of threads"
	RuleSyncedReadable        Rule = "P4 a synced artifact stays readable with its digest"
	RuleSyncReplicates        Rule = "P4 a sync returns only once two nodes have a copy"
	RuleNeverCorrupt          Rule = "P4 a thread never reads corrupt content"
	RuleRegenerated           Rule = "P4 a deterministic command's lost output is regenerated"
	RuleRightResult           Rule = "P5 a build ends with the result of a clean run"
	RuleNoRepeatedEffect      Rule = "P5 restarts repeat and omit no message, spawn or log line"
	RuleLocalEdgeRunsOnce     Rule = "P5 a local edge runs once"
	RuleNinjaHasNoWork        Rule = "P5 Ninja has no work after a build"
	RuleStableHistory         Rule = "P5 a recovered thread agrees with what it had sent and printed"
	RuleShownVariablesSurvive Rule = "P5 variables that a debugger has shown survive one failure"
	RuleShownLinesSurvive     Rule = "P5 log lines that a debugger has shown survive one failure"
	RuleEndsBesideFault       Rule = "P5 every build ends while a network fault lasts"
	RuleNoHang                Rule = "P5 a fault costs only a bounded time"
)

// Violation is a failed check.
type Violation struct {
	Rule   Rule
	Build  string
	Time   time.Time
	Detail string
	// LastFault describes the latest fault before Time, if any.
	LastFault string
}

// Report is the result of checking one or more records.
type Report struct {
	Violations  []Violation
	CheckCounts map[Rule]int
	// Counts and Durations are measurements, which fail nothing.
	Counts    map[string]int
	Durations map[string][]time.Duration
}

// NewReport returns an empty report.
func NewReport() *Report {
	return &Report{CheckCounts: map[Rule]int{}, Counts: map[string]int{}, Durations: map[string][]time.Duration{}}
}

// MergeReport adds other to r.
func (r *Report) MergeReport(other *Report) {
	r.Violations = append(r.Violations, other.Violations...)
	for rule, count := range other.CheckCounts {
		r.CheckCounts[rule] += count
	}
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
	for name, durations := range other.Durations {
		r.Durations[name] = append(r.Durations[name], durations...)
	}
}

// PrintViolations prints the first few violations of each rule.
func (r *Report) PrintViolations(output io.Writer) {
	const maxCountPerRule = 4
	counts := map[Rule]int{}
	for _, v := range r.Violations {
		if counts[v.Rule]++; counts[v.Rule] <= maxCountPerRule {
			fmt.Fprintf(output, "VIOLATION %s: %s at %s: %.900s (last fault: %s)\n", v.Rule, v.Build, formatTime(v.Time), v.Detail, v.LastFault)
		}
	}
}

// PrintSummary prints the counts, the durations and the checks.
func (r *Report) PrintSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nEVENT\tCOUNT")
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.Counts[name])
	}
	fmt.Fprintln(table, "\nDURATION\tCOUNT\tMEDIAN\tP90\tMAXIMUM")
	for _, name := range slices.Sorted(maps.Keys(r.Durations)) {
		values := slices.Sorted(slices.Values(r.Durations[name]))
		fmt.Fprintf(table, "%s\t%d\t%.2f s\t%.2f s\t%.2f s\n", name, len(values),
			values[len(values)/2].Seconds(), values[len(values)*9/10].Seconds(), values[len(values)-1].Seconds())
	}
	violationCounts := map[Rule]int{}
	for _, violation := range r.Violations {
		violationCounts[violation.Rule]++
	}
	fmt.Fprintln(table, "\nRULE\tCHECKS\tVIOLATIONS")
	for _, rule := range slices.Sorted(maps.Keys(r.CheckCounts)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", rule, r.CheckCounts[rule], violationCounts[rule])
	}
	fmt.Fprintf(table, "\n%d faults, %d violations\n", r.Counts[countFaults], len(r.Violations))
	_ = table.Flush()
}

func formatTime(t time.Time) string { return t.UTC().Format("15:04:05.000") }
