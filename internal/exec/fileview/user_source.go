package fileview

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/artifact"
)

// maxUploadCount bounds how often one use of a file asks the client for its content.
const maxUploadCount = 3

var errOtherContent = errors.New("its content does not match the client's proof")

// UserFiles is a user's file system, as one run of a command sees it. It is safe for concurrent use.
type UserFiles struct {
	*userfilecache.View
	// NodeName goes into the queries of a test.
	NodeName ids.Node
	store    *Store
	owner    string
	waits    waitMeter
}

// OpenUserFiles returns the file system that hints describes. hints is the argument of run_on_user_files with that name.
func (s *Store) OpenUserFiles(hints []byte) (*UserFiles, error) {
	config, err := s.getConfig()
	if err != nil {
		return nil, err
	}
	view, err := s.facts.OpenView(hints)
	if err != nil {
		return nil, err
	}
	if platform := runtime.GOOS + "/" + runtime.GOARCH; view.Hints.Platform != platform {
		return nil, fmt.Errorf("the node runs %s, and the client %s", platform, view.Hints.Platform)
	}
	return &UserFiles{View: view, store: s, owner: config.GetOwner()}, nil
}

// ComputeProof returns pb.FileFact.Proof for the build's owner.
func (u *UserFiles) ComputeProof(secret userfilecache.Secret) []byte {
	return secret.ComputeProof(u.owner)
}

// FetchInputs fetches the declared inputs concurrently. A linker would otherwise wait for them one at a time.
func (u *UserFiles) FetchInputs(ctx context.Context) {
	inputs := slices.DeleteFunc(slices.Clone(u.Hints.Facts), func(fact *pb.FileFact) bool { return !isRegular(fact) })
	var refs []*pb.ArtifactRef
	for _, input := range inputs {
		if input.Artifact != nil && !u.mayHaveLocalCopy(input) {
			refs = append(refs, input.Artifact)
		}
	}
	// A command that needs a file fetches it again, and gets the error. One request to each holder replaces one for each file.
	_ = u.store.artifacts.FetchPinned(ctx, u.store.build, refs...)
	_ = fetchFiles(ctx, u, inputs)
}

// mayHaveLocalCopy reports whether provideFile probably needs no transfer for fact.
func (u *UserFiles) mayHaveLocalCopy(fact *pb.FileFact) bool {
	_, isCached := u.store.files.slots.Load(newFileKey(fact))
	return isCached || matchesSystemFile(fact)
}

// matchesSystemFile reports whether the node's own file at the path of fact has its size.
// Only system paths count, because any other path may be on a slow network file system.
func matchesSystemFile(fact *pb.FileFact) bool {
	return userfilecache.IsSystemPath(fact.Path) && filestamp.ReadStamp(fact.Path).Size == fact.Size
}

func (u *UserFiles) findFile(ctx context.Context, e *entry, remainingPath string) (*pb.FileFact, error) {
	defer u.waits.beginWait()()
	return u.FindFact(ctx, e.parent.path, e.getName(), remainingPath)
}

func (u *UserFiles) listDirectory(ctx context.Context, e *entry) ([]*pb.DirectoryEntry, error) {
	defer u.waits.beginWait()()
	listing, err := u.ListDirectory(ctx, e.path)
	if e.listingID = listing.GetId(); listing.GetText() != "" {
		err = errors.New(listing.Text)
	}
	return listing.GetEntries(), err
}

