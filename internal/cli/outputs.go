package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/interpreter"
	"allstop/internal/pb"
)

// concurrentDownloadCount hides the round trips of many small outputs.
const concurrentDownloadCount = 16

type downloadFunction = func(ctx context.Context, ref *pb.ArtifactRef, path string) error

func addOutputDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "output-directory", "", "write the artifacts of a returned dict to `DIR`, under their keys")
	_ = command.MarkFlagDirname("output-directory")
}

// createOutputDirectory runs before the build, so that an unusable directory costs no build time.
func createOutputDirectory(directory string) error {
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return newUsageError("create --output-directory: %w", err)
	}
	return nil
}

// saveOutputs writes the artifacts of result to directory or, if that is empty, prints how to get them.
func (app *application) saveOutputs(ctx context.Context, pool *client.Client, result *pb.Value, directory string) error {
	outputs, err := interpreter.ListOutputs(result)
	if directory == "" {
		if len(outputs) > 0 {
			fmt.Fprintf(app.Stderr, "Pass --output-directory DIR to save %s.\n", debugger.FormatCount(len(outputs), "output"))
		}
		return nil
	}
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	if err := writeOutputs(ctx, pool.DownloadArtifact, outputs, directory); err != nil {
		return err
	}
	return writeText(app.Stderr, fmt.Sprintf("Wrote %s to %s.", debugger.FormatCount(len(outputs), "output"), directory))
}

// writeOutputs downloads outputs into directory. No key can write outside it, by ".." or through a
// symbolic link, and no file is replaced until all downloads have succeeded.
func writeOutputs(ctx context.Context, download downloadFunction, outputs map[string]*pb.ArtifactRef, directory string) error {
	keys := slices.Sorted(maps.Keys(outputs))
	if err := validateOutputKeys(keys); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer root.Close()
	stagingDirectory, err := os.MkdirTemp(directory, ".allstop-")
	if err != nil {
		return newUsageError("write to --output-directory: %w", err)
	}
	defer os.RemoveAll(stagingDirectory)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentDownloadCount)
	for index, key := range keys {
		group.Go(func() error {
			err := download(groupCtx, outputs[key], filepath.Join(stagingDirectory, strconv.Itoa(index)))
			if err != nil {
				return withExitCode(exitCluster, fmt.Errorf("download output %q: %w", key, err))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, key := range keys {
		path := filepath.Clean(key)
		err := root.MkdirAll(filepath.Dir(path), 0o777)
		if err == nil {
			err = root.Rename(filepath.Join(filepath.Base(stagingDirectory), strconv.Itoa(index)), path)
		}
		if err != nil {
			return newUsageError("write output %q to %s: %w", key, directory, err)
		}
	}
	return nil
}

func validateOutputKeys(keys []string) error {
	keysByPath := map[string]string{}
	for _, key := range keys {
		path := filepath.Clean(key)
		if !filepath.IsLocal(key) || path == "." {
			return newUsageError("output key %q is not a relative path inside --output-directory", key)
		}
		if otherKey, found := keysByPath[path]; found {
			return newUsageError("output keys %q and %q name the same file", otherKey, key)
		}
		keysByPath[path] = key
	}
	return nil
}
