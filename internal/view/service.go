package view

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"allstop/internal/artifact"
	"allstop/internal/command"
	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/removal"
	"allstop/internal/transport"
)

// Service holds what the stores of one node have in common. It is safe for concurrent use.
type Service struct {
	pb.UnimplementedHostFileServiceServer
	RetainedLayers
	directory string
	sandbox   command.Sandbox
	artifacts *artifact.Service
	hostFiles HostFiles
}

// OpenService removes the views that an earlier agent left in directory.
func OpenService(directory string, sandbox command.Sandbox, artifacts *artifact.Service) (*Service, error) {
	directory, err := filepath.Abs(directory)
	if err == nil {
		err = removal.RemoveTree(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("remove the views of an earlier agent: %w", err)
	}
	return &Service{directory: directory, sandbox: sandbox, artifacts: artifacts}, nil
}

// NewConfig returns the configuration of the store of build, without ReadManifest and ListUploads.
func (s *Service) NewConfig(build uint64) Config {
	return Config{
		Directory: filepath.Join(s.directory, strconv.FormatUint(build, 10)), Sandbox: s.sandbox, HostFiles: &s.hostFiles, RetainedLayers: &s.RetainedLayers,
		CopyFile: func(ctx context.Context, ref *pb.ArtifactRef, path string) error {
			return s.artifacts.CopyToFile(ctx, build, ref, path)
		},
		ReadFile: func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
			return s.artifacts.ReadArtifact(ctx, build, ref)
		},
		PrefetchFile: func(ctx context.Context, ref *pb.ArtifactRef) error {
			return s.artifacts.PrefetchArtifact(ctx, build, ref)
		},
	}
}

// FindReplacedFiles implements pb.HostFileServiceServer.
func (s *Service) FindReplacedFiles(ctx context.Context, request *pb.HostFileList) (*pb.HostFileList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	replaced, err := NewStore(Config{Sandbox: s.sandbox, HostFiles: &s.hostFiles}).FindReplacedFiles(request.Files)
	return &pb.HostFileList{Files: replaced}, err
}
