package remotecompile

import (
	"os"
	"runtime"
	"slices"
	"time"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
)

const (
	// remoteDelay is about what the pool adds to a chain of edges whose files no node has yet.
	remoteDelay = 500 * time.Millisecond
	// largeInputSize takes a node about remoteDelay to fetch.
	largeInputSize = 64 << 20
	// trustedRunLength is the number of consecutive understood commands after which a rule is expected to have no others.
	trustedRunLength = 16
)

// isSmallRebuild reports whether the client's cores end plan as soon as any number of nodes would.
func isSmallRebuild(plan *ninjabuild.Plan) bool {
	var total, criticalPath time.Duration
	for _, edge := range plan.Edges {
		if edge.HasCommand {
			total, criticalPath = total+edge.Duration, max(criticalPath, edge.CriticalPath)
		}
	}
	return total/time.Duration(runtime.GOMAXPROCS(0)) <= criticalPath+remoteDelay
}

// repeatsOnlyKnownTools reports whether each command of plan has run before, and consists of compilers, linkers and archivers. Any other
// program may be the user's own, whose hang or crash a debugger can show only in a build on the pool.
func repeatsOnlyKnownTools(plan *ninjabuild.Plan) bool {
	// Without patterns there is no error, and a --remote program counts as a script.
	classifier, _ := commandclassifier.NewClassifier(commandclassifier.Config{Directory: plan.Directory, Environment: plan.Environment})
	return !slices.ContainsFunc(plan.Edges, func(edge *ninjabuild.PlannedEdge) bool {
		if !edge.HasCommand {
			return false
		}
		// A dyndep file can add any edge to the plan.
		if !edge.HasOutputs || !edge.HasHistory || edge.Dyndep != nil || edge.UsesConsole() || edge.HasVariable("generator") {
			return true
		}
		role, _ := classifier.FindRole(edge.GetVariable("command"))
		return role == commandclassifier.RoleScript
	})
}

// ruleHistory counts, for each rule, the understood commands since its last other one. It belongs to the engine's goroutine.
type ruleHistory map[*ninja.Rule]int

// findLocalReason returns "" if the job is expected to run on the pool. It runs on the engine's goroutine, which would take seconds
// to parse the commands of a large plan. It therefore leaves most to RunJob, which can still run a job on the client.
func (r *jobRun) findLocalReason() string {
	rule := r.job.Edge.Rule
	if r.job.UsesConsole || r.build.ruleHistory[rule] < trustedRunLength {
		if command, _ := r.build.classifyJob(r.job, r.job.Edge.GetVariable("command")); !command.IsRemote() {
			r.build.ruleHistory[rule] = 0
			return command.LocalReason
		}
		r.build.ruleHistory[rule]++
	}
	switch {
	case r.build.options.IsLocalOnly:
		r.isLocalByChoice = true
		return "the build has no pool for it"
	case r.build.prefersClient && r.planned.HasOutputs && r.planned.HasHistory:
		// The pool's cache is unlikely to have the result of an edit.
		r.isLocalByChoice = true
		return "a small rebuild ends sooner here"
	}
	return ""
}

// findCheapReason returns why the pool would add more to the job than its command takes, or "". The client downloads the
// inputs in any case, and the output crosses its link at most once, in either direction.
func (r *jobRun) findCheapReason() string {
	switch {
	case len(r.Config.Labels) > 0 || r.build.options.DownloadsTargetsOnly:
		return ""
	case r.command.IsArchiving && !r.command.HasAddedProgram && len(r.planned.Producers) > 0:
		// An archive that waits for no edge overlaps the others.
		return "an archive ends sooner here"
	case r.build.shortChains.isContinuedBy(r.planned):
		return "a chain of short commands ends sooner here"
	}
	return ""
}

// takeIdleCore adds one to localJobCount and returns true, unless the client has a job for each core.
func (b *ninjaBuild) takeIdleCore() bool {
	if b.localJobCount.Add(1) > int64(runtime.GOMAXPROCS(0)) {
		b.localJobCount.Add(-1)
		return false
	}
	return true
}

// hasCloserInputs reports whether the job is among the last, and its inputs reach the client sooner than they would reach a node.
// That is typical of the final link, since the client downloads all outputs in any case.
func (r *jobRun) hasCloserInputs() bool {
	if r.command.IsCompilation || r.command.HasAddedProgram || len(r.Config.Labels) > 0 || r.build.stragglers.countRuns() >= runtime.GOMAXPROCS(0) {
		return false
	}
	var inputSize int64
	pendingPaths := map[string]bool{}
	for _, prerequisite := range r.listPrerequisites() {
		if size := prerequisite.outputSize.Load(); size > 0 {
			inputSize, pendingPaths[prerequisite.job.Outputs[0]] = inputSize+size, true
		}
	}
	for _, input := range r.job.Inputs {
		if info, err := os.Stat(r.ResolvePath(input)); err == nil && !pendingPaths[input] {
			inputSize += info.Size()
		}
	}
	return inputSize >= max(largeInputSize, r.Writes.GetPendingSize())
}
