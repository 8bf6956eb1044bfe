package fileview

import (
	"context"
	"os"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// ReadSource returns the file of the user's project that has the given name in debug information. content is nil if
// there is no such file, if it has more than sizeLimit bytes, or if the client is unreachable.
func (u *UserFiles) ReadSource(ctx context.Context, name string, sizeLimit int) (clientPath string, content []byte) {
	fact := u.findSource(ctx, name)
	if fact == nil || fact.Size > int64(sizeLimit) || !slices.ContainsFunc(u.Hints.Roots, func(root string) bool { return filetree.IsWithin(fact.Path, root) }) {
		return "", nil
	}
	file, err := u.provideFile(ctx, fact, "")
	if err != nil {
		return "", nil
	}
	content, _ = os.ReadFile(file.path) // The cache may have evicted it.
	return fact.Path, content
}

// findSource first tries name itself. A prefix map replaces the leading components of a path, so it
// then tries each suffix of name below each root, the longest suffix first.
func (u *UserFiles) findSource(ctx context.Context, name string) *pb.FileFact {
	var candidates []string
	if path.IsAbs(name) {
		candidates = append(candidates, name)
	}
	for suffix := path.Clean("/" + name)[1:]; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
		for _, root := range u.Hints.Roots {
			candidates = append(candidates, root+"/"+suffix)
		}
	}
	session := u.newSession(ctx)
	defer session.Close()
	for _, candidate := range candidates {
		if e, err := session.resolvePath(0, candidate, true); err == nil && e != nil && isRegular(e.fact) {
			return e.fact
		}
	}
	return nil
}
