// Package sourcecheck decides whether a user's file is the source from which a program was compiled. Debug information does not
// say, and neither do the times of the program and its object files. Ninja's logs record which files a compiler read, and when.
// For Make and Bazel, the package keeps such records itself.
package sourcecheck

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Config describes the project of a Checker.
type Config struct {
	// Directory is the build directory. Manifest is its Ninja file, or "" for the nearest build.ninja in or above it.
	Directory, Manifest string
	// Workspace is the root of a Bazel workspace, or "". The pool may learn a content there if RecordAction has recorded it.
	Workspace string
	// CanSendFile selects the files about whose content the pool may learn.
	CanSendFile func(path string) bool
}

// Checker serves one build. It is safe for concurrent use.
type Checker struct {
	config    Config
	startTime time.Time

	mutex sync.Mutex
	// records is nil before the first load.
	records *buildRecords
	// lineages is indexed by the path of a module.
	lineages map[string]moduleLineage
}

// NewChecker reads no file. It must be called before the build runs a command.
func NewChecker(config Config) *Checker {
	return &Checker{config: config, startTime: time.Now()}
}

// ReadSource returns the file of frame if its name is relative to the build directory, as after a prefix map, or to the workspace, and
// the pool may learn its content. MatchesModule must approve it.
func (c *Checker) ReadSource(_ context.Context, frame *pb.NativeFrame, sizeLimit int) (clientPath string, content []byte) {
	name := frame.File
	if c.config.Workspace != "" {
		// Bazel has compilers record this working directory.
		name = strings.TrimPrefix(name, "/proc/self/cwd/")
	}
	if filepath.IsAbs(name) {
		return "", nil
	}
	clientPath = filepath.Join(cmp.Or(c.config.Workspace, c.config.Directory), name)
	if source, err := os.Stat(clientPath); err != nil || !c.mayReadSource(clientPath, source, sizeLimit) {
		return "", nil
	}
	content, _ = os.ReadFile(clientPath) // A stack is useful without its source.
	return clientPath, content
}

func (c *Checker) mayReadSource(path string, source fs.FileInfo, sizeLimit int) bool {
	return source.Mode().IsRegular() && source.Size() <= int64(sizeLimit) && (c.config.Workspace != "" || c.config.CanSendFile(path))
}

// MatchesModule reports whether the module of candidate was compiled from the content that candidate describes.
func (c *Checker) MatchesModule(_ context.Context, candidate *pb.SourceCandidate) bool {
	source, err := os.Stat(candidate.Path)
	if err != nil || !c.mayReadSource(candidate.Path, source, limits.NativeSourceSize) {
		return false
	}
	content, err := os.ReadFile(candidate.Path)
	if digest := sha256.Sum256(content); err != nil || !bytes.Equal(digest[:], candidate.Digest) {
		return false
	}
	return c.config.Workspace == "" && c.matchesNinjaLogs(candidate, source) || c.matchesLineage(candidate, source)
}

// ReadCompiledSource returns the source of frame if MatchesModule approves it, and otherwise nil.
func (c *Checker) ReadCompiledSource(ctx context.Context, frame *pb.NativeFrame) *pb.FileFact {
	path, content := c.ReadSource(ctx, frame, limits.NativeSourceSize)
	digest := sha256.Sum256(content)
	if content == nil || !c.MatchesModule(ctx, &pb.SourceCandidate{Path: path, Digest: digest[:], Module: frame.Module, ModuleModifiedNs: frame.ModuleModifiedNs}) {
		return nil
	}
	return &pb.FileFact{Path: strings.ToValidUTF8(path, "\uFFFD"), Content: content}
}

func (c *Checker) matchesNinjaLogs(candidate *pb.SourceCandidate, source fs.FileInfo) bool {
	records := c.loadRecords()
	if records == nil {
		return false
	}
	// The logs lag behind a running build. Before that writes a module, it brings all ancestors up to date with the files at its start.
	var updateTime int64
	if startTime := c.startTime.UnixNano(); c.config.Manifest != "" && startTime <= candidate.ModuleModifiedNs {
		updateTime = startTime
	}
	// A rename or a copy can keep an old modification time. The file of an edge can be installed after its readers have run on the pool.
	changeTime := source.ModTime().UnixNano()
	if records.findProducer(candidate.Path) == nil {
		changeTime = max(changeTime, filestamp.NewStamp(source).ChangedNs, filestamp.ReadStamp(candidate.Path).ChangedNs)
	}
	readers := records.listReaders(records.findProducer(candidate.Module), source)
	return len(readers) > 0 && !slices.ContainsFunc(readers, func(edge *ninja.Edge) bool {
		return changeTime > max(records.sourceTimes[edge], updateTime)
	})
}
