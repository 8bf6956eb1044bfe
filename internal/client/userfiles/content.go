package userfiles

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// Each artifact costs a node a connection and a round trip. Small content therefore travels inside the answer, and a group
// of siblings as one artifact, their pack. Nodes pass an artifact on to each other, which reduces the load of the coordinator.
const (
	maxInlineSize = 64 << 10
	maxPackSize   = 2 << 20
)

// upload is a file whose content a node lacks.
type upload struct {
	node   *pathNode
	fact   *pb.FileFact
	digest []byte
	stamp  filestamp.Stamp
	// offset is that of the content in its pack.
	offset int
}

// prepareUpload returns nil unless node is a regular file on the disk, of which the pool has no copy other than lostArtifact.
func (a *answer) prepareUpload(node *pathNode, lostArtifact *pb.ArtifactRef) *upload {
	a.observeNode(node, a.startTime)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.fact.Kind != pb.FileKind_FILE_KIND_REGULAR || node.isPending || node.location != nil && !node.location.Artifact.EqualVT(lostArtifact) {
		return nil
	}
	return &upload{node: node, fact: node.fact, digest: node.digest, stamp: node.stamp}
}

// addContent adds a version of the queried fact with its content or an artifact, unless the disk does not have that content.
func (a *answer) addContent(ctx context.Context, node *pathNode, query *pb.FileQuery) error {
	fact := a.observeNode(node, a.startTime)
	if fact.Id != query.FactId || fact.Kind != pb.FileKind_FILE_KIND_REGULAR {
		return nil
	}
	// Several nodes may ask for one file, or for members of one group.
	isGroup, owner := isSibling(fact) && !query.IsPrivate, node
	if isGroup {
		owner = node.parent
	}
	owner.uploadMutex.Lock()
	defer owner.uploadMutex.Unlock()
	first := a.prepareUpload(node, query.LostArtifact)
	switch {
	case first == nil && node.hasPendingFact():
		return nil
	case first == nil:
		a.addFact(node, fact)
		return nil
	case !isGroup && fact.Size > maxInlineSize:
		return a.uploadFile(ctx, first, query.LostArtifact != nil)
	}
	members := []*upload{first}
	if isGroup {
		for _, sibling := range a.listSiblings(node) {
			if member := a.prepareUpload(sibling, query.LostArtifact); sibling != node && member != nil && isSibling(member.fact) && member.fact.Artifact == nil {
				members = append(members, member)
			}
		}
	}
	return a.uploadGroup(ctx, members)
}

func (a *answer) uploadFile(ctx context.Context, file *upload, isLost bool) error {
	source := artifact.Source{
		Name: file.node.path, Artifact: &pb.ArtifactRef{Digest: file.digest, Size: file.fact.Size},
		Open: file.openFile,
	}
	remembered := a.state.findFile(file.node.path, file.stamp)
	if remembered != nil && !isLost {
		source.Artifact = remembered.Artifact
	}
	refs, err := a.config.Upload(ctx, []artifact.Source{source})
	if errors.Is(err, artifact.ErrCorrupt) || errors.Is(err, filestamp.ErrChanged) || isAbsenceError(err) {
		// The verification will find that the file has changed.
		return nil
	} else if err != nil {
		return err
	}
	if a.addLocation(file, refs[0]); remembered != nil {
		a.state.rememberFile(file.node.path, file.stamp, file.fact.Proof, refs[0])
	}
	return nil
}

// uploadGroup leaves out the members that have changed, or do not fit.
func (a *answer) uploadGroup(ctx context.Context, candidates []*upload) error {
	var pack []byte
	var members []*upload
	for _, member := range candidates {
		if len(pack)+int(member.fact.Size) > maxPackSize {
			continue
		}
		if content := member.readContent(); content != nil {
			member.offset, members, pack = len(pack), append(members, member), append(pack, content...)
		}
	}
	if len(pack) <= maxInlineSize {
		for _, member := range members {
			located := member.fact.CloneVT()
			located.Artifact, located.Content = nil, append([]byte{}, pack[member.offset:][:located.Size]...)
			a.markCached(member.node, member.fact)
			a.message.Facts = append(a.message.Facts, located)
		}
		return nil
	}
	refs, err := a.config.Upload(ctx, []artifact.Source{artifact.NewContentSource(members[0].node.path, pack)})
	for index := 0; index < len(members) && err == nil; index++ {
		a.addLocation(members[index], refs[0])
	}
	return err
}

// judgedFile returns only bytes that its descriptor had with stamp, for which the file was found sendable.
type judgedFile struct {
	file  *os.File
	stamp filestamp.Stamp
}

func (u *upload) openFile() (io.ReadCloser, error) {
	file, err := filestamp.OpenFile(u.node.path)
	return judgedFile{file, u.stamp}, err
}

func (f judgedFile) Close() error { return f.file.Close() }

func (f judgedFile) Read(buffer []byte) (int, error) {
	size, err := f.file.Read(buffer)
	if info, statErr := f.file.Stat(); statErr != nil || filestamp.NewStamp(info) != f.stamp {
		return 0, filestamp.ErrChanged
	}
	return size, err
}

// readContent returns nil if the file no longer has its digest.
func (u *upload) readContent() []byte {
	file, err := filestamp.OpenFile(u.node.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content := make([]byte, u.fact.Size)
	if _, err := io.ReadFull(file, content); err != nil || !bytes.Equal(new(sha256.Sum256(content))[:], u.digest) {
		return nil
	}
	return content
}

func (a *answer) addLocation(file *upload, ref *pb.ArtifactRef) {
	located := file.fact.CloneVT()
	located.Artifact, located.ArtifactOffset = ref, uint32(file.offset)
	file.node.mutex.Lock()
	if file.node.fact == file.fact {
		file.node.location = located
	}
	file.node.mutex.Unlock()
	a.markCached(file.node, file.fact)
	a.message.Facts = append(a.message.Facts, located)
}
