package outputdownload

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
)

// InstallChanges moves staged, the changes of the acceptance a, to their paths. Their run began at runTime, and isOutput is the set of
// its declared outputs. After an error nothing but declared outputs has changed, unless the error wraps ErrPartlyInstalled.
//
// A path whose content is not what the run has found stays as it is, as if the run had come first, and notices names it. If that path
// is a declared output, or if its new content derives from the old, InstallChanges fails instead.
func (t *WriteTable) InstallChanges(a *Acceptance, staged StagedChanges, area *StagingArea, isOutput map[string]bool, runTime time.Time) (notices []string, err error) {
	if index := slices.IndexFunc(staged, func(change stagedChange) bool { return change.IsUpdate && !isOutput[change.Path] }); index >= 0 {
		t.localMutex.Lock()
		defer t.localMutex.Unlock()
		if t.localCommandCount > 0 {
			return nil, fmt.Errorf("it updates %s, which a command on this machine may have open", staged[index].Path)
		}
	}
	if len(a.Verification.DirectoryTimeRanks) > 0 {
		t.directoryTimeMutex.Lock()
		defer t.directoryTimeMutex.Unlock()
		defer func(times map[string]int64) {
			if err == nil {
				applyDirectoryTimes(times)
			}
		}(planDirectoryTimes(a.Verification))
	}
	plan := newInstallationPlan(t, a.Verification, isOutput, runTime)
	for index := range staged {
		if err := staged[index].prepareInode(area); err != nil {
			return nil, err
		}
		if err := plan.addChange(&staged[index]); err != nil {
			return nil, err
		}
	}
	x := &transaction{backups: preservedFiles{area: area}}
	if err := plan.applyChanges(x, staged, &preservedFiles{area: area}); err != nil {
		return nil, x.finishTransaction(err)
	}
	// This overwrites the backups, so no undo can follow.
	return plan.notices, cmp.Or(plan.restoreInodes(x, staged), x.finishTransaction(nil))
}

// installationPlan compares the changes of a run with the disk, and orders them.
type installationPlan struct {
	table    *WriteTable
	used     userfiles.UsedFacts
	isOutput map[string]bool
	runTime  time.Time

	// The steps are applied in the order of these fields. Content gets its new name before it loses its old one. The declared outputs
	// come last, so that an edge whose installation is interrupted stays out of date.
	creations, replacements, removals, outputs []installationStep
	// directories get their modes at the end, because those may forbid the other steps.
	directories []*stagedChange
	// superseded are the changes to files that another process has written meanwhile.
	superseded []*stagedChange
	notices    []string

	isNewDirectory map[string]bool
	// displacedProofs identify the contents that the steps replace or remove.
	displacedProofs map[string]bool
}

type installationStep func(*transaction) error

func newInstallationPlan(table *WriteTable, verification *userfiles.Verification, isOutput map[string]bool, runTime time.Time) *installationPlan {
	return &installationPlan{
		table: table, used: verification.IndexUsedFacts(), isOutput: isOutput, runTime: runTime,
		isNewDirectory: map[string]bool{}, displacedProofs: map[string]bool{},
	}
}

func (p *installationPlan) listSteps() []installationStep {
	return slices.Concat(p.creations, p.replacements, p.removals, p.outputs)
}

