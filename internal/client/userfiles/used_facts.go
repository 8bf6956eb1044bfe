package userfiles

import (
	"bytes"
	"os"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// UsedFacts is the state in which one run has found the files, links and directories that it has looked up.
type UsedFacts struct {
	server *Server
	facts  map[string]*pb.FileFact
}

// IndexUsedFacts returns the facts of the run by their paths.
func (v *Verification) IndexUsedFacts() UsedFacts {
	used := UsedFacts{server: v.server, facts: make(map[string]*pb.FileFact, len(v.factIDs))}
	for _, id := range v.factIDs {
		// VerifyReport has found each id.
		if record, _ := v.server.findRecord(id); record.fact.Kind != pb.FileKind_FILE_KIND_LISTING {
			used.facts[record.node.path] = record.fact
		}
	}
	return used
}

// GetFact returns nil if the run has not found anything at path.
func (u UsedFacts) GetFact(path string) *pb.FileFact { return u.facts[path] }

// HasSameContent reports whether path, whose status is stamp, has the type and the content or link target that the run has found.
// It compares no timestamps, which also change without the content, and depend on the clock of the file system.
func (u UsedFacts) HasSameContent(path string, stamp filestamp.Stamp) bool {
	switch fact := u.facts[path]; fact.GetKind() {
	case pb.FileKind_FILE_KIND_DIRECTORY:
		return stamp.IsDirectory()
	case pb.FileKind_FILE_KIND_LINK:
		target, err := os.Readlink(path)
		return err == nil && target == fact.Text
	case pb.FileKind_FILE_KIND_REGULAR:
		if !stamp.IsRegular() || stamp.Size != fact.Size {
			return false
		}
		hashed, err := u.server.state.hashFile(path, stamp)
		return err == nil && bytes.Equal(hashed.Proof, fact.Proof)
	}
	return !stamp.Exists()
}

// IsExpected reports whether path is a declared output of the build, or an ancestor of one.
func (u UsedFacts) IsExpected(path string) bool { return u.server.findNode(path).isExpected.Load() }
