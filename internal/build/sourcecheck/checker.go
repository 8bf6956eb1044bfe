// Package sourcecheck decides whether a user's file is the source from which a program was compiled. Debug information does not
// say, and neither do the times of the program and its object files. Only Ninja's logs record which files a compiler read, and when.
package sourcecheck

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Config describes the project of a Checker.
type Config struct {
	// Directory is the build directory. Manifest is its Ninja file, or "" for the nearest build.ninja in or above it.
	Directory, Manifest string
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
}

// NewChecker reads no file. It must be called before the build runs a command.
func NewChecker(config Config) *Checker {
	return &Checker{config: config, startTime: time.Now()}
}

// ReadSource returns the file of frame if a prefix map has made its name relative to the build directory, and the pool may learn its
// content. MatchesModule must approve it.
func (c *Checker) ReadSource(_ context.Context, frame *pb.NativeFrame, sizeLimit int) (clientPath string, content []byte) {
	if filepath.IsAbs(frame.File) {
		return "", nil
	}
	clientPath = filepath.Join(c.config.Directory, frame.File)
	if source, err := os.Stat(clientPath); err != nil || !source.Mode().IsRegular() || source.Size() > int64(sizeLimit) || !c.config.CanSendFile(clientPath) {
		return "", nil
	}
	content, _ = os.ReadFile(clientPath) // A stack is useful without its source.
	return clientPath, content
}

// MatchesModule reports whether Ninja has compiled the module of candidate from the content that candidate describes.
func (c *Checker) MatchesModule(_ context.Context, candidate *pb.SourceCandidate) bool {
	source, err := os.Stat(candidate.Path)
	if err != nil || source.Size() > limits.NativeSourceSize || !c.config.CanSendFile(candidate.Path) {
		return false
	}
	content, err := os.ReadFile(candidate.Path)
	if digest := sha256.Sum256(content); err != nil || !bytes.Equal(digest[:], candidate.Digest) {
		return false
	}
	records := c.loadRecords()
	if records == nil {
		return false
	}
	// The logs lag behind a running build. Before that writes a module, it brings all ancestors up to date with the files at its start.
	var updateTime int64
	if startTime := c.startTime.UnixNano(); c.config.Manifest != "" && startTime <= candidate.ModuleModifiedNs {
		updateTime = startTime
	}
	readers := records.listReaders(records.findProducer(candidate.Module), source)
	return len(readers) > 0 && !slices.ContainsFunc(readers, func(edge *ninja.Edge) bool {
		return source.ModTime().UnixNano() > max(records.sourceTimes[edge], updateTime)
	})
}
