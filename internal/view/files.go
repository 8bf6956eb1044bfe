package view

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"allstop/internal/filetree"
	"allstop/internal/pb"
)

// writeNode creates path as node, without the children of a directory.
func (s *Store) writeNode(ctx context.Context, path string, node *filetree.Node) error {
	switch {
	case node.Link != "":
		return os.Symlink(node.Link, path)
	case node.File == nil:
		return os.Mkdir(path, node.GetPermissions())
	case node.Pack == nil:
		return s.CopyFile(ctx, node.File, path)
	}
	content, err := s.ReadFile(ctx, node.Pack)
	if err != nil {
		return err
	}
	content = content[node.PackOffset:][:node.File.Size]
	if digest := sha256.Sum256(content); !bytes.Equal(digest[:], node.File.Digest) {
		return fmt.Errorf("its content in a pack has digest %x, expected %x", digest, node.File.Digest)
	}
	return os.WriteFile(path, content, node.GetPermissions())
}

// ExportFiles writes what the command has looked up in its tree below inputs, and what it has written there below
// outputs, both under their absolute paths. storeFile is as for ListChanges.
func (s *Session) ExportFiles(ctx context.Context, inputs, outputs string, storeFile func(*os.File) (*pb.ArtifactRef, error)) error {
	changes, err := s.ListChanges(storeFile)
	changedTree, applyErr := s.tree.ApplyChanges(changes)
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(maxTransferCount)
	// No path is below a link.
	exportPath := func(tree *filetree.Tree, name, directory string) {
		node, path := tree.FindNode(name), filepath.Join(directory, name)
		transfers.Go(func() error {
			if node == nil || !tree.ContainsPath(name) {
				return nil
			} else if node.IsDirectory() {
				return os.MkdirAll(path, 0o755)
			}
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), s.store.writeNode(ctx, path, node))
		})
	}
	accesses := s.ListAccesses()
	for _, name := range slices.Concat(s.tree.Roots, accesses.Listed, accesses.Found) {
		exportPath(s.tree, name, inputs)
	}
	for _, change := range changes {
		exportPath(changedTree, change.Path, outputs)
	}
	return errors.Join(err, applyErr, transfers.Wait())
}
