package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

func addOutputDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "output-directory", "", "write every artifact in the result to `DIR`, under its keys and indexes")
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

// saveOutputs writes the artifacts of result to directory. If that is empty or the write fails, it
// saves those of a temporary cluster elsewhere.
func (app *application) saveOutputs(ctx context.Context, pool *client.Client, result *pb.Value, directory string) (err error) {
	if directory != "" {
		var fileCount int
		if fileCount, err = pool.WriteOutputs(ctx, result, directory); err == nil {
			return writeText(app.Stderr, fmt.Sprintf("Wrote %s to %s.", debugger.FormatCount(fileCount, "output"), directory))
		}
		if _, isUsageError := errors.AsType[*client.ProgramError](err); !isUsageError {
			err = withExitCode(exitCluster, err)
		}
	}
	artifactCount := len(result.GetArtifacts())
	if artifactCount > 0 && app.getConfigPath() == "" {
		app.printNotice(pool.KeepOutputs(ctx, result))
	}
	if artifactCount > 0 && directory == "" {
		fmt.Fprintln(app.Stderr, "Pass --output-directory DIR to write the result's artifacts to DIR.")
	}
	return err
}
