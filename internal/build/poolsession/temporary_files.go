package poolsession

import (
	"context"
	"errors"

	"allstop/internal/build/outputdownload"
	"allstop/internal/client/userfiles"
)

// InstallTemporaryFiles copies verification.TemporaryFiles, of a test that has failed, to the client and prints their path. An error
// only prints a notice, because another run could hide the failure.
func (r *NodeRun) InstallTemporaryFiles(ctx context.Context, verification *userfiles.Verification) {
	staged, err := r.Downloads.StageChanges(ctx, r.downloader, r.Staging, verification.TemporaryFiles)
	defer staged.RemoveFiles()
	if err == nil && len(staged) > 0 {
		var directory string
		// RunEffect fails only if the build is ending.
		_ = r.RunEffect(ctx, func() { directory, err = outputdownload.InstallTemporaryFiles(staged) })
		if directory != "" {
			r.PrintNotice(ctx, "allstop: %s: its TMPDIR on %s was copied to %s", r.name, r.LastCall.Node, directory)
		}
	}
	if err == nil && verification.TemporaryFilesError != "" {
		err = errors.New(verification.TemporaryFilesError)
	}
	if err != nil {
		r.PrintNotice(ctx, "allstop: %s: not all files that it left in TMPDIR were copied from %s: %v", r.name, r.LastCall.Node, err)
	}
}
