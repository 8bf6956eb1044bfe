package userfilecache

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"allstop/internal/base/pb"
)

// View is the user's file system as one run of a command sees it: its hints, above the node's table. It is safe for concurrent use.
type View struct {
	Hints  *pb.FileHints
	table  *Table
	hinted factSet
	// kept is nil before KeepFacts.
	kept *sync.Map
}

// OpenView returns the view for the argument hints of run_on_user_files.
func (t *Table) OpenView(encodedHints []byte) (*View, error) {
	v := &View{Hints: &pb.FileHints{}, table: t, hinted: newFactSet()}
	if err := DecodeMessage(encodedHints, v.Hints); err != nil {
		return nil, err
	}
	v.hinted.addAnswer(&pb.FileAnswer{Facts: v.Hints.Facts, Filters: v.Hints.Filters})
	t.applyInvalidations(v.Hints.Invalidations)
	return v, nil
}

// FindFact returns the fact of the entry name in directory, or nil if that is absent. remainingPath is what the command will look up below it.
func (v *View) FindFact(ctx context.Context, directory, name, remainingPath string) (fact *pb.FileFact, err error) {
	if fact = v.hinted.findChild(directory, name); fact == nil && v.kept == nil {
		v.table.mutex.RLock()
		fact = v.table.findChild(directory, name)
		v.table.mutex.RUnlock()
	}
	if fact == nil {
		fact, err = v.resolveKey(ctx, key{pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP, directory + "/" + name, 0}, remainingPath)
	}
	if fact.GetKind() == pb.FileKind_FILE_KIND_UNSPECIFIED {
		return nil, err
	}
	return fact, nil
}

// ListDirectory returns the listing of the directory at path. Its text is not empty if the client withholds the entries.
func (v *View) ListDirectory(ctx context.Context, path string) (*pb.FileFact, error) {
	return v.resolveKey(ctx, key{pb.FileQueryKind_FILE_QUERY_KIND_LISTING, path, 0}, "")
}

// KeepFacts makes all later lookups of one path return the same fact. It must not be concurrent with a lookup.
func (v *View) KeepFacts() { v.kept = cmp.Or(v.kept, &sync.Map{}) }

func (v *View) resolveKey(ctx context.Context, k key, remainingPath string) (fact *pb.FileFact, err error) {
	if fact = v.hinted.findFact(k); fact != nil {
		return fact, nil
	}
	if fact, err = v.table.resolveQuery(ctx, &pb.FileQuery{Kind: k.kind, Path: k.path, RemainingPath: remainingPath}); fact == nil {
		return nil, cmp.Or(err, fmt.Errorf("the client's answer has no fact for %q", k.path))
	}
	if v.kept != nil {
		first, _ := v.kept.LoadOrStore(k, fact)
		fact = first.(*pb.FileFact)
	}
	return fact, nil
}

// LocateContent returns a version of fact that has content or an artifact. lostArtifact is nil, or that of an earlier result.
func (v *View) LocateContent(ctx context.Context, fact *pb.FileFact, lostArtifact *pb.ArtifactRef) (*pb.FileFact, error) {
	if lostArtifact == nil && (fact.Artifact != nil || fact.Content != nil) {
		return fact, nil
	}
	located, err := v.table.resolveQuery(ctx, &pb.FileQuery{
		Kind: pb.FileQueryKind_FILE_QUERY_KIND_CONTENT, Path: fact.Path, FactId: fact.Id, LostArtifact: lostArtifact,
		IsPrivate: v.hinted.findChild(SplitPath(fact.Path)) == fact,
	})
	if located == nil && err == nil {
		err = ErrNoContent
	}
	return located, err
}

// RefreshDirectoryTime returns a version of fact, that of a directory, whose modification time is no older than the hints.
// Each output changes that time, so no cache keeps it up to date.
func (v *View) RefreshDirectoryTime(ctx context.Context, fact *pb.FileFact) (*pb.FileFact, error) {
	if v.hinted.findChild(SplitPath(fact.Path)) == fact || fact.ModifiedNs != 0 && IsSystemPath(fact.Path) {
		return fact, nil
	}
	v.table.mutex.RLock()
	sendQuery := v.table.sendQuery
	v.table.mutex.RUnlock()
	answers, err := exchangeMessages(ctx, sendQuery, &pb.FileQuery{Kind: pb.FileQueryKind_FILE_QUERY_KIND_DIRECTORY_TIME, Path: fact.Path, IsPrivate: true})
	if err != nil {
		return nil, fmt.Errorf("ask the client: %w", err)
	}
	refreshed := fact.CloneVT()
	for _, present := range answers[0].Facts {
		refreshed.ModifiedNs = present.ModifiedNs
	}
	return refreshed, nil
}