// readStatus returns nil if filePath is absent.
func readStatus(filePath string) (fs.FileInfo, error) {
	info, err := os.Lstat(filePath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	return info, err
}

var errChanged = errors.New("has changed on this machine meanwhile")

func newChangedError(filePath string) error { return fmt.Errorf("%s %w", filePath, errChanged) }

func (p *installationPlan) addChange(change *stagedChange) (err error) {
	var info fs.FileInfo
	// The parent may still be a link, which Lstat would follow.
	if !p.isNewDirectory[path.Dir(change.Path)] {
		if info, err = readStatus(change.Path); err != nil {
			return err
		}
	}
	if err := change.setGroup(info); err != nil {
		return err
	}
	found, isDeclared := p.used.GetFact(change.Path), p.isOutput[change.Path]
	switch {
	case info == nil && found != nil && change.IsUpdate:
		return newChangedError(change.Path)
	case info == nil:
	case change.Kind == pb.FileKind_FILE_KIND_DIRECTORY && info.IsDir():
		// The run's mkdir would have failed. The client itself creates the directories of declared outputs.
		if found.GetKind() != change.Kind && !p.used.IsExpected(change.Path) {
			return newChangedError(change.Path)
		}
		p.directories = append(p.directories, change)
		return nil
	case isDeclared && found == nil && info.Mode().IsRegular() && change.Kind == pb.FileKind_FILE_KIND_REGULAR:
		// The hints have hidden the old output from the run.
		if !filestamp.NewStamp(info).GetChangeTime().Before(p.runTime) && !p.table.hasInstalled(change.Path, info) {
			return newChangedError(change.Path)
		}
		// The second check fails on a file system without leases, where no output could be replaced otherwise.
		if err := checkExclusiveUse(change.Path, info); err != nil && checkExclusiveUse(change.stagingPath, info) == nil {
			return err
		}
		p.addEntry(change, &p.replacements, func(*transaction) error { return change.installEntry() })
		return checkLinkCount(change.Path, info)
	case !p.used.HasSameContent(change.Path, filestamp.NewStamp(info)):
		return p.addSupersededChange(change, info)
	case change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED:
		_, err := p.addRemoval(change.Path, info, &p.removals)
		return err
	case change.Kind != pb.FileKind_FILE_KIND_DIRECTORY && !info.IsDir():
		return p.addReplacement(change, info)
	default:
		// The path changes its type.
		if isRemoved, err := p.addRemoval(change.Path, info, &p.creations); err != nil {
			return err
		} else if !isRemoved {
			return newChangedError(change.Path)
		}
	}
	if change.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		p.isNewDirectory[change.Path], p.directories = true, append(p.directories, change)
		p.creations = append(p.creations, func(x *transaction) error { return x.createDirectory(change) })
	} else if change.Kind != pb.FileKind_FILE_KIND_UNSPECIFIED {
		p.addEntry(change, &p.creations, func(x *transaction) error { return x.createEntry(change) })
	}
	return nil
}

// addEntry appends step to steps, unless change is a declared output.
func (p *installationPlan) addEntry(change *stagedChange, steps *[]installationStep, step installationStep) {
	if p.isOutput[change.Path] && change.Artifact != nil {
		steps = &p.outputs
	}
	*steps = append(*steps, step)
}

// addSupersededChange handles a path that another process has written, and that now has info.
func (p *installationPlan) addSupersededChange(change *stagedChange, info fs.FileInfo) error {
	switch {
	case p.isOutput[change.Path] || change.IsUpdate:
	case change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED:
		p.addKeptPath(change.Path)
		return nil
	case change.Kind == pb.FileKind_FILE_KIND_REGULAR && info.Mode().IsRegular():
		p.superseded = append(p.superseded, change)
		return nil
	}
	return newChangedError(change.Path)
}

func (p *installationPlan) addKeptPath(filePath string) {
	p.notices = append(p.notices, fmt.Sprintf("%s is not removed, because another process has written it meanwhile", filePath))
}

func checkLinkCount(filePath string, info fs.FileInfo) error {
	if filestamp.CountLinks(info) > 1 {
		return fmt.Errorf("%s has further hard links", filePath)
	}
	return nil
}

