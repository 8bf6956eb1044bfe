package executor

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/store/archive"
)

// copyInputs gives the empty directory the content with which the command of request starts.
func (e *Executor) copyInputs(ctx context.Context, request *pb.CommandRequest, directory string) error {
	// A tmpfs lists files by the order of their creation, which must be the same in each run.
	for _, input := range request.Inputs {
		path := filepath.Join(directory, input.Path)
		err := e.Artifacts.CopyToFile(ctx, e.Build, input.Artifact, path)
		if err == nil {
			err = archive.UnpackFile(path, input.Artifact.Kind)
		}
		if err != nil {
			return fmt.Errorf("input %q: %w", input.Path, err)
		}
	}
	// No input is below another, but these directories may be below a link among them.
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, path := range request.Outputs {
		if err := root.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return fmt.Errorf("output %q: %w", path, err)
		}
	}
	if err := root.MkdirAll(filepath.Clean(request.Cwd), 0o755); err != nil {
		return fmt.Errorf("cwd %q: %w", request.Cwd, err)
	}
	return nil
}

// errOutputMissing reports that a command has not created an output. The artifact store can return fs.ErrNotExist too.
var errOutputMissing = errors.New("the output does not exist")

// storeOutputs treats an invalid output of a failed command as missing, because the failure is the cause to report.
func (e *Executor) storeOutputs(job *Job, process *command.Command, result *pb.CommandResult) error {
	hasChanges := hasChangedInputs(job.Request, process.GetDirectory()) || countMembers(job.Request, process.GetDirectory(), true) < job.memberCount
	for _, path := range job.Request.Outputs {
		ref, err := e.storeOutput(process, path)
		if errors.Is(err, errOutputMissing) || err != nil && result.ExitCode != 0 && !isInfrastructureError(err) {
			continue
		}
		if err != nil {
			return fmt.Errorf("output %q: %w", path, err)
		}
		ref.HasChangedInputs = hasChanges
		job.addOutput(result, path, ref)
	}
	return nil
}

// hasChangedInputs reports whether the command of request has written or removed one of its input files in directory.
func hasChangedInputs(request *pb.CommandRequest, directory string) bool {
	return slices.ContainsFunc(request.Inputs, func(input *pb.CommandFile) bool {
		if input.Artifact.Kind != pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED {
			return false
		}
		info, err := os.Lstat(filepath.Join(directory, input.Path))
		return err != nil || !command.IsUnchangedInput(info, input.Artifact.Size)
	})
}

// countMembers returns the number of regular files in the directory inputs of request. With isUnchangedOnly, those that its command has written do not count.
func countMembers(request *pb.CommandRequest, directory string, isUnchangedOnly bool) (count int) {
	for _, input := range request.Inputs {
		if input.Artifact.Kind != pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY {
			continue
		}
		// A file that cannot be read does not count, so the function returns no error.
		_ = filepath.WalkDir(filepath.Join(directory, input.Path), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil
			} else if !isUnchangedOnly {
				count++
			} else if info, err := entry.Info(); err == nil && command.IsUnchangedInput(info, info.Size()) {
				count++
			}
			return nil
		})
	}
	return count
}

// setOrigin makes the output ref name the lineage record of the job. The hash covers the origins of the
// job's inputs, so no record depends on itself, even if a command copies a file.
func (j *Job) setOrigin(ref *pb.ArtifactRef) {
	if j.commandHash == 0 {
		encoded, _ := j.Request.MarshalVT() // The generated encoder has no failure path.
		sum := sha256.Sum256(encoded)
		j.commandHash = binary.LittleEndian.Uint64(sum[:])
	}
	ref.Producer, ref.CommandHash = j.Producer, j.commandHash
}

func (j *Job) addOutput(result *pb.CommandResult, path string, ref *pb.ArtifactRef) {
	j.setOrigin(ref)
	result.Outputs = append(result.Outputs, &pb.CommandFile{Path: path, Artifact: ref})
}

func (e *Executor) storeOutput(process *command.Command, path string) (*pb.ArtifactRef, error) {
	// The command may have replaced its working directory with a link, but not the parent of that.
	parent, name := filepath.Split(process.GetDirectory())
	root, err := os.OpenRoot(parent)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	files := relativeLinkFS{archive.RootFS{Root: root, Directory: name}, process.GetVisibleDirectory()}
	if target, err := fs.ReadLink(files, path); err == nil {
		return e.storeContent(strings.NewReader(target), pb.ArtifactKind_ARTIFACT_KIND_LINK)
	}
	if info, err := fs.Lstat(files, path); err == nil && info.IsDir() {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(archive.WriteDirectory(writer, files, path, process.OpenOutput)) }()
		return e.storeContent(reader, pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY)
	}
	file, err := process.OpenOutput(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errOutputMissing
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return e.storeFile(file)
}

// relativeLinkFS is a command's working directory, which the command has seen at workPath. It converts absolute links
// into that directory to relative ones, because workPath does not exist where the outputs are used.
type relativeLinkFS struct {
	fs.ReadLinkFS
	workPath string
}

func (f relativeLinkFS) ReadLink(name string) (string, error) {
	target, err := f.ReadLinkFS.ReadLink(name)
	if err != nil || !filetree.IsWithin(target, f.workPath) {
		return target, err
	}
	parent := filepath.Join(f.workPath, filepath.Dir(name))
	if strings.Contains(target+"/", "/../") {
		// filepath.Rel would remove the component before "..", which may be a link.
		prefix, err := filepath.Rel(parent, f.workPath)
		return prefix + target[len(f.workPath):], err
	}
	return filepath.Rel(parent, target)
}

func (e *Executor) storeContent(content io.Reader, kind pb.ArtifactKind) (*pb.ArtifactRef, error) {
	ref, err := e.Artifacts.PutContent(e.Build, content, false)
	if err == nil {
		ref.Kind = kind
	}
	return ref, err
}

func (e *Executor) storeFile(file *os.File) (*pb.ArtifactRef, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return e.Artifacts.PutContent(e.Build, file, info.Mode()&0o100 != 0)
}
