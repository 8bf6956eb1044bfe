package remotesuite

import (
	"os"
	"path"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
)

// absences is what a run on a node has found absent. A node may refuse what the following run on the client leaves at those paths,
// so a confirmation can be shown them as absent too.
type absences struct {
	paths []string
	// listings are the facts of the directories that the run has listed.
	listings []*pb.FileFact
}

// newAbsences must precede any further run of the test.
func newAbsences(verification *userfiles.Verification) absences {
	a := absences{slices.Clone(verification.MissedPaths), verification.Listings}
	for _, change := range verification.Changes {
		if !filestamp.ReadStamp(change.Path).Exists() {
			a.paths = append(a.paths, change.Path)
		}
	}
	return a
}

// listLeftovers returns the paths that exist by now, parents first.
func (a absences) listLeftovers() []string {
	paths := slices.DeleteFunc(slices.Clone(a.paths), func(name string) bool { return !filestamp.ReadStamp(name).Exists() })
	for _, listing := range a.listings {
		isListed := make(map[string]bool, len(listing.Entries))
		for _, entry := range listing.Entries {
			isListed[entry.Name] = true
		}
		entries, _ := os.ReadDir(listing.Path + "/") // A directory that has gone has no leftovers.
		for _, entry := range entries {
			if !isListed[entry.Name()] {
				paths = append(paths, path.Join("/", listing.Path, entry.Name()))
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
