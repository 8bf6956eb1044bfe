package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"allstop/test/faults/defects"
	"allstop/test/simulation/report"
)

// mutants maps the name of a defect to the patches that build it into the product.
var mutants = listMutants()

// listMutants returns the defects that the product once had, and those that test the fault suite.
func listMutants() map[string][]patch {
	const epoch, agent = "allstop/internal/stop/epoch", "allstop/internal/client/clientagent"
	const server = "allstop/internal/control/debugserver"
	// The threads in the build's record hide an omission of all but the newest ones.
	omitSavedThreads := replaceText("allstop/internal/control/coordinator", "c.threads.InheritThreads(config.Record.Threads)", "")
	mutants := map[string][]patch{
		"stop-before-main-is-placed":   {replaceText(epoch, "lacksShards: len(c.shards) == 0", "lacksShards: false"), replaceText(epoch, "c.shards = make([]shardEntry, 1)", "")},
		"stop-before-shard-state":      {replaceText(epoch, "case f.lacksThreadLists && ", "case false && "), omitSavedThreads},
		"refresh-beside-added-shard":   {replaceText(epoch, " && !r.usesAddedShard(m.report)", "")},
		"report-after-deadline":        {replaceText("allstop/internal/node/gate", "case !isStopped && now.Before(deadline):", "case report.receiveTime.UnixMilli()%4 == 0 && now.Before(deadline):"), replaceText(epoch, "ReportTimeout = 170", "ReportTimeout = 270")},
		"clock-runs-during-stop":       {replaceText("allstop/internal/node/gate", "g.config.Clock.StopClock()", "")},
		"sleep-ignores-running-time":   {replaceText("allstop/internal/node/buildclock", "addDelayNs(start.runningNs, delayNs)", "0")},
		"round-until-deadline":         {replaceText(epoch, "f.needsRound(now) && f.hasRoundBudget(now)", "f.needsRound(now) && now.Before(f.budgetEnd)")},
		"round-with-slow-node":         {replaceText(epoch, "roundTransitPercent = 250", "roundTransitPercent = 0")},
		"stop-awaits-every-sleep":      {replaceText("allstop/internal/node", "alarm.IsRelevantToStop = t.isHitCandidate", "")},
		"unsaved-stop-is-resumed":      {replaceText(epoch, "s.isPrecautionary = !interrupted && mayLackStop", "_ = mayLackStop")},
		"omitted-hit-repeats":          {replaceText(epoch, " || c.omittedHits[identifyHit(hit)]", "")},
		"edit-repeats-pass":            {replaceText("allstop/internal/language/interpreter", "t.replay.point.LastBreakpointId != 0", "false")},
		"edit-logs-no-position":        {replaceText("allstop/internal/node", "b.program == nil || !slices.ContainsFunc(b.breakpoints.Breakpoints, isNew)", "isNew != nil")},
		"round-ignores-candidates":     {replaceText("allstop/internal/stop/snapshot", "len(s.entries) == 0", "len(s.entries) >= 0")},
		"revision-before-save":         {replaceText(server, "stopped.Revision > 1", "false")},
		"refresh-logs-late-lines":      {replaceText(server, "if o.frozenVersion != 0 {\n\t\treturn\n", "if false {\n\t\treturn\n")},
		"successor-logs-late-lines":    {replaceText(server, "!s.ContinuesSavedStop()", "true")},
		"held-lines-omitted":           {replaceText("allstop/internal/control/coordinator", "if request.IncludesHeldLines {", "if false {")},
		"partial-stop-before-save":     {replaceText(server, " || !stopped.Complete {", " {")},
		"client-reports-before-freeze": {replaceText(agent, "case <-pendingStop.frozen:", "case <-time.After(0):")},
		"client-reports-during-effect": {replaceText(agent, "pendingStop.idle != nil", "false")},
		"client-repeats-call": {
			replaceText(agent, "request.Sequence == previous.sequence && !previous.isAbandoned", "false"),
			replaceText(agent, "request.Sequence <= previous.sequence", "request.Sequence < previous.sequence"),
		},
		"stop-ignores-client":      {replaceText(epoch, "r.SetClient(uint32(index), r.nodes[index].state,", "r.SetClient(uint32(index), stateStopped,")},
		"recovery-begins-new-call": {replaceText("allstop/internal/node", "; !isRepeated {", "; !isRepeated || true {")},
		"client-stays-unreachable": {replaceText("allstop/internal/control/coordinator", "Swap(0) >= unreachableTickCount", "Swap(0) < 0")},
		"output-without-backup":    {replaceText("allstop/internal/node", "err = b.backUpOutputs(ctx, result)", "_ = b.backUpOutputs")},
		"stop-waits-for-replay":    {replaceText("allstop/internal/node", "== scheduler.Active && !stateRules[t.storedState].bypassesGate", "== scheduler.Active")},
		"replay-passes-position":   {replaceText("allstop/internal/node", "if !t.catchUp.isAwaited {", "if false {")},
		"report-before-hit-commit": {replaceText("allstop/internal/node", "h.lastHitIndex = h.shard.GetLastIndex()\n\th.writer.FlushUrgently()", "")},
		"call-ignores-site":        {replaceText("allstop/internal/threads/shard", "return site + uint64(operation)", "return uint64(operation)")},
		"call-ignores-occurrence":  {replaceText("allstop/internal/threads/shard", "entries[0].usedCount++", "")},
		"handover-keeps-successor": {replaceText("allstop/internal/control/coordinator", "case !canSucceed:", "case false:")},
		"handover-keeps-backups": {
			replaceText("allstop/internal/control/coordinator", "p.needsOtherBackups(successor, log.Backups) ||", ""),
			replaceText("allstop/internal/control/coordinator", ", p.hasHandoverTimedOut(record):", ":"),
		},
		"main-listed-in-first-term": {
			replaceMatches("allstop/internal/control/coordinator", `c.threads.PlaceThread\(shard.NewMainInfo.*`, "if c.record.Term == 1 { ${0} }"),
		},
		"complete-from-thread-table": {
			replaceText("allstop/internal/stop/snapshot", "return shard.State != stateStopped ||", "return shard.State != stateStopped && (shard.Report != nil || len(shard.KnownThreads) > 0) ||"),
		},
	}
	for _, defect := range defects.All {
		mutants[defect.Name] = []patch{replaceInFile("allstop/"+defect.Path, defect.Original, defect.Replacement)}
	}
	return mutants
}

