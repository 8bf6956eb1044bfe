package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// This file has the user's requests that only read, each with the check of its answer.

// inspectSnapshot fetches the stop again, as a second client does, and compares its pending messages with the ground truth.
func (b *build) inspectSnapshot(ctx context.Context) error {
	s := b.stop
	revision := s.revision
	if err := b.finishReplays(ctx); err != nil {
		return err
	}
	fetched, err := debugger.GetStop(ctx, b.pool.client, b.id)
	if err != nil {
		return err
	}
	inspection, err := fetched.MarshalSnapshot(ctx)
	if err != nil {
		return err
	}
	messages, err := fetched.ListMessages(ctx, 0)
	expected, actual := revision.GetSnapshot(), fetched.GetSnapshot()
	if err != nil || s.revision != revision || actual.Epoch != expected.Epoch || actual.Revision != expected.Revision {
		return err
	}
	if first, second := describeRevision(revision), describeRevision(fetched); first != second {
		reportViolation("P1 inspections differ", "the event had %s, and a request returned %s", first, second)
	}
	if s.inspection != nil && !bytes.Equal(s.inspection, inspection) {
		reportViolation("P1 inspections differ", "first %s, then %s", s.inspection, inspection)
	}
	s.inspection = inspection
	s.forEachPeerPair(func(sender, receiver stoppedThread, sent, received []string) {
		var pending []string
		for _, message := range messages {
			if message.From == sender.ID && message.To == receiver.ID {
				pending = append(pending, strings.Trim(message.Value, `"`))
			}
		}
		if runs := receiver.run.thread.runs; strings.HasPrefix(receiver.Name, "job-") && runs[0].process != receiver.run.process {
			counts["check: pending message of a moved job"] += len(pending)
		}
		if counts["check: pending message"] += len(pending); !slices.Equal(sent, slices.Concat(received, pending)) {
			reportViolation("P2 pending messages", "%s has sent %q, %s has received %q, and %q are listed as pending", sender.Name, sent, receiver.Name, received, pending)
		}
	})
	return nil
}

// finishReplays asks for the variables of each thread that may be replaying. The answer requires that the replay has reached the stack
// that the stop shows. The thread's run is then its ground truth: it must fit the cut, and have no further event.
func (b *build) finishReplays(ctx context.Context) error {
	s := b.stop
	revision := s.revision
	for name, thread := range s.stoppedThreads {
		if !thread.mayReplay || len(thread.Frames) == 0 {
			continue
		}
		result, err := revision.InspectValue(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID}, 0, 0)
		if err != nil || b.stop != s || s.revision != revision {
			return err
		}
		if strings.Contains(result.Error, "is about to end, restart or change its node") || b.pool.findMember(string(thread.Node)).killTime.After(b.resumeTime) {
			continue
		}
		if counts["check: variables after a replay"]++; result.Error != "" {
			reportViolation("P1 wrong stack", "%s is shown at %v, and its variables give the error %q", name, thread.Frames, result.Error)
		}
		s.stoppedThreads[name] = stoppedThread{Thread: thread.Thread, run: b.findRunOnNode(thread.Thread)}
		s.checkCut()
	}
	return nil
}

// inspectVariables evaluates an expression in a peer.
func (b *build) inspectVariables(ctx context.Context) error {
	s := b.stop
	if err := b.finishReplays(ctx); err != nil || b.stop != s {
		return err
	}
	for _, peer := range s.listStoppedPeers() {
		frame := slices.IndexFunc(peer.Frames, func(frame debugger.Frame) bool { return frame.Function == "run_peer" })
		if frame < 0 || len(peer.run.received) == 0 {
			continue
		}
		expected := digestHistory(peer.run.received)
		selector := debugger.Selector{Scope: debugger.ScopeExpression, Thread: peer.ID, Frame: uint32(frame), Expression: "digest_history(history)"}
		result, err := b.stop.revision.InspectValue(ctx, selector, 0, 0)
		if err != nil {
			return err
		}
		if shown := strings.Trim(result.Variable.GetValue(), `"`); shown != expected {
			reportViolation("P1 wrong variable", "the history of %s is shown as %q (error %q), expected %q", peer.Name, shown, result.Error, expected)
		}
		counts["check: variable"]++
		b.shownHistories[peer.Name] = append(b.shownHistories[peer.Name], expected)
		break
	}
	return nil
}

// inspectLog reads the log of a running, stopped or ended build.
func (b *build) inspectLog(ctx context.Context) error {
	frozen := b.frozenLog
	lines, err := b.readLog(ctx, false)
	if err != nil {
		return err
	}
	if !hasPrefix(lines, b.savedLines) {
		reportViolation("P1 log lost lines", "the log was %q, and is now %q", b.savedLines, lines)
	}
	if b.savedLines = lines; frozen == nil || frozen != b.frozenLog || b.hasEnded() {
		return nil
	}
	frozen.checkLines(lines)
	if len(frozen.completeKeys) <= len(frozen.requiredKeys) {
		return nil
	}
	// The stop became complete after its announcement, so the lines of its late nodes are held.
	revision, completeKeys := b.stop.revision, frozen.completeKeys
	if lines, err = b.readLog(ctx, true); err == nil && frozen == b.frozenLog && b.stop.revision == revision && !b.hasEnded() {
		counts["check: held lines"]++
		requireLineKeys("the log with its held lines", lines, completeKeys)
	}
	return err
}

func (b *build) readLog(ctx context.Context, includesHeldLines bool) (lines []string, err error) {
	_, err = b.pool.client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: b.id, Logs: true, IncludesHeldLines: includesHeldLines}, func(progress *pb.BuildProgress) {
		lines = appendTexts(lines, progress.Lines)
	})
	return lines, err
}

// listLineKeys returns the sorted first words of lines.
func listLineKeys(lines []string) []string {
	keys := make([]string, len(lines))
	for index, line := range lines {
		keys[index], _, _ = strings.Cut(line, " ")
	}
	slices.Sort(keys)
	return keys
}

// downloadSyncedArtifacts reads every artifact whose sync the session's log has confirmed.
func (b *build) downloadSyncedArtifacts(ctx context.Context) error {
	const path = "download"
	contents := b.workload.computeCleanRun().syncedContents
	for _, key := range listLineKeys(b.streamedLines) {
		expected, isSynced := contents[key]
		if !isSynced {
			continue
		}
		digest := sha256.Sum256([]byte(expected))
		if err := b.pool.client.DownloadArtifact(ctx, &pb.ArtifactRef{Digest: digest[:], Size: int64(len(expected))}, path); err != nil {
			return err
		}
		if content := requireValue(os.ReadFile(path)); string(content) != expected {
			reportViolation("P4 corrupt artifact", "the output of %s is %q, expected %q", key, content, expected)
		}
		counts["check: synced artifact"]++
	}
	return nil
}
