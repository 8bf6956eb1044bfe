package poolsession

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

const (
	targetTableVersion = 1
	withheldFileText   = "# The client does not send the text of this file."
)

// Upload is the workspace of a build, which holds only what debuggers show. It implements client.Upload.
type Upload struct {
	files   []*pb.WorkspaceFile
	sources []artifact.Source
	// isWithheld takes a path that may be relative to the build directory.
	isWithheld func(name string) bool
}

func (u *Upload) addContent(name string, content []byte) *pb.ArtifactRef {
	source := artifact.NewContentSource(name, content)
	u.files, u.sources = append(u.files, &pb.WorkspaceFile{Path: name, Artifact: source.Artifact}), append(u.sources, source)
	return source.Artifact
}

// AddTargetFile adds the text of the file at name, which is relative to the build directory, to u and to table.
// Of a file that must stay on this machine it adds only as many empty lines, so that breakpoints keep their positions.
func (u *Upload) AddTargetFile(table *pb.TargetTable, name string, text []byte) {
	if u.isWithheld(name) {
		text = append([]byte(withheldFileText), bytes.Repeat([]byte("\n"), bytes.Count(text, []byte("\n"))+1)...)
	}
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
