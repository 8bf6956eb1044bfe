package poolsession

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
	"allstop/internal/store/workspace"
)

const targetTableVersion = 1

// Upload is the workspace of a build, which holds only what debuggers show. It implements client.Upload.
type Upload struct {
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

func (u *Upload) addContent(name string, content []byte) *pb.ArtifactRef {
	source := newContentSource(name, content)
	u.files, u.sources = append(u.files, &pb.WorkspaceFile{Path: name, Artifact: source.Artifact}), append(u.sources, source)
	return source.Artifact
}

// AddTargetFile adds the text of the file at name, which is relative to the build directory, to u and to table.
func (u *Upload) AddTargetFile(table *pb.TargetTable, name string, text []byte) {
	table.Files = append(table.Files, &pb.WorkspaceFile{Path: FormatName(name), Artifact: u.addContent(fmt.Sprint("files/", len(table.Files)), text)})
}

// UploadFiles implements client.Upload.
func (u *Upload) UploadFiles(ctx context.Context, connection grpc.ClientConnInterface, uploadID string) (*pb.ArtifactRef, error) {
	slices.SortFunc(u.files, func(a, b *pb.WorkspaceFile) int { return strings.Compare(a.Path, b.Path) })
	encoded, err := (&pb.WorkspaceManifest{FormatVersion: workspace.ManifestVersion, Files: u.files}).MarshalVT()
	if err != nil {
		return nil, err
	}
	manifest := newContentSource("workspace manifest", encoded)
	return manifest.Artifact, artifact.UploadSources(ctx, connection, uploadID, append(slices.Clip(u.sources), manifest))
}

// DescribeOmissions implements client.Upload.
func (*Upload) DescribeOmissions() string { return "" }
