package view

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"allstop/internal/command"
	"allstop/internal/durablefile"
	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/removal"
	"allstop/internal/transport"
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
	pb.UnimplementedHostFileServiceServer
	Sandbox    command.Sandbox
	directory  string
	capacity   int64
	artifacts  Artifacts
	hostFiles  hostFiles
	files      fileCache
	layers     layerPool
	lastNumber atomic.Uint64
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
	return &Service{Sandbox: config.Sandbox, directory: directory, capacity: config.Capacity, artifacts: config.Artifacts}, nil
}

func (s *Service) newPath(kind string) string {
	return s.directory + "/" + kind + "-" + strconv.FormatUint(s.lastNumber.Add(1), 10)
}

// ReclaimSpace removes all files that no command is using.
func (s *Service) ReclaimSpace() {
	s.files.removeFiles()
	s.layers.removeLayers()
}

// FindReplacedFiles implements pb.HostFileServiceServer.
func (s *Service) FindReplacedFiles(ctx context.Context, request *pb.HostFileList) (*pb.HostFileList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	replaced, err := s.NewStore(Config{}).FindReplacedFiles(request.Files)
	return &pb.HostFileList{Files: replaced}, err
}
