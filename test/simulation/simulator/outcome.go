package main

import (
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/client"
)

// checkOutcome compares the result and the log of an ended build with those of a clean run.
func (b *build) checkOutcome() {
	b.isChecked = true
	counts["builds"]++
	end := b.finalStatus.End
	if end.GetState() == pb.BuildState_BUILD_STATE_CANCELLED && (b.hasDeadAgent() || b.isCancelledByAgentTimeout(b.finalStatus)) {
		return
	}
	if end.GetState() != pb.BuildState_BUILD_STATE_SUCCEEDED {
		reportViolation("P5 build failed", "%s", end.GetError())
	}
	var result struct {
		Reports   []string
		Histories map[string][]string
		Surplus   string
	}
	requireSuccess(json.Unmarshal(client.NewBuildSummary(b.finalStatus).Result, &result))
	expected := b.workload.computeCleanRun()
	if !slices.Equal(result.Reports, expected.reports) || result.Surplus != "" || end.DroppedMessageCount > 0 || len(result.Histories) != b.workload.peerCount {
		reportViolation("P5 wrong result", "the result is %+v with %d dropped messages, expected the reports %q", result, end.DroppedMessageCount, expected.reports)
	}
	retryUntilSuccess("the request for an ended build's log", b.inspectLog)
	logs := map[string][]string{"log": b.savedLines}
	if b.isObserved || b.session == nil {
		logs["stream"] = b.streamedLines
	}
	for source, lines := range logs {
		if keys := listLineKeys(lines); !slices.Equal(keys, expected.lineKeys) {
			reportViolation("P5 wrong log", "the %s has the lines %q, expected %q", source, keys, expected.lineKeys)
		}
		for _, line := range lines {
			if peer, _, isPeer := strings.Cut(line, "/"); isPeer {
				checkHistoryDigest("printed", peer, strings.Fields(line)[1], result.Histories)
			}
		}
	}
	b.checkHistories(result.Histories)
	b.checkPasses()
}

// checkHistories takes the messages that each peer has received, in order.
func (b *build) checkHistories(histories map[string][]string) {
	for receiver, history := range histories {
		for sender := range histories {
			messages := selectMessages(history, sender, receiver)
			for index, message := range messages {
				fields := strings.Fields(message)
				if fields[2] != strconv.Itoa(index) || len(messages) != b.workload.roundCount {
					reportViolation("P2 delivery", "%s received %q, expected the numbers 0 to %d", receiver, messages, b.workload.roundCount-1)
				}
				checkHistoryDigest("sent", sender, fields[3], histories)
			}
		}
		for _, digest := range b.shownHistories[receiver] {
			checkHistoryDigest("shown the debugger", receiver, digest, histories)
		}
	}
}

// checkHistoryDigest requires that a digest that has left a peer describes a prefix of its final history.
func checkHistoryDigest(action, peer, digest string, histories map[string][]string) {
	lengthText, _, _ := strings.Cut(digest, ":")
	history := histories[peer]
	if digest != digestHistory(history[:min(requireValue(strconv.Atoi(lengthText)), len(history))]) {
		reportViolation("P5 history rewritten", "%s has %s the digest %s, which matches no prefix of its final history %q", peer, action, digest, history)
	}
}

// checkDurability is called when a thread has got the artifact with a hexadecimal digest from a sync or as an output, which kind names.
func (b *build) checkDurability(kind, digest string) {
	holders := slices.DeleteFunc(slices.Clone(b.pool.nodes), func(node *member) bool {
		_, err := os.Stat(node.getArtifactPath(digest))
		return err != nil
	})
	if len(holders) < 2 && b.pool.diskFailureTime.Before(b.launchTime) {
		reportViolation("P4 not durable", "a thread has observed the %s of %s, and %d nodes have it", kind, digest, len(holders))
	}
	if *hasGroups && b.pool.groupRepairTime.Before(b.launchTime) {
		checkSpread(kind, digest, holders)
	}
}
