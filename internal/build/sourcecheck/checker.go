// Package sourcecheck decides whether a user's source file has changed since it was compiled into a program.
// Debug information does not say, and the program's own time is only that of its link or copy.
package sourcecheck

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// Config describes the project of a Checker.
type Config struct {
	// Directory is the build directory. Manifest is its Ninja file, or "" for the nearest build.ninja in or above it.
	Directory, Manifest string
	// Roots are the directories that may have object files.
	Roots []string
	// CanSendFile selects the files about whose content the pool may learn.
	CanSendFile func(path string) bool
}

// Checker serves one build. It is safe for concurrent use.
type Checker struct {
	config      Config
	startTime   time.Time
	listObjects func() []objectFile

	mutex sync.Mutex
	// records is nil before the first load.
	records *buildRecords
}

// NewChecker reads no file. It must be called before the build runs a command.
func NewChecker(config Config) *Checker {
	return &Checker{config: config, startTime: time.Now(), listObjects: sync.OnceValue(func() []objectFile { return listObjectFiles(config.Roots) })}
}

// MatchesModule reports whether the module of candidate can have been compiled from the content that candidate describes.
func (c *Checker) MatchesModule(ctx context.Context, candidate *pb.SourceCandidate) bool {
	source, err := os.Stat(candidate.Path)
	if errors.Is(err, fs.ErrNotExist) {
		// Only the command on the node has the file.
		return true
	}
	if err != nil || source.Size() > limits.NativeSourceSize || !c.config.CanSendFile(candidate.Path) {
		return false
	}
	content, err := os.ReadFile(candidate.Path)
	if digest := sha256.Sum256(content); err != nil || !bytes.Equal(digest[:], candidate.Digest) {
		return false
	}
	if records := c.loadRecords(); records != nil {
		if producer := records.findProducer(candidate.Module); producer != nil {
			// An edge that runs the program which it has just written has not been logged yet.
			isUnlogged := records.getRunTime(producer) < c.startTime.UnixNano() && c.startTime.UnixNano() <= candidate.ModuleModifiedNs
			return !records.hasOutdatedAncestor(producer, source) && (isUnlogged || !records.isOutdated(producer, source))
		}
	}
	if hasOutdatedObject(ctx, c.listObjects(), source) {
		return false
	}
	// An object file is the better evidence, because a separate preprocessor run, as under distcc, changes columns.
	return !contradictsLineTable(candidate.Module, source, content) ||
		slices.ContainsFunc(c.listObjects(), func(object objectFile) bool {
			return ctx.Err() == nil && getModificationTime(object.path) <= candidate.ModuleModifiedNs && namesSource(object.path, source)
		})
}
