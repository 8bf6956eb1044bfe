package poolsession

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/build/outputdownload"
	"allstop/internal/client/userfiles"
)

// temporaryCopyQuota applies limits.TemporaryCopySize to all tests of a session.
type temporaryCopyQuota struct {
	mutex    sync.Mutex
	usedSize int64
}

// reserveFiles returns the files that fit into the quota. The error names the first one that does not.
func (q *temporaryCopyQuota) reserveFiles(files []*pb.FileFact) (reserved []*pb.FileFact, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, file := range files {
		if file.Kind == pb.FileKind_FILE_KIND_REGULAR {
			if file.Size > limits.TemporaryCopySize-q.usedSize {
				err = cmp.Or(err, fmt.Errorf("%q exceeds the total limit of %d bytes for all tests", strings.TrimPrefix(file.Path, "/"), limits.TemporaryCopySize))
				continue
			}
			q.usedSize += file.Size
		}
		reserved = append(reserved, file)
	}
	return reserved, err
}

// InstallTemporaryFiles copies verification.TemporaryFiles, of a test that has failed, to the client and prints their path. An error
// only prints a notice, because another run could hide the failure.
func (r *NodeRun) InstallTemporaryFiles(ctx context.Context, verification *userfiles.Verification) {
	files, quotaErr := r.temporaryCopyQuota.reserveFiles(verification.TemporaryFiles)
	staged, err := r.Downloads.StageChanges(ctx, r.downloader, r.Staging, files)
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
	if err = cmp.Or(err, quotaErr); err != nil {
		r.PrintNotice(ctx, "allstop: %s: not all files that it left in TMPDIR were copied from %s: %v", r.name, r.LastCall.Node, err)
	}
}
