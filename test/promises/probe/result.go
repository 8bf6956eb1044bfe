package probe

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"allstop/test/dapclient"
)

// syncedUnit is a log line that a worker printed after sync_artifact had returned.
type syncedUnit struct {
	digest, content string
}

// parseLog checks that each worker's lines are complete up to its last, in order, and have the right digests.
func (s *session) parseLog(log []byte) (units []syncedUnit) {
	lastRounds := map[int]int{}
	for line := range strings.Lines(string(log)) {
		var unit syncedUnit
		var index, round int
		_, text, _ := strings.Cut(line, "] ")
		_, err := fmt.Sscanf(text, "synced %s %d-%d\n", &unit.digest, &index, &round)
		unit.content = strings.Repeat(fmt.Sprintf("%d-%d\n", index, round), unitLineCount)
		s.expect(err == nil && unit.digest == fmt.Sprintf("%x", sha256.Sum256([]byte(unit.content))), "wrong log line %q", line)
		distance := round - lastRounds[index]
		s.expect(distance > 0 && distance <= roundsPerCommand, "the log line %q follows that of round %d", line, lastRounds[index])
		lastRounds[index] = round
		units = append(units, unit)
	}
	return units
}

// checkDownloads downloads about count of units, evenly spaced.
func (s *session) checkDownloads(ctx context.Context, units []syncedUnit, count int) {
	path := filepath.Join(s.directory, "download")
	for index := 0; index < len(units); index += max(1, len(units)/count) {
		_, err := s.runCommand(ctx, "artifact", "get", units[index].digest, "--output", path)
		content, _ := os.ReadFile(path)
		s.expect(err == nil && string(content) == units[index].content, "the synced artifact %s is unreadable or wrong: %v", units[index].digest, err)
		s.Counts.Downloads++
	}
}

func (s *session) checkEnd(ctx context.Context, build dapclient.Build) error {
	s.Counts.Builds++
	s.Counts.Storms += s.RoundCount / roundsPerStorm
	if build.State != "succeeded" {
		return fmt.Errorf("%s %s: %s", build.Build, build.State, build.Error)
	}
	var ended struct {
		Result map[string]any
	}
	if err := s.readJSON(ctx, &ended, "wait", s.build); err != nil {
		return err
	}
	messageCount := s.WorkerCount * s.RoundCount * len(links)
	s.expect(ended.Result["message_count"] == float64(messageCount) && ended.Result["extra"] == nil, "the result is %v; expected %d messages", ended.Result, messageCount)
	skippedHitCount, _ := ended.Result["skipped_hit_count"].(float64)
	s.Counts.SkippedHits += int(skippedHitCount)
	log, err := s.runCommand(ctx, "logs", s.build)
	if err != nil {
		return err
	}
	units, unitCount := s.parseLog(log), 0
	for index := range s.WorkerCount {
		unitCount += (index%roundsPerCommand + s.RoundCount) / roundsPerCommand
	}
	s.expect(len(units) == unitCount, "the log has %d lines; expected %d", len(units), unitCount)
	s.checkDownloads(ctx, units, 50)
	return nil
}
