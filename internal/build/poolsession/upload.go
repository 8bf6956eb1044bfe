package poolsession

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

const targetTableVersion = 1

// Upload is the workspace of a build, which holds only what debuggers show. It implements client.Upload.
type Upload struct {
	files   []*pb.WorkspaceFile
	sources []artifact.Source
}

func (u *Upload) addContent(name string, content []byte) *pb.ArtifactRef {
	source := artifact.NewContentSource(name, content)
	u.files, u.sources = append(u.files, &pb.WorkspaceFile{Path: name, Artifact: source.Artifact}), append(u.sources, source)
	return source.Artifact
}

// AddTargetFile adds the text of the file at name, which is relative to the build directory, to u and to table.
func (u *Upload) AddTargetFile(table *pb.TargetTable, name string, text []byte) {
	table.Files = append(table.Files, &pb.WorkspaceFile{Path: FormatName(name), Artifact: u.addContent(fmt.Sprint("files/", len(table.Files)), text)})
}

// UploadFiles implements client.Upload.
func (u *Upload) UploadFiles(ctx context.Context, connection grpc.ClientConnInterface, uploadID string) (*pb.ArtifactRef, error) {
	encoded, err := filetree.EncodeWorkspaceManifest(filetree.SortFiles(u.files))
	if err != nil {
		return nil, err
	}
	manifest := artifact.NewContentSource("workspace manifest", encoded)
	return manifest.Artifact, artifact.UploadSources(ctx, connection, uploadID, append(slices.Clip(u.sources), manifest))
}

// DescribeOmissions implements client.Upload.
func (*Upload) DescribeOmissions() string { return "" }
