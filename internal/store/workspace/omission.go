package workspace

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Reason tells why a path is not in a file set. The surprising reasons come first.
type Reason int

// The reasons; reasonTexts explains each.
const (
	reasonNone Reason = iota
	ReasonCredential
	ReasonDerived
	ReasonOutsideLink
	ReasonBrokenLink
	ReasonOmittedTarget
	ReasonNestedLink
	ReasonSubmodule
	ReasonDeleted
	ReasonSparse
	ReasonSpecialFile
	ReasonCluster
	ReasonRepository
	ReasonAllstopIgnore
	ReasonGitIgnore
)

var reasonTexts = map[Reason]string{
	ReasonCredential:    "looks like a credential; to upload it, track it in Git or add !PATH to " + allstopIgnoreName,
	ReasonDerived:       "may derive from an excluded file; to upload it, add !PATH to " + allstopIgnoreName,
	ReasonOutsideLink:   "link that leads outside the workspace",
	ReasonBrokenLink:    "broken link",
	ReasonOmittedTarget: "link to something that is left out or empty",
	ReasonNestedLink:    "link to a directory within a linked directory",
	ReasonSubmodule:     "submodule that is not checked out",
	ReasonDeleted:       "tracked by Git, but deleted",
	ReasonSparse:        "outside the sparse checkout",
	ReasonSpecialFile:   "socket, pipe or device",
	ReasonCluster:       "data of a local cluster",
	ReasonRepository:    "data of a Git repository",
	ReasonAllstopIgnore: "ignored by " + allstopIgnoreName,
	ReasonGitIgnore:     "ignored by Git's rules",
}

func (r Reason) String() string { return reasonTexts[r] }

// Omission is a path that a file set leaves out. The path of a directory ends in a slash, and stands for all below it.
type Omission struct {
	Path   string
	Reason Reason
}

// These bound the paths that DescribeOmissions names for one reason. Users know what they ignore.
const (
	namedPathCount        = 100
	namedIgnoredPathCount = 10
)

// ListOmissions returns all that the file set leaves out, sorted by path, except version control data and empty directories.
func (s *FileSet) ListOmissions() []Omission { return slices.Clone(s.omissions) }

// ListWarnings returns a sentence for each checkout or ignore file that could not be used.
func (s *FileSet) ListWarnings() []string { return slices.Clone(s.warnings) }

// DescribeOmissions returns the warnings and a line for each reason, or "". Paths are quoted.
func (s *FileSet) DescribeOmissions() string {
	pathsByReason := map[Reason][]string{}
	for _, omission := range s.omissions {
		pathsByReason[omission.Reason] = append(pathsByReason[omission.Reason], strconv.Quote(omission.Path))
	}
	lines := s.ListWarnings()
	for _, reason := range slices.Sorted(maps.Keys(pathsByReason)) {
		paths, limit, remainder := pathsByReason[reason], namedPathCount, ""
		if reason >= ReasonAllstopIgnore {
			limit = namedIgnoredPathCount
		}
		if len(paths) > limit {
			paths, remainder = paths[:limit], fmt.Sprintf(" and %d more, which `allstop workspace` lists", len(paths)-limit)
		}
		lines = append(lines, fmt.Sprintf("Not uploaded (%s): %s%s", reason, strings.Join(paths, ", "), remainder))
	}
	return strings.Join(lines, "\n")
}
