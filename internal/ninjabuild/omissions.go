package ninjabuild

import (
	"cmp"
	"os"
	"path"
	"slices"
	"time"

	"allstop/internal/pb"
)

// omissionIndex finds the commands that would have seen more on the user's machine than on their node.
type omissionIndex struct {
	roots, rootParents []string
	isOmitted          map[string]bool
	// omittedChildren holds one omitted entry of each directory that has any.
	omittedChildren map[string]string
}

func newOmissionIndex(roots, omissions []string) *omissionIndex {
	o := &omissionIndex{roots: roots, isOmitted: map[string]bool{}, omittedChildren: map[string]string{}}
	for _, omission := range omissions {
		o.isOmitted[omission] = true
		if parent := getParent(omission); !isBookkeepingName(path.Base(omission)) {
			o.omittedChildren[parent] = cmp.Or(o.omittedChildren[parent], omission)
		}
	}
	for _, root := range roots {
		if parent := getParent(root); !isSharedDirectory(parent) {
			o.rootParents = append(o.rootParents, parent)
		}
	}
	return o
}

// findOmission returns a path that a lookup or a listing did not find because it was not uploaded, or "". That is one
// which the scan omitted, or one beside a root that exists on this machine. A write beside a root counts too.
func (o *omissionIndex) findOmission(accesses *pb.AccessList) string {
	for _, target := range accesses.OutsideTargets {
		if containsPath(o.rootParents, target) {
			return target
		}
	}
	for _, missing := range slices.Concat(accesses.Missing, accesses.AbsentTargets, accesses.OutsideLookups) {
		if !containsPath(o.roots, missing) && containsPath(o.rootParents, missing) {
			if _, err := os.Lstat(missing); err == nil {
				return missing
			}
		}
		for ; containsPath(o.roots, missing); missing = getParent(missing) {
			if o.isOmitted[missing] {
				return missing
			}
		}
	}
	for _, directory := range accesses.Listed {
		if omission := o.omittedChildren[directory]; omission != "" {
			return omission
		}
	}
	return ""
}

// newLocalRecord returns a record of no run, with omission and what the command of r has used. The local runs of
// the edge keep these dependencies, because nothing records theirs.
func (c *collector) newLocalRecord(r *report, omission string) *pb.NinjaRecord {
	isExcluded := map[string]bool{r.edge.Depfile: true, r.edge.ResponseFile: true, loaderCachePath: true}
	for _, change := range r.changes {
		isExcluded[change.Path] = true
	}
	isExcluded[omission] = isExcluded[omission] || slices.Contains(r.accesses.OutsideTargets, omission)
	var dependencies []int
	for suffix, paths := range map[string][]string{"": append(r.accesses.Found, omission), "/": r.accesses.Listed} {
		for _, accessed := range slices.DeleteFunc(paths, func(accessed string) bool { return isExcluded[accessed] }) {
			dependencies = c.state.appendDependency(dependencies, accessed+suffix, time.Time{})
		}
	}
	return &pb.NinjaRecord{Dependencies: encodeIndexes(dependencies)}
}
