package outputdownload

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client/userfiles"
)

// WriteTable orders the remote runs that change the same path, whether or not their edges declare it. It is safe for concurrent use.
type WriteTable struct {
	files *userfiles.Server

	mutex sync.Mutex
	// clock counts acceptances. It tells whether one has preceded the hints of a run.
	clock uint64
	paths map[string]*pathWrites
	// pendingSize is that of the files of all acceptances that are not finalized.
	pendingSize int64

	// localMutex guards localCommandCount, and keeps local commands from starting while an update of an undeclared file is installed.
	localMutex        sync.Mutex
	localCommandCount int
}

// pathWrites has the last acceptance that changes a path, and the last change that was installed there or nil.
type pathWrites struct {
	last      *Acceptance
	installed *pb.FileFact
}

// Acceptance is a verified run whose changes count as present until FinalizeRun.
type Acceptance struct {
	// Time is the clock of the WriteTable at the acceptance, and Size the number of bytes to download.
	Time uint64
	Size int64
	// expedite asks for its installation.
	expedite func() bool
	// Verification and predecessors belong to the job's goroutine. A predecessor was pending on one of the same paths, and is installed first.
	Verification *userfiles.Verification
	predecessors []*Acceptance
	// finalized closes once isInstalled is final.
	finalized   chan struct{}
	isInstalled bool
}

// NewWriteTable returns an empty table that reports accepted changes to files.
func NewWriteTable(files *userfiles.Server) *WriteTable {
	return &WriteTable{files: files, paths: map[string]*pathWrites{}}
}

// ConflictError means that another run has changed the same path.
type ConflictError struct {
	path string
	// IsStale is set if the run has updated content that the other run has replaced. A repetition can then succeed.
	IsStale bool
}

func (e *ConflictError) Error() string {
	if e.IsStale {
		return "another edge has changed " + e.path + " meanwhile"
	}
	return "another edge also writes " + e.path
}

// ReadClock returns the number of acceptances and of calls of AdvanceClock.
func (t *WriteTable) ReadClock() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.clock
}

// AdvanceClock returns a time that is later than any earlier result of ReadClock.
func (t *WriteTable) AdvanceClock() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clock++
	return t.clock
}

// GetPendingSize returns the number of bytes that have been accepted and not yet installed or discarded.
func (t *WriteTable) GetPendingSize() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pendingSize
}

// AddLocalCommands takes 1 before a command starts on this machine, and -1 after it has ended.
func (t *WriteTable) AddLocalCommands(delta int) {
	t.localMutex.Lock()
	defer t.localMutex.Unlock()
	t.localCommandCount += delta
}

func listFileChanges(verification *userfiles.Verification) []*pb.FileFact {
	return slices.DeleteFunc(slices.Clone(verification.Changes), func(change *pb.FileFact) bool { return change.Kind == pb.FileKind_FILE_KIND_DIRECTORY })
}

// AcceptRun makes the changes of verification count as present. hintTime is ReadClock before the hints of the run were made.
// isReleased is set if other jobs may already wait for this one, which then must not wait for another acceptance.
// expedite is called when a later acceptance waits for this one. The error is a *ConflictError.
func (t *WriteTable) AcceptRun(verification *userfiles.Verification, hintTime uint64, isReleased bool, expedite func() bool) (*Acceptance, error) {
	a, changes := &Acceptance{Verification: verification, expedite: expedite, finalized: make(chan struct{})}, listFileChanges(verification)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, change := range changes {
		switch writes := t.paths[change.Path]; {
		case writes == nil:
		case writes.last.Time > hintTime && change.IsUpdate:
			return nil, &ConflictError{path: change.Path, IsStale: true}
		case wakeup.IsClosed(writes.last.finalized):
		case isReleased:
			return nil, &ConflictError{path: change.Path}
		default:
			a.predecessors = append(a.predecessors, writes.last)
		}
	}
	for _, change := range changes {
		if t.paths[change.Path] == nil {
			t.paths[change.Path] = &pathWrites{}
		}
		t.paths[change.Path].last, a.Size = a, a.Size+change.Artifact.GetSize()
	}
	t.files.AddPendingOutputs(verification)
	t.clock++
	a.Time, t.pendingSize = t.clock, t.pendingSize+a.Size
	return a, nil
}

// ReplaceCopies reports whether verification has the same changes as the acceptance a, and if so gives a its artifacts.
func (t *WriteTable) ReplaceCopies(a *Acceptance, verification *userfiles.Verification) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.EqualFunc(a.Verification.Changes, verification.Changes, isSameChange) ||
		slices.ContainsFunc(listFileChanges(verification), func(change *pb.FileFact) bool { return t.paths[change.Path].last != a }) {
		return false
	}
	for index, change := range a.Verification.Changes {
		change.Artifact = verification.Changes[index].Artifact
	}
	t.files.AddPendingOutputs(a.Verification)
	return true
}

func isSameChange(a, b *pb.FileFact) bool {
	return a.Path == b.Path && a.Kind == b.Kind && a.Permissions == b.Permissions && a.Text == b.Text &&
		slices.Equal(a.Artifact.GetDigest(), b.Artifact.GetDigest()) && slices.Equal(a.Content, b.Content)
}

// WaitForPredecessors waits for the earlier acceptances that change the same paths, and reports whether all have been installed.
func (a *Acceptance) WaitForPredecessors(ctx context.Context) (bool, error) {
	for _, predecessor := range a.predecessors {
		predecessor.expedite()
		select {
		case <-predecessor.finalized:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return !slices.ContainsFunc(a.predecessors, func(predecessor *Acceptance) bool { return !predecessor.isInstalled }), nil
}

// FinalizeRun ends the period in which the changes of the acceptance a count as present, although they are not installed.
func (t *WriteTable) FinalizeRun(a *Acceptance, isInstalled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, change := range a.Verification.Changes {
		writes := t.paths[change.Path]
		if writes != nil && isInstalled {
			writes.installed = &pb.FileFact{Kind: change.Kind, ModifiedNs: change.ModifiedNs, Text: change.Text}
		}
		switch {
		case writes != nil && writes.last != a && !wakeup.IsClosed(writes.last.finalized):
		case isInstalled:
			t.files.MarkInstalled(change.Path)
		default:
			t.files.DropPendingOutput(change.Path)
		}
	}
	a.Verification, a.predecessors, a.isInstalled, t.pendingSize = nil, nil, isInstalled, t.pendingSize-a.Size
	close(a.finalized)
}

// hasInstalled reports whether the file or link with info is as a run of this build has left it.
func (t *WriteTable) hasInstalled(filePath string, info fs.FileInfo) bool {
	var installed *pb.FileFact
	t.mutex.Lock()
	if writes := t.paths[filePath]; writes != nil {
		installed = writes.installed
	}
	t.mutex.Unlock()
	if installed.GetKind() == pb.FileKind_FILE_KIND_LINK {
		target, err := os.Readlink(filePath)
		return err == nil && target == installed.Text
	}
	return installed.GetKind() == pb.FileKind_FILE_KIND_REGULAR && info.ModTime().UnixNano() == installed.ModifiedNs
}
