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

	"allstop/internal/interpreter"
	"allstop/internal/pb"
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
// symbolic link, and no file is replaced until all paths have been checked and all downloads have succeeded.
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
		if err := checkOutputPath(root, filepath.Join(stagingDirectory, "paths"), path); err != nil {
			return newWriteError(path, err)
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentDownloadCount)
	for index, path := range paths {
		group.Go(func() error {
			if err := download(groupCtx, outputs[path], filepath.Join(stagingDirectory, strconv.Itoa(index))); err != nil {
				return fmt.Errorf("download output %q: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, path := range paths {
		err := root.MkdirAll(filepath.Dir(path), 0o777)
		if err == nil {
			err = root.Rename(filepath.Join(filepath.Base(stagingDirectory), strconv.Itoa(index)), path)
		}
		if err != nil {
			return newWriteError(path, err)
		}
	}
	return nil
}

// checkOutputPath checks that path can be a file in root. It creates an empty file with that path below
// trialDirectory, because only the file system knows which names it accepts and which it equates.
func checkOutputPath(root *os.Root, trialDirectory, path string) error {
	if !filepath.IsLocal(path) || filepath.Clean(path) == "." {
		return errors.New("expected a relative path that stays inside its directory")
	}
	if info, err := root.Lstat(path); err == nil && info.IsDir() {
		return errors.New("a directory has this path; remove it")
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
