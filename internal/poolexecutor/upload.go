package poolexecutor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"allstop/internal/artifact"
	"allstop/internal/pb"
	"allstop/internal/workspace"
)

// upload is the workspace of a build, which holds only what debuggers show. It implements client.Upload.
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

func (u *upload) addContent(name string, content []byte) *pb.ArtifactRef {
	source := newContentSource(name, content)
	u.files, u.sources = append(u.files, &pb.WorkspaceFile{Path: name, Artifact: source.Artifact}), append(u.sources, source)
	return source.Artifact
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

func (*upload) DescribeOmissions() string { return "" }
