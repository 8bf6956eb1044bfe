package fileview

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

// ExportDeclaredFiles adds to the directory inputs of ExportFiles what the command was given but has not looked up: the rest of its
// tree, or the declared inputs among a user's files.
func (s *Session) ExportDeclaredFiles(ctx context.Context, inputs string) error {
	// The paths come from the build, and inputs has links.
	root, err := os.OpenRoot(inputs)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, fact := range s.listDeclaredFiles() {
		if !slices.ContainsFunc(s.GetRoots(), func(directory string) bool { return filetree.IsWithin(fact.Path, directory) }) {
			continue
		}
		if _, err := root.Lstat("." + fact.Path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := s.exportDeclaredFile(ctx, root, fact); err != nil {
			return &fs.PathError{Op: "export", Path: fact.Path, Err: err}
		}
	}
	return nil
}

func (s *Session) listDeclaredFiles() (facts []*pb.FileFact) {
	if s.tree == nil {
		return slices.DeleteFunc(slices.Clone(s.userFiles.Hints.Facts), func(fact *pb.FileFact) bool { return !isRegular(fact) })
	}
	var addChildren func(directory string, node *filetree.Node)
	addChildren = func(directory string, node *filetree.Node) {
		for name, child := range node.IterateChildren() {
			if facts = append(facts, describeNode(directory+"/"+name, child)); child.IsDirectory() {
				addChildren(directory+"/"+name, child)
			}
		}
	}
	addChildren("", s.tree.Top)
	return facts
}

func (s *Session) exportDeclaredFile(ctx context.Context, root *os.Root, fact *pb.FileFact) error {
	name := "." + fact.Path
	switch err := root.MkdirAll(path.Dir(name), 0o755); {
	case err != nil:
		return err
	case fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY:
		return root.Mkdir(name, 0o755)
	case fact.Kind == pb.FileKind_FILE_KIND_LINK:
		return root.Symlink(fact.Text, name)
	}
	cached, err := s.source.provideFile(ctx, fact, "")
	if err != nil {
		// The client of an ended build cannot upload. rerun.sh then takes the file from its own machine.
		if s.tree == nil {
			return ctx.Err()
		}
		return err
	}
	input, err := os.Open(cached.path)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, getPermissions(fact)|0o400)
	if err != nil {
		return err
	}
	_, err = io.Copy(sparse.NewWriter(output), input)
	return errors.Join(err, output.Close())
}
