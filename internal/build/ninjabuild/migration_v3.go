package ninjabuild

import (
	"slices"

	"allstop/internal/base/pb"
)

// migrateStateV3 marks each run that may have listed a directory on a node, where the writer of version 3 could show
// the files of that directory as empty or stale. The state does not say where a command has run.
func (b *build) migrateStateV3() (err error) {
	if b.files.isStateReadOnly && !b.IsDryRun {
		// Each build would repeat the migration.
		return nil
	}
	if b.classifier == nil {
		if b.classifier, err = b.createClassifier(); err != nil {
			return err
		}
	}
	for name, run := range b.state.runs {
		if run.IsObserved && len(run.Reason) == 0 && b.mayHaveListedDirectory(run) {
			run.Reason = []byte("an earlier release has built " + name)
		}
	}
	b.state.hasVersion3 = false
	return b.state.rewriteState(b.logs.build)
}

// mayHaveListedDirectory trusts the versions of run only for compilers and linkers, since those omit the directories that a command fills or removes.
func (b *build) mayHaveListedDirectory(run *pb.NinjaRun) bool {
	node := b.graph.FindNode(string(run.Name))
	return node == nil || node.Producer == nil || b.classifier.HasAddedProgram(node.Producer.GetVariable("command")) ||
		slices.ContainsFunc(listVersions(run, b.state.versions), func(version pathVersion) bool { return isListing(version.path) })
}
