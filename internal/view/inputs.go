package view

import (
	"cmp"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"allstop/internal/filetree"
	"allstop/internal/pb"
)

// ListInputs returns the artifacts for those of names that are files of tree, with absolute paths. It follows no link.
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

// materializeInputs creates the files of inputs concurrently, where a linker would look them up one after another. It uses none.
func (s *Session) materializeInputs(inputs []*pb.CommandFile) (err error) {
	var transfers errgroup.Group
	transfers.SetLimit(maxTransferCount)
	defer func() { err = cmp.Or(transfers.Wait(), err) }()
	for _, input := range inputs {
		parent := s.top
		for name := range strings.SplitSeq(input.Path[1:], "/") {
			e := parent.children[name]
			if e == nil {
				e = s.newChild(parent, name)
				if parent.addChild(e); !e.isDirectory {
					transfers.Go(func() error { return s.materializeEntry(e) })
				} else if err := s.materializeEntry(e); err != nil {
					return err
				}
			}
			parent = e
		}
	}
	return nil
}
