package fileview

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/userfilecache"
)

// ReadSource returns the user's file that the debug information of frame names. content is nil if
// the client lacks or withholds it, if it is newer than the frame's module or has more than sizeLimit bytes, or if the client is unreachable.
func (u *UserFiles) ReadSource(ctx context.Context, frame *pb.NativeFrame, sizeLimit int) (clientPath string, content []byte) {
	fact := u.findSource(ctx, frame.File)
	if fact == nil {
		// The sources of an action's program are outside its roots.
		if fact = u.ReadCompiledSource(ctx, frame); fact != nil && len(fact.Content) <= sizeLimit {
			return fact.Path, fact.Content
		}
		return "", nil
	}
	if fact.Size > int64(sizeLimit) || !backtrace.CanBeSource(frame, fact.ModifiedNs) {
		return "", nil
	}
	file, err := u.provideFile(ctx, fact, "")
	if err != nil {
		return "", nil
	}
	content, _ = os.ReadFile(file.path) // The cache may have evicted it.
	return fact.Path, content
}

// OpenProjectFile returns the regular file at name within the roots, as it was before the command, or nil. That is no dependency of the
// command, but its copies have the file even after the client has exited.
func (s *Session) OpenProjectFile(ctx context.Context, name string) *os.File {
	if s.source == nil || !path.IsAbs(name) {
		return nil
	}
	isWithinRoots := func(name string) bool {
		return slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(name, root) })
	}
	// Each library has several candidates for its debug information, and each would be a query of the client.
	if userfilecache.IsSystemPath(name) && !isWithinRoots(name) {
		return nil
	}
	var lookup *Session
	if s.tree != nil {
		lookup = s.store.newTreeSession(ctx, s.owner, s.tree)
	} else {
		lookup = s.userFiles.newSession(ctx)
	}
	defer lookup.Close()
	e, err := lookup.resolvePath(0, name, true)
	if err != nil || e == nil || !isRegular(e.fact) || !isWithinRoots(e.fact.Path) {
		return nil
	}
	cached, err := lookup.source.provideFile(ctx, e.fact, "")
	if err != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, used := range lookup.entries {
		if !slices.ContainsFunc(s.debugEntries, func(other *entry) bool { return other.path == used.path }) {
			s.debugEntries = append(s.debugEntries, used)
		}
	}
	file, _ := os.Open(cached.path) // The cache may have evicted it.
	return file
}

// findSource first tries name itself, from the build directory if it begins with ../. A prefix map replaces the leading components of a path, so it
// then tries each suffix of name below each root, the longest suffix first. It returns nil if two roots have different files there.
func (u *UserFiles) findSource(ctx context.Context, name string) (found *pb.FileFact) {
	session := u.newSession(ctx)
	defer session.Close()
	findFile := func(candidate string) *pb.FileFact {
		if e, err := session.resolvePath(0, candidate, true); err == nil && e != nil && isRegular(e.fact) {
			return e.fact
		}
		return nil
	}
	if path.IsAbs(name) {
		found = findFile(name)
	} else if strings.HasPrefix(name, "../") {
		found = findFile(path.Join(u.Hints.BuildDirectory, name))
	}
	for suffix := path.Clean("/" + name)[1:]; suffix != "" && found == nil; _, suffix, _ = strings.Cut(suffix, "/") {
		for _, root := range u.Hints.Roots {
			if fact := findFile(root + "/" + suffix); found == nil {
				found = fact
			} else if fact != nil && fact.Path != found.Path && (len(fact.Proof) == 0 || !bytes.Equal(fact.Proof, found.Proof)) {
				return nil
			}
		}
	}
	return found
}
