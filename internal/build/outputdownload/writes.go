package outputdownload

import (
	"context"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"

	"allstop/internal/base/pb"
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
	// directoryTimeMutex follows localMutex. It keeps one test's installation from undoing the times of another's.
	directoryTimeMutex sync.Mutex
}

// pathWrites has the accepted changes of one path.
type pathWrites struct {
	// pending has the changes that are not finalized, in the order of their acceptances. The last counts as present.
	pending []pendingChange
	// lastTime is the Time of the last acceptance that has changed the path.
	lastTime uint64
	// installed is the last change that was installed there, or nil.
	installed *pb.FileFact
}

type pendingChange struct {
	acceptance *Acceptance
	change     *pb.FileFact
}

// Acceptance is a verified run whose changes count as present until FinalizeRun.
type Acceptance struct {
	// Time is the clock of the WriteTable at the acceptance, and Size the number of bytes to download.
	Time uint64
	Size int64
	// expedite asks for its installation.
	expedite func() bool
	// Verification and predecessors belong to the job's goroutine. A predecessor was pending on one of the same paths or
	// their directories, and is installed first.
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
	// IsStale is set if the run may not have seen the change of the other. A repetition can then succeed.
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

// AcceptRun makes the changes of verification count as present. hintTime is ReadClock before the hints of the run were made.
// isReleased is set if other jobs may already wait for this one, which then must not wait for another acceptance.
// expedite is called when a later acceptance waits for this one. The error is a *ConflictError.
func (t *WriteTable) AcceptRun(verification *userfiles.Verification, hintTime uint64, isReleased bool, expedite func() bool) (*Acceptance, error) {
	a := &Acceptance{Verification: verification, expedite: expedite, finalized: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isChanged := make(map[string]bool, len(verification.Changes))
	for _, change := range verification.Changes {
		isChanged[change.Path] = true
		// The verification may have preceded that acceptance, after which the run could have acted otherwise, as mkdir does.
		if writes := t.paths[change.Path]; writes != nil && writes.lastTime > hintTime {
			return nil, &ConflictError{path: change.Path, IsStale: true}
		}
		for _, neededPath := range []string{change.Path, path.Dir(change.Path)} {
			writes := t.paths[neededPath]
			if writes == nil || len(writes.pending) == 0 || neededPath != change.Path && isChanged[neededPath] {
				continue
			}
			switch last := writes.pending[len(writes.pending)-1]; {
			case neededPath == change.Path && isDirectoryChange(change) && isDirectoryChange(last.change):
			case isReleased:
				return nil, &ConflictError{path: neededPath}
			case !slices.Contains(a.predecessors, last.acceptance):
				a.predecessors = append(a.predecessors, last.acceptance)
			}
		}
	}
	for _, change := range verification.Changes {
		writes := t.paths[change.Path]
		if writes == nil {
			writes = &pathWrites{}
			t.paths[change.Path] = writes
		}
		writes.pending, writes.lastTime = append(writes.pending, pendingChange{a, change}), t.clock+1
		a.Size += change.Artifact.GetSize()
	}
	t.files.AddPendingOutputs(verification)
	t.clock++
	a.Time, t.pendingSize = t.clock, t.pendingSize+a.Size
	return a, nil
}

func isDirectoryChange(change *pb.FileFact) bool {
	return change.Kind == pb.FileKind_FILE_KIND_DIRECTORY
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
		hiddenPaths := t.files.RevealEntries(change)
		writes := t.paths[change.Path]
		isLast := len(writes.pending) > 0 && writes.pending[len(writes.pending)-1].acceptance == a
		if writes.pending = slices.DeleteFunc(writes.pending, func(other pendingChange) bool { return other.acceptance == a }); isInstalled {
			writes.installed = &pb.FileFact{Kind: change.Kind, ModifiedNs: change.ModifiedNs, Text: change.Text}
		}
		switch {
		case !isLast:
		case isInstalled:
			t.files.MarkInstalled(change.Path)
		case len(writes.pending) > 0:
			// The dependents of the previous writer must see its change again, and not the disk.
			t.restorePendingChange(change.Path)
		default:
			t.files.DropPendingOutput(change.Path)
		}
		if !isInstalled {
			for _, hiddenPath := range hiddenPaths {
				t.restorePendingChange(hiddenPath)
			}
		}
	}
	a.Verification, a.predecessors, a.isInstalled, t.pendingSize = nil, nil, isInstalled, t.pendingSize-a.Size
	close(a.finalized)
}

// restorePendingChange makes the last pending change of filePath, if it has one, count as present again. It needs t.mutex.
func (t *WriteTable) restorePendingChange(filePath string) {
	if pending := t.paths[filePath].pending; len(pending) > 0 {
		last := pending[len(pending)-1]
		t.files.AddPendingOutputs(&userfiles.Verification{Time: last.acceptance.Verification.Time, Changes: []*pb.FileFact{last.change}})
	}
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
