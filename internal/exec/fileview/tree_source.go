package fileview

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// treeSource provides a tree to one command.
type treeSource struct {
	store *Store
	owner string
	tree  *filetree.Tree
	// groupUseCounts counts the files that the command has looked up.
	groupUseCounts map[siblingGroup]int
}

func (s *treeSource) findFile(_ context.Context, e *entry, _ string) (*pb.FileFact, error) {
	s.prefetchSiblings(e)
	return describeNode(e.path, e.node), nil
}

func getNodeKind(node *filetree.Node) pb.FileKind {
	switch {
	case node.IsDirectory():
		return pb.FileKind_FILE_KIND_DIRECTORY
	case node.File != nil:
		return pb.FileKind_FILE_KIND_REGULAR
	}
	return pb.FileKind_FILE_KIND_LINK
}

// describeNode returns nil if node is nil. The Proof of a file begins with its digest.
func describeNode(name string, node *filetree.Node) *pb.FileFact {
	if node == nil {
		return nil
	}
	fact := &pb.FileFact{Path: name, Kind: getNodeKind(node), Permissions: uint32(node.GetPermissions()), ModifiedNs: node.ModifiedNs, Text: node.Link}
	if fact.Size, fact.Proof = node.File.GetSize(), node.File.GetDigest(); node.Pack != nil {
		// Knowing the digest of a packed file does not prove that the user has its content, so the proof includes the pack.
		fact.Proof = fmt.Appendf(nil, "%s%s%d", fact.Proof, node.Pack.Digest, node.PackOffset)
	}
	return fact
}

func (s *treeSource) listDirectory(_ context.Context, e *entry) (listing []*pb.DirectoryEntry, _ error) {
	for name, child := range e.node.IterateChildren() {
		listing = append(listing, &pb.DirectoryEntry{Name: name, Kind: getNodeKind(child)})
	}
	return listing, nil
}

func (s *treeSource) provideFile(ctx context.Context, fact *pb.FileFact, linkPath string) (*cachedFile, error) {
	key := newFileKey(fact)
	key.owner, key.content = s.owner, string(fact.Proof)
	return s.store.provideFile(ctx, fileRequest{key: key, linkPath: linkPath, writeContent: func(file *cachedFile) error {
		node := s.tree.FindNode(fact.Path)
		if node.Pack == nil {
			return s.store.artifacts.CopyToFile(ctx, s.store.build, node.File, file.path)
		}
		content, err := s.store.readPackedFile(ctx, node.Pack, node.PackOffset, node.File.Size)
		if err != nil {
			return err
		}
		if digest := sha256.Sum256(content); !bytes.Equal(digest[:], node.File.Digest) {
			return fmt.Errorf("its content in a pack has digest %x, expected %x", digest, node.File.Digest)
		}
		return os.WriteFile(file.path, content, 0o600)
	}})
}

// readPackedFile returns size bytes of pack from offset on. The files of one pack are usually needed together.
func (s *Store) readPackedFile(ctx context.Context, pack *pb.ArtifactRef, offset uint32, size int64) ([]byte, error) {
	content, isCached := s.packs.findPack(pack)
	if !isCached {
		var err error
		if content, err = s.artifacts.ReadArtifact(ctx, s.build, pack); err != nil {
			return nil, err
		}
		s.packs.addPack(pack, content)
	}
	if size < 0 || size > int64(len(content))-int64(offset) {
		return nil, fmt.Errorf("it has %d bytes at offset %d of a pack, expected them within its %d bytes", size, offset, len(content))
	}
	return content[offset:][:size], nil
}

// ListInputs returns the absolute path and the artifact of each of names that is a file of
// tree. A relative name is resolved in workPath. It follows no link.
func ListInputs(tree *filetree.Tree, workPath string, names []string) (inputs []*pb.CommandFile) {
	for _, name := range names {
		if !path.IsAbs(name) {
			name = workPath + "/" + name
		}
		name = path.Clean(name)
		if ref := tree.FindNode(name).GetArtifact(); ref != nil {
			inputs = append(inputs, &pb.CommandFile{Path: name, Artifact: ref})
		}
	}
	return inputs
}
