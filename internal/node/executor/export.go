package executor

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"allstop/internal/command"
	"allstop/internal/pb"
	"allstop/internal/view"
)

// exporter writes the files of `allstop export` for one command that is frozen or has ended.
type exporter struct {
	*Executor
	request *pb.CommandRequest
	process *command.Command
	// session is needed if request has a view.
	session *view.Session
}

// writeExport takes the inputs from the store, because the command may have changed its copies.
func (x exporter) writeExport(ctx context.Context, directory string) error {
	stdout, stderr := x.process.ReadOutput()
	inputs, outputs := filepath.Join(directory, "inputs"), filepath.Join(directory, "outputs")
	writeFiles, roots := x.writeDeclaredFiles, []string(nil)
	if x.request.View != nil {
		writeFiles, roots = x.writeTreeFiles, x.session.GetTree().Roots
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "stdout"), stdout, 0o644), os.WriteFile(filepath.Join(directory, "stderr"), stderr, 0o644),
		os.WriteFile(filepath.Join(directory, "rerun.sh"), formatRerunScript(x.request, roots), 0o755),
		os.Mkdir(inputs, 0o755), os.Mkdir(outputs, 0o755), writeFiles(ctx, inputs, outputs))
}

func (x exporter) writeDeclaredFiles(ctx context.Context, inputs, outputs string) error {
	// As for any failure, an invalid output counts as missing.
	result := &pb.CommandResult{ExitCode: 1}
	if err := x.storeOutputs(&Job{Request: x.request}, x.process, result); err != nil {
		return err
	}
	return errors.Join(x.copyInputs(ctx, x.request, inputs), x.copyInputs(ctx, &pb.CommandRequest{Inputs: result.Outputs}, outputs))
}

// writeTreeFiles writes what the command has looked up in its tree, and what it has written there, under their absolute paths.
func (x exporter) writeTreeFiles(ctx context.Context, inputs, outputs string) error {
	tree, accesses := x.session.GetTree(), x.session.ListAccesses()
	var entries []*pb.TreeEntry
	for _, path := range slices.Concat(tree.Roots, accesses.Listed, accesses.Found) {
		switch node := tree.FindNode(path); {
		case node == nil || !tree.ContainsPath(path):
		case node.File != nil:
			entries = append(entries, &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_File{File: node.File}})
		case node.Link != "":
			entries = append(entries, &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_Link{Link: node.Link}})
		default:
			entries = append(entries, &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_Directory{Directory: true}})
		}
	}
	changes, err := x.session.ListChanges(x.storeFile)
	return errors.Join(err, x.createEntries(ctx, entries, inputs), x.createEntries(ctx, changes, outputs))
}

// createEntries requires that no entry is below a link.
func (x exporter) createEntries(ctx context.Context, entries []*pb.TreeEntry, directory string) error {
	return forEachInParallel(ctx, entries, func(ctx context.Context, entry *pb.TreeEntry) error {
		path := filepath.Join(directory, entry.Path)
		switch kind := entry.Kind.(type) {
		case *pb.TreeEntry_File:
			return x.Artifacts.CopyToFile(ctx, x.Build, kind.File, path)
		case *pb.TreeEntry_Link:
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.Symlink(kind.Link, path))
		case *pb.TreeEntry_Directory:
			return os.MkdirAll(path, 0o755)
		}
		return nil
	})
}
