package outputdownload

import (
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/client/userfiles"
)

// An installation renames an entry into a directory even if the test has only written to it, and does nothing for one that the test has
// created and removed. A later test may compare the times of those directories, so they get the times that a local run would have left.

// planDirectoryTimes must precede the installation of a test's changes. It returns the modification time of each directory after that.
func planDirectoryTimes(verification *userfiles.Verification) map[string]int64 {
	times := make(map[string]int64, len(verification.DirectoryTimeRanks))
	for directory, rank := range verification.DirectoryTimeRanks {
		present, timeNs := filestamp.ReadStamp(directory), verification.Time.UnixNano()+rank
		switch {
		// Another process may have changed the directory since the test began.
		case present.IsDirectory() && (rank == userfiles.UnchangedTimeRank || present.ModifiedNs > timeNs && present.ModifiedNs <= time.Now().UnixNano()):
			times[directory] = present.ModifiedNs
		case rank != userfiles.UnchangedTimeRank:
			times[directory] = timeNs
		}
	}
	return times
}

func applyDirectoryTimes(times map[string]int64) {
	for directory, timeNs := range times {
		if present := filestamp.ReadStamp(directory); present.IsDirectory() && present.ModifiedNs != timeNs {
			_ = filestamp.SetModificationTime(directory, timeNs) // Only the owner may set it.
		}
	}
}