// addReplacement fails if a new inode at the path of change would differ from a write to the old one, which has info.
func (p *installationPlan) addReplacement(change *stagedChange, info fs.FileInfo) error {
	found := p.used.GetFact(change.Path)
	if change.Kind == pb.FileKind_FILE_KIND_REGULAR && info.Mode().IsRegular() {
		if err := checkLinkCount(change.Path, info); err != nil {
			return err
		}
		if change.Permissions == found.Permissions {
			change.presentMode = new(info.Mode().Perm())
		}
	}
	p.displacedProofs[string(found.Proof)] = true
	p.addEntry(change, &p.replacements, func(x *transaction) error { return x.displaceEntry(change.Path, info, change.installEntry) })
	return checkExclusiveUse(change.Path, info)
}

// addRemoval appends to steps the removal of what the run has found at filePath, which has info, and below it. It reports whether that is all.
func (p *installationPlan) addRemoval(filePath string, info fs.FileInfo, steps *[]installationStep) (isRemoved bool, err error) {
	found := p.used.GetFact(filePath)
	if !p.used.HasSameContent(filePath, filestamp.NewStamp(info)) {
		p.addKeptPath(filePath)
		return false, nil
	}
	if !info.IsDir() {
		p.displacedProofs[string(found.Proof)] = true
		*steps = append(*steps, func(x *transaction) error {
			return x.displaceEntry(filePath, info, func() error { return os.Remove(filePath) })
		})
		return true, checkExclusiveUse(filePath, info)
	}
	entries, err := os.ReadDir(filePath)
	if err != nil {
		return false, err
	}
	isRemoved = true
	for _, entry := range entries {
		entryInfo, err := entry.Info()
		if err != nil {
			return false, err
		}
		isEntryRemoved, err := p.addRemoval(path.Join(filePath, entry.Name()), entryInfo, steps)
		if err != nil {
			return false, err
		}
		isRemoved = isRemoved && isEntryRemoved
	}
	if isRemoved {
		*steps = append(*steps, func(x *transaction) error { return x.removeDirectory(filePath, info.Mode()) })
	}
	return isRemoved, nil
}

// applyChanges moves the superseded changes to preserved.
func (p *installationPlan) applyChanges(x *transaction, staged StagedChanges, preserved *preservedFiles) error {
	for _, change := range staged {
		// The command may have renamed the file, whose content a power loss would not have taken.
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Size > 0 && p.displacedProofs[string(change.Proof)] {
			if err := syncFile(change.stagingPath); err != nil {
				return err
			}
		}
	}
	for _, step := range p.listSteps() {
		if err := step(x); err != nil {
			return err
		}
	}
	for _, change := range p.superseded {
		preservedPath, err := preserved.newPath(change.Path)
		if err != nil {
			return err
		}
		if err := os.Rename(change.stagingPath, preservedPath); err != nil {
			return err
		}
		p.notices = append(p.notices, fmt.Sprintf("another process has written %s meanwhile, so the command's version is in %s", change.Path, preservedPath))
	}
	if err := setDirectoryTimes(staged, p.used, p.isOutput, p.runTime); err != nil {
		return err
	}
	for _, change := range slices.Backward(p.directories) {
		if err := x.setDirectoryPermissions(change.Path, change.getMode()); err != nil {
			return err
		}
	}
	return nil
}

func syncFile(filePath string) error {
	file, err := os.Open(filePath)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// setDirectoryTimes makes the directories that belong to a run no newer than the outputs of the runs that have followed it.
func setDirectoryTimes(staged StagedChanges, used userfiles.UsedFacts, isOutput map[string]bool, runTime time.Time) error {
	directories := map[string]bool{}
	for _, change := range staged {
		// Any other directory among the changes has only got a new mode.
		if change.Kind == pb.FileKind_FILE_KIND_DIRECTORY && (isOutput[change.Path] || used.GetFact(change.Path).GetKind() != change.Kind) {
			directories[change.Path] = true
		}
		if parent := path.Dir(change.Path); isOutput[parent] {
			directories[parent] = true
		}
	}
	for directory := range directories {
		if err := os.Chtimes(directory, runTime, runTime); err != nil {
			return err
		}
	}
	return nil
}
