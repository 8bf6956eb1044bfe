package fileview

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
	"allstop/internal/base/removal"
	"allstop/internal/exec/command"
)

// ServiceConfig holds the dependencies of a Service.
type ServiceConfig struct {
	// Directory must be hidden from commands.
	Directory string
	// Capacity bounds the bytes that are kept for later commands.
	Capacity  int64
	Sandbox   command.Sandbox
	Artifacts Artifacts
}

// Service holds what the stores of one node have in common. It is safe for concurrent use.
type Service struct {
	Sandbox   command.Sandbox
	directory string
	capacity  int64
	artifacts Artifacts
	// hostDigests has the digests of the node's own files, such as its compilers.
	hostDigests filestamp.Cache[string]
	// hostAttributes caches describeAttributes.
	hostAttributes filestamp.Cache[string]
	files          fileCache
	residentFiles  residentFiles
	layers         layerPool
	lastPathNumber atomic.Uint64
}

// OpenService removes the views that an earlier agent left in config.Directory.
func OpenService(config ServiceConfig) (*Service, error) {
	directory, err := filepath.Abs(config.Directory)
	if err == nil {
		err = errors.Join(removal.RemoveTree(directory), os.MkdirAll(directory, 0o700))
	}
	if err != nil {
		return nil, fmt.Errorf("remove the views of an earlier agent: %w", err)
	}
	durablefile.SpreadSubdirectories(directory)
	return &Service{
		Sandbox: config.Sandbox, directory: directory, capacity: config.Capacity, artifacts: config.Artifacts,
		hostDigests: filestamp.Cache[string]{MaxCount: maxHostDigestCount}, hostAttributes: filestamp.Cache[string]{MaxCount: maxHostDigestCount},
	}, nil
}

func (s *Service) newPath(kind string) string {
	return s.directory + "/" + kind + "-" + strconv.FormatUint(s.lastPathNumber.Add(1), 10)
}

// ReclaimSpace removes all files that no command is using.
func (s *Service) ReclaimSpace() {
	s.files.removeFiles()
	s.layers.removeLayers()
	s.residentFiles.unmapFiles()
}
