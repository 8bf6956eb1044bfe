package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/store/archive"
)

// concurrentDownloadCount hides the round trips of many small outputs.
const concurrentDownloadCount = 16

type downloadFunction = func(ctx context.Context, ref *pb.ArtifactRef, path string) error

// WriteOutputs writes every artifact of a build's result below directory, and returns the number of
// files. An error of the result's keys or of directory is a *ProgramError.
func (c *Client) WriteOutputs(ctx context.Context, result *pb.Value, directory string) (fileCount int, err error) {
	outputs, err := interpreter.ListOutputs(result)
	if err != nil {
		return 0, &ProgramError{err}
	}
	return len(outputs), writeOutputs(ctx, c.DownloadArtifact, outputs, directory)
}

// writeOutputs downloads outputs into directory. No path can write outside it, by ".." or through a
// symbolic link, and no file is replaced until all paths have been checked and all downloads have succeeded. An error leaves directory as it was.
func writeOutputs(ctx context.Context, download downloadFunction, outputs map[string]*pb.ArtifactRef, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return &ProgramError{err}
	}
	defer root.Close()
	stagingDirectory, err := os.MkdirTemp(directory, ".allstop-")
	if err != nil {
		return &ProgramError{fmt.Errorf("write to the output directory: %w", err)}
	}
	defer os.RemoveAll(stagingDirectory)
	paths := slices.Sorted(maps.Keys(outputs))
	newWriteError := func(path string, err error) error {
		return &ProgramError{fmt.Errorf("write output %q to %s: %w", path, directory, err)}
	}
	for _, path := range paths {
		if err := checkOutputPath(root, filepath.Join(stagingDirectory, "paths"), path, outputs[path].GetKind()); err != nil {
			return newWriteError(path, err)
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentDownloadCount)
	for index, path := range paths {
		group.Go(func() error {
			stagedPath := filepath.Join(stagingDirectory, strconv.Itoa(index))
			if err := download(groupCtx, outputs[path], stagedPath); err != nil {
				return fmt.Errorf("download output %q: %w", path, err)
			}
			if err := archive.UnpackFile(stagedPath, outputs[path].GetKind()); err != nil {
				return newWriteError(path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var entries []outputEntry
	for index, path := range paths {
		err := walkStagedOutput(root, filepath.Base(stagingDirectory)+"/"+strconv.Itoa(index), path, func(entry outputEntry) error {
			entries = append(entries, entry)
			return checkReplacement(root, entry.destination, entry.isDirectory)
		})
		if err != nil {
			return newWriteError(path, err)
		}
	}
	if path, err := installOutputs(root, filepath.Base(stagingDirectory), entries); err != nil {
		return newWriteError(path, err)
	}
	return nil
}

// walkStagedOutput visits the output at stagedPath and all below it, each with its destination below path.
func walkStagedOutput(root *os.Root, stagedPath, path string, visit func(outputEntry) error) error {
	absolutePath := filepath.Join(root.Name(), stagedPath)
	return filepath.WalkDir(absolutePath, func(child string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		suffix := child[len(absolutePath):]
		return visit(outputEntry{stagedPath + suffix, filepath.Clean(path + suffix), entry.IsDir()})
	})
}

// checkReplacement refuses to replace a directory with anything else, which would remove the user's files, and to replace a special file.
func checkReplacement(root *os.Root, destination string, isDirectory bool) error {
	switch info, err := root.Lstat(destination); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir() && !isDirectory:
		return fmt.Errorf("a directory has the path %q; remove it", destination)
	case !info.IsDir() && isDirectory:
		return fmt.Errorf("a file has the path %q; remove it", destination)
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeDevice) != 0:
		return fmt.Errorf("a FIFO, socket or device has the path %q; remove it", destination)
	}
	return nil
}

// checkOutputPath checks that path can be an output of kind in root. It creates an empty file with that path below
// trialDirectory, because only the file system knows which names it accepts and which it equates.
func checkOutputPath(root *os.Root, trialDirectory, path string, kind pb.ArtifactKind) error {
	if !filepath.IsLocal(path) || filepath.Clean(path) == "." {
		return errors.New("expected a relative path that stays inside its directory")
	}
	if err := checkReplacement(root, path, kind == pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY); err != nil {
		return err
	}
	trialPath := filepath.Join(trialDirectory, path)
	if err := os.MkdirAll(filepath.Dir(trialPath), 0o777); err != nil {
		return err
	}
	file, err := os.OpenFile(trialPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666)
	if errors.Is(err, fs.ErrExist) {
		return errors.New("on this file system, another output names the same file")
	} else if err != nil {
		return err
	}
	return file.Close()
}
