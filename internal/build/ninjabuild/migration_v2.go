package ninjabuild

import "os"

// The writer of format version 2 could log an edge as up to date although its output was partial or stale, and left no
// trace of that. Its migration therefore makes each edge but the generators run once more.

// markStateV2 creates the state of a directory in which the writer of version 2 has finished no edge. It has left a lock, and no holder.
func (b *build) markStateV2() error {
	if b.files.statFile(lockName).size == 0 || b.files.statFile(holderName).exists() || b.files.statFile(stateName).exists() {
		return nil
	}
	return os.WriteFile(b.files.resolvePath(stateName), []byte(stateHeaderV2), 0o666)
}

// migrateStateV2 keeps the runs, for their durations and their watched paths. The state is replaced last, so an interrupted migration is repeated.
func (b *build) migrateStateV2() error {
	if b.files.isStateReadOnly && !b.IsDryRun {
		// Each build would repeat the migration.
		return nil
	}
	for output, entry := range b.logs.build.Entries {
		entry.CommandHash = 0
		b.logs.build.Entries[output] = entry
	}
	if b.state.hasVersion2 = false; len(b.logs.build.Entries) > 0 {
		if err := b.logs.buildFile.replaceContent(b.logs.build.EncodeLog()); err != nil {
			return err
		}
	}
	return b.state.rewriteState(b.logs.build)
}
