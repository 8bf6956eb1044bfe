package filetree

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// A workspace manifest is the sorted list of the regular files that a user has uploaded for a build. A tree manifest is one layer of
// changes to a directory tree. Both are stored as artifacts, so their encodings decide digests.
const (
	// FormatVersion is that of pb.TreeManifest.
	FormatVersion          = 1
	workspaceFormatVersion = 1
)

// ParseManifest decodes one layer.
func ParseManifest(encoded []byte) (*pb.TreeManifest, error) {
	manifest := &pb.TreeManifest{}
	if err := manifest.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("the artifact is not a tree: %w", err)
	}
	if manifest.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("the format version of the tree is %d, expected %d", manifest.FormatVersion, FormatVersion)
	}
	return manifest, nil
}

// SortFiles sorts files by path, and returns them.
func SortFiles(files []*pb.WorkspaceFile) []*pb.WorkspaceFile {
	slices.SortFunc(files, func(a, b *pb.WorkspaceFile) int { return strings.Compare(a.GetPath(), b.GetPath()) })
	return files
}

// EncodeWorkspaceManifest returns the manifest of files, which must be sorted by path.
func EncodeWorkspaceManifest(files []*pb.WorkspaceFile) ([]byte, error) {
	manifest := &pb.WorkspaceManifest{FormatVersion: workspaceFormatVersion, Files: files}
	if size := manifest.SizeVT(); size > limits.ReadSize {
		return nil, fmt.Errorf("the list of files has %d bytes, the limit is %d", size, limits.ReadSize)
	}
	return manifest.MarshalVT()
}

// ParseWorkspaceManifest returns the files of a manifest, sorted by path.
func ParseWorkspaceManifest(encoded []byte) ([]*pb.WorkspaceFile, error) {
	manifest := &pb.WorkspaceManifest{}
	if err := manifest.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if version := manifest.GetFormatVersion(); version != workspaceFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", version, workspaceFormatVersion)
	}
	previousPath := ""
	for _, file := range manifest.GetFiles() {
		if !fs.ValidPath(file.GetPath()) || file.GetPath() <= previousPath || len(file.GetArtifact().GetDigest()) != sha256.Size {
			return nil, fmt.Errorf("entry %q is invalid or out of order", file.GetPath())
		}
		previousPath = file.GetPath()
	}
	return manifest.Files, nil
}