// findMutantPatches returns no patches for the name "".
func findMutantPatches(name string) ([]patch, error) {
	if name != "" && mutants[name] == nil {
		return nil, fmt.Errorf("--mutant is %q, expected all or one of %q", name, slices.Sorted(maps.Keys(mutants)))
	}
	return mutants[name], nil
}

// checkMutants runs the selected seeds on each mutant, until one fails.
func checkMutants(ctx context.Context, directory string, options runOptions) (err error) {
	var misses []error
	for _, name := range slices.Sorted(maps.Keys(mutants)) {
		if options.binaryPath, err = buildSimulator(ctx, directory, mutants[name]...); err != nil {
			return fmt.Errorf("mutant %s: %w", name, err)
		}
		searchContext, endSearch := context.WithCancel(ctx)
		passedCount := 0
		options.runSeeds(searchContext, *firstSeed, *seedCount, *parallelCount, func(result seedResult) {
			if passedCount += result.Counts[report.Schedules]; result.Violation != "" {
				fmt.Printf("found %s after %d schedules, with seed %d: %.200s\n", name, passedCount+1, result.seed, result.Violation)
				endSearch()
			}
		})
		if searchContext.Err() == nil {
			misses = append(misses, fmt.Errorf("mutant %s passed %d schedules", name, passedCount))
		}
		endSearch()
	}
	return errors.Join(append(misses, ctx.Err())...)
}