func (u *UserFiles) provideFile(ctx context.Context, fact *pb.FileFact, linkPath string) (*cachedFile, error) {
	defer u.waits.beginWait()()
	matchesContent := func(file *cachedFile) bool { return bytes.Equal(u.ComputeProof(file.secret), fact.Proof) }
	verifyContent := func(file *cachedFile) error {
		content, err := os.Open(file.path)
		if err != nil {
			return err
		}
		defer content.Close()
		secret, size, err := userfilecache.ComputeSecret(content)
		if file.secret = secret; err == nil && (size != fact.Size || !matchesContent(file)) {
			err = errOtherContent
		}
		return err
	}
	return u.store.provideFile(ctx, fileRequest{key: newFileKey(fact), matchesContent: matchesContent, linkPath: linkPath, writeContent: func(file *cachedFile) error {
		if matchesSystemFile(fact) {
			if copyFile(fact.Path, file.path) == nil && verifyContent(file) == nil {
				return nil
			}
			_ = os.Remove(file.path) // It may be absent.
		}
		if err := u.downloadFile(ctx, fact, file.path); err != nil {
			return err
		}
		return verifyContent(file)
	}})
}

// downloadFile creates path with the content of fact, which the client uploads if the pool lacks it or has lost it.
func (u *UserFiles) downloadFile(ctx context.Context, fact *pb.FileFact, path string) (err error) {
	var lostArtifact *pb.ArtifactRef
	for range maxUploadCount {
		var located *pb.FileFact
		if located, err = u.LocateContent(ctx, fact, lostArtifact); err != nil {
			return err
		}
		if err = u.writeContent(ctx, located, path); !errors.Is(err, artifact.ErrLost) {
			return err
		}
		lostArtifact = located.Artifact
	}
	return err
}

func (u *UserFiles) writeContent(ctx context.Context, fact *pb.FileFact, path string) (err error) {
	content, store := fact.Content, u.store
	if content == nil {
		if err := store.artifacts.FetchPinned(ctx, store.build, fact.Artifact); err != nil {
			return err
		}
		if fact.Artifact.Size == fact.Size {
			return store.artifacts.CopyToFile(ctx, store.build, fact.Artifact, path)
		}
		if content, err = store.readPackedFile(ctx, fact.Artifact, fact.ArtifactOffset, fact.Size); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content, 0o600)
}

// copyFile creates the file target, with the permissions of the regular file source.
func copyFile(source, target string) error {
	input, err := openRegularFile(source)
	if err != nil {
		return err
	}
	defer input.Close()
	return writeCopy(input, target)
}

func writeCopy(input *os.File, target string) error {
	info, err := input.Stat()
	if err != nil {
		return err
	}
	output, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm()|0o400)
	if err != nil {
		return err
	}
	_, err = io.CopyN(sparse.NewWriter(output), input, info.Size())
	return errors.Join(err, output.Close())
}

// ListUses returns a report with what the command has used so far of its user's files.
func (s *Session) ListUses() *pb.FileReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := &pb.FileReport{FactIds: make([]uint32, 0, len(s.entries)), UsedNetwork: s.usedNetwork, TouchedDirectories: s.touchedDirectories}
	s.addUses(report)
	for _, e := range s.entries {
		if e.isLocked {
			report.LockedFactIds = append(report.LockedFactIds, e.fact.Id)
		}
	}
	return report
}

// addUses adds the session's entries to report. It sorts report.FactIds, which compress best in that order.
func (s *Session) addUses(report *pb.FileReport) {
	for _, e := range s.entries {
		if e.parent.isDirectory && e.isOnlyFailedAncestor() {
			addUse(report, e.parent.fact, e.getName()+"/", nil)
		} else if e.parent.isDirectory {
			addUse(report, e.parent.fact, e.getName(), e.fact)
		}
		if e.listingID != 0 {
			report.FactIds = append(report.FactIds, e.listingID)
		}
	}
	if s.top.listingID != 0 {
		report.FactIds = append(report.FactIds, s.top.listingID)
	}
	slices.Sort(report.FactIds)
}

// addUse adds the lookup of name in directory to report. fact is its result, or nil if name was absent.
func addUse(report *pb.FileReport, directory *pb.FileFact, name string, fact *pb.FileFact) {
	if fact != nil {
		report.FactIds = append(report.FactIds, fact.Id)
	} else {
		report.MissedDirectoryIds, report.MissedNames = append(report.MissedDirectoryIds, directory.Id), append(report.MissedNames, name)
	}
}
