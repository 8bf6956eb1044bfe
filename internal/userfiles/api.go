// Package userfiles tells the nodes of a build what the user's machine has at each path, and verifies their results.
package userfiles

import (
	"context"
	"errors"
	"time"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

// Config holds the dependencies of a Server. All paths in this package are absolute.
type Config struct {
	// User is the name of the build's owner.
	User string
	// Roots are the directories of the project: the build directory first, then those of the sources.
	Roots []string
	// StatePath is the file that keeps the digests of files below Roots between builds, and SharedStatePath the one for
	// all other files, which build directories can share. Nothing is kept for an empty path.
	StatePath, SharedStatePath string
	// Upload pins sources for the build, and returns their handles in the same order.
	Upload func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error)
}

// Server serves one build. It is safe for concurrent use.
type Server struct{}

// NewServer returns a server that has revealed nothing. Close must follow.
func NewServer(Config) *Server { return &Server{} }

// Close saves the state files.
func (s *Server) Close() error { return nil }

// AnswerQuery answers a query of a node.
func (s *Server) AnswerQuery(context.Context, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// ExpectOutputs announces paths that the build may write, so that no node assumes their absence.
func (s *Server) ExpectOutputs([]string) {}

// AddPendingOutputs makes the Changes of an accepted verification count as present, with its Time as their modification time.
func (s *Server) AddPendingOutputs(*Verification) {}

// MarkInstalled declares that a pending output, or an output of a local command, is on the disk now.
func (s *Server) MarkInstalled(string) {}

// DropPendingOutput declares that a pending output will not be installed.
func (s *Server) DropPendingOutput(string) {}

// JobConfig describes a command. Its paths may also be relative to Directory.
type JobConfig struct {
	Directory string
	// Env holds the NAME=value entries that the command gets.
	Env []string
	// Programs are the names or paths of the programs that the command line runs, and Arguments all its other words.
	// The server reveals the installations of the former, and the paths that the latter and Env name.
	Programs, Arguments []string
	// Inputs are the declared inputs and the response file. Discovered inputs need not be listed.
	Inputs []string
	// Outputs are shown to the command as they are on the disk. ReplacedOutputs are those that it is known to write
	// without reading them, as a compiler or linker does. They and Depfile appear absent, which saves their upload.
	Outputs, ReplacedOutputs []string
	// Depfile, unless empty, is an output that comes back inside the report. The cache may rewrite the paths in it.
	Depfile string
	// UsesFileTimes is set if the result depends on the modification times of inputs, as with Clang's precompiled headers
	// and modules. A node notices uses of the clock and of __TIMESTAMP__ itself.
	UsesFileTimes bool
	// IsRelocatable is set if all programs are known compilers, linkers, archivers and wrappers. A result that does not
	// depend on Config.Roots can then be used for other roots.
	IsRelocatable bool
	// PreprocessorArgv is, for a relocatable compilation, the same command with the further flags -E -P -w. A node runs it
	// if an input mentions __FILE__, in order to learn whether that was expanded.
	PreprocessorArgv []string
}

// Job is one command, over all its runs. It is not safe for concurrent use.
type Job struct{}

// BeginJob must follow the end or acceptance of all that the command depends on, and the creation of its output
// directories and its response file.
func (s *Server) BeginJob(JobConfig) *Job { return &Job{} }

// EncodeHints returns the argument hints of run_on_user_files for the next run. An error means that the command cannot run on a node.
func (j *Job) EncodeHints() ([]byte, error) { return nil, errors.ErrUnsupported }

// Verification is the verdict on one run. If the first three fields are empty, its result is that of the user's machine,
// whatever its exit code.
type Verification struct {
	// Obstacle is why the command cannot run on a node.
	Obstacle string
	// ChangedPath is not as the node saw it. The command must run again, with new hints.
	ChangedPath string
	// LostPath is a pending output that the pool has lost. Its producer and then the command must run again.
	LostPath string

	// Time is the modification time for the outputs. No input is newer, and any edit that the run has missed is.
	Time time.Time
	// Changes are the paths that the command has written or removed, parents first.
	Changes []*pb.FileFact
	// UsedPaths are the files and links that it used, ListedPaths the directories that it listed, and MissedPaths the
	// absent paths that it looked up and did not create. None has a link among its ancestors.
	UsedPaths, ListedPaths, MissedPaths []string
}

// VerifyReport compares the field report of a result of run_on_user_files with the user's machine. It fails for a malformed report.
func (j *Job) VerifyReport([]byte) (*Verification, error) { return nil, errors.ErrUnsupported }
