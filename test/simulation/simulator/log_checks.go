package main

import (
	"slices"

	"allstop/test/simulation/kernel"
)

// frozenLog is what is known of the log from the announcement of a stop until the session asks for a resume or a step.
// It spans all revisions, and the new epochs of failovers.
type frozenLog struct {
	// printedKeys holds the key of each line that any run had printed at the announcement.
	printedKeys []string
	// requiredKeys holds those that the log must have: all that precede a complete announcement, and otherwise those of the threads that it showed as stopped.
	requiredKeys []string
	// completeKeys holds those that precede the latest revision, if that is complete. The log and the held lines must have them together.
	completeKeys []string
	// lines is the result of the first read, once isRead is set.
	lines  []string
	isRead bool
}

// freezeLog is called for each revision. completeKeys holds the keys of the lines that precede it, if it is complete.
func (b *build) freezeLog(completeKeys []string) {
	if b.isObserved {
		requireLineKeys("the session", b.streamedLines, completeKeys)
	}
	if b.frozenLog != nil {
		b.frozenLog.completeKeys = completeKeys
		return
	}
	b.frozenLog = &frozenLog{completeKeys: completeKeys}
	if !kernel.IsLogFrozenAtPartialStop {
		b.frozenLog.requiredKeys = completeKeys
	} else if b.isObserved && !b.hasReconnected && b.stop.revision.GetSnapshot().Revision == 1 {
		// The session has not missed an earlier revision or epoch of this stop.
		for _, thread := range b.stop.stoppedThreads {
			if thread.run != nil {
				b.frozenLog.requiredKeys = append(b.frozenLog.requiredKeys, thread.run.printed...)
			}
		}
	}
	for _, thread := range b.threads {
		for _, run := range thread.runs {
			b.frozenLog.printedKeys = append(b.frozenLog.printedKeys, run.printed...)
		}
	}
}

// checkLines takes the result of a read of the log.
func (l *frozenLog) checkLines(lines []string) {
	if l.isRead {
		counts["check: frozen log"]++
		if !slices.Equal(lines, l.lines) {
			reportViolation("P1 log changed", "during one stop the log was %q, and then %q", l.lines, lines)
		}
	}
	l.lines, l.isRead = lines, true
	requireLineKeys("the log", lines, l.requiredKeys)
	for _, key := range listLineKeys(lines) {
		if !slices.Contains(l.printedKeys, key) {
			reportViolation("P1 log changed", "the log has the line %s, which was printed after the announcement of the stop", key)
		}
	}
}

func requireLineKeys(source string, lines, requiredKeys []string) {
	keys := listLineKeys(lines)
	for _, key := range requiredKeys {
		if !slices.Contains(keys, key) {
			reportViolation("P1 log incomplete", "the line %s was printed before a complete stop, and %s has only %q", key, source, keys)
		}
	}
}
