package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
	"allstop/internal/language/interpreter"
	"allstop/internal/store/workspace"
)

// Submission describes a build on the user's machine.
type Submission struct {
	// File is the path of the main file.
	File string
	// Workspace is the workspace directory; empty for the directory of File.
	Workspace string
	Params    map[string]string
	// Targets applies if File is a Ninja manifest. If it is a build directory, Targets has regular expressions that stand for an empty Tests.Pattern.
	Targets []string
	// Tests applies if File is a build directory. Env, which adds to the environment of all commands, also applies to a Ninja manifest.
	Tests TestSelection
	Env   map[string]string
	// IsPoolTemporary makes all edges of a Ninja manifest run on the client, since the pool has no other machine and no cache.
	IsPoolTemporary bool
	Options         *pb.BuildOptions
}

// PreparedBuild is a build program that compiles, with the file set of its workspace.
type PreparedBuild struct {
	Program *pb.Program
	// Workspace is an absolute path.
	Workspace string
	// Options may be changed until Submit.
	Options *pb.BuildOptions

	fileSet Upload
	// uploadID is set by SubmitBuild.
	uploadID string
}

// Upload is the workspace of a build. *workspace.FileSet implements it.
type Upload interface {
	UploadFiles(ctx context.Context, connection grpc.ClientConnInterface, uploadID string) (manifest *pb.ArtifactRef, err error)
	DescribeOmissions() string
}

// NewPreparedBuild returns the build of a generated program.
func NewPreparedBuild(program *pb.Program, directory string, upload Upload) *PreparedBuild {
	return &PreparedBuild{Program: program, Workspace: directory, Options: &pb.BuildOptions{}, fileSet: upload}
}

// PrepareBuild scans the workspace, compiles the program and runs its top level, all without a cluster.
// Every error but that of ctx is a *ProgramError.
func PrepareBuild(ctx context.Context, submission Submission) (*PreparedBuild, error) {
	build, err := compileSubmission(ctx, submission)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, &ProgramError{err}
	}
	return build, nil
}

func compileSubmission(ctx context.Context, submission Submission) (*PreparedBuild, error) {
	directory, mainFile, err := resolveMainFile(submission.File, submission.Workspace)
	if err != nil {
		return nil, err
	}
	fileSet, err := workspace.ScanDirectory(directory, exclusion.ListWithheldFiles)
	if err != nil {
		return nil, err
	}
	program, err := interpreter.CompileProgram(mainFile, fileSet.ReadFile)
	if err != nil {
		return nil, err
	}
	program.Params = submission.Params
	loaded, err := interpreter.LoadProgram(ctx, program, fileSet.GetIndex())
	if err != nil {
		return nil, err
	}
	program.TopLevelNumbers = loaded.GetTopLevelNumbers()
	options := proto.CloneOf(submission.Options)
	if options == nil {
		options = &pb.BuildOptions{}
	}
	return &PreparedBuild{Program: program, Workspace: directory, Options: options, fileSet: fileSet}, nil
}

// resolveMainFile returns the absolute workspace directory, and the path of file relative to it.
func resolveMainFile(file, directory string) (absoluteDirectory, mainFile string, err error) {
	info, err := os.Stat(file)
	if err != nil {
		return "", "", fmt.Errorf("read build program: %w", err)
	}
	if !info.Mode().IsRegular() {
		return "", "", fmt.Errorf("build program %s is not a regular file", file)
	}
	if directory == "" {
		directory = filepath.Dir(file)
	}
	if absoluteDirectory, err = filepath.Abs(directory); err != nil {
		return "", "", err
	}
	resolvedDirectory, err := filetree.ResolveRealPath(directory)
	if err != nil {
		return "", "", fmt.Errorf("read workspace: %w", err)
	}
	resolvedParent, err := filetree.ResolveRealPath(filepath.Dir(file))
	if err != nil {
		return "", "", err
	}
	mainFile, err = filepath.Rel(resolvedDirectory, filepath.Join(resolvedParent, filepath.Base(file)))
	if err != nil || !filepath.IsLocal(mainFile) {
		return "", "", fmt.Errorf("build program %s is outside the workspace %s", file, directory)
	}
	return absoluteDirectory, filepath.ToSlash(mainFile), nil
}

// SubmitBuild uploads the workspace and starts the build. If ctx ends during the upload, no build starts.
// The final request ignores the end of ctx, so that no build starts without the caller learning its id.
func (c *Client) SubmitBuild(ctx context.Context, build *PreparedBuild) (*pb.BuildStatus, error) {
	isLowPriority, err := ReadDefaultPriority()
	if err != nil {
		return nil, err
	}
	build.uploadID = rand.Text()
	build.Options.SharedWith, build.Options.IsLowPriority = ListDefaultShares(), isLowPriority
	request := &pb.SubmitBuildRequest{UploadId: build.uploadID, Program: build.Program, Options: build.Options}
	err = c.callTransfer(ctx, "the upload of the workspace", func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		build.Program.Workspace, err = build.fileSet.UploadFiles(ctx, connection, request.UploadId)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.SetCleanup(Cleanup{Submission: request})
	status, err := c.SendSubmission(context.WithoutCancel(ctx), request)
	c.SetCleanup(Cleanup{Build: status.GetBuild()})
	c.AnnounceUnknownNames(status.GetUnknownNames())
	return status, err
}

// RepeatUpload restores the files of the workspace that the pool has lost since SubmitBuild.
func (c *Client) RepeatUpload(ctx context.Context, build *PreparedBuild) error {
	return c.callTransfer(ctx, "the upload of the workspace", func(ctx context.Context, connection grpc.ClientConnInterface) error {
		_, err := build.fileSet.UploadFiles(ctx, connection, build.uploadID)
		return err
	})
}

// SendSubmission starts the build of an uploaded workspace. A repetition returns the same build.
func (c *Client) SendSubmission(ctx context.Context, request *pb.SubmitBuildRequest) (status *pb.BuildStatus, err error) {
	err = c.callTransfer(ctx, "the submission", func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		status, err = pb.NewPoolServiceClient(connection).SubmitBuild(ctx, request)
		return err
	})
	if err == nil {
		c.router.recordCoordinator(status)
	}
	return status, err
}
