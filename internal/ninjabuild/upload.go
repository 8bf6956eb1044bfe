package ninjabuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"allstop/internal/artifact"
	"allstop/internal/pb"
	"allstop/internal/workspace"
)

// upload is the workspace of a round. It implements client.Upload.
type upload struct {
	files   []*pb.WorkspaceFile
	sources []artifact.Source
}

func newContentSource(name string, content []byte) artifact.Source {
	digest := sha256.Sum256(content)
	return artifact.Source{
		Name: name, Artifact: &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))},
		Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
	}
}

func (u *upload) addSource(name string, source artifact.Source) *pb.ArtifactRef {
	u.files, u.sources = append(u.files, &pb.WorkspaceFile{Path: name, Artifact: source.Artifact}), append(u.sources, source)
	return source.Artifact
}

func (u *upload) addContent(name string, content []byte) *pb.ArtifactRef {
	return u.addSource(name, newContentSource(name, content))
}

// addTree adds tree with the files that are in no pack, since nodes accept only those of the workspace.
func (u *upload) addTree(tree *pb.TreeManifest) error {
	for index, entry := range tree.Entries {
		ref := entry.GetFile()
		if ref == nil || entry.PackNumber != 0 {
			continue
		}
		source := artifact.Source{Name: entry.Path, Artifact: ref, Open: func() (io.ReadCloser, error) { return openSource(entry.Path) }}
		if ref.Size == 0 {
			// The file of a placeholder must not be opened.
			source.Open = newContentSource("", nil).Open
		}
		u.addSource(strconv.Itoa(index), source)
	}
	encoded, err := tree.MarshalVT()
	u.addContent("tree", encoded)
	return err
}

func (u *upload) UploadFiles(ctx context.Context, connection grpc.ClientConnInterface, uploadID string) (*pb.ArtifactRef, error) {
	slices.SortFunc(u.files, func(a, b *pb.WorkspaceFile) int { return strings.Compare(a.Path, b.Path) })
	encoded, err := (&pb.WorkspaceManifest{FormatVersion: workspace.ManifestVersion, Files: u.files}).MarshalVT()
	if err != nil {
		return nil, err
	}
	manifest := newContentSource("workspace manifest", encoded)
	return manifest.Artifact, artifact.UploadSources(ctx, connection, uploadID, append(slices.Clip(u.sources), manifest))
}

// DescribeOmissions has nothing to report, because an edge that looks for an omitted file runs on the client.
func (*upload) DescribeOmissions() string { return "" }
