package debugger

import (
	"context"
	"path"
	"sync"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/store/workspace"
)

// sourceFinder caches the source files that no command has.
type sourceFinder struct {
	mutex sync.Mutex
	index *workspace.Index
	// contents holds nil for a file that was not found.
	contents map[string][]byte
	// refs lists the submitted files among them.
	refs []*pb.ArtifactRef
}

// findNativeSource returns the content of a file that the debug information of command names, or nil. Unless the node
// has traced them, the sources that a command lacks are those of the submitted workspace. It reads no file of this machine,
// since the name comes from the build, and the content reaches GDB on a node and HTML reports.
func (s *Stop) findNativeSource(ctx context.Context, command *pb.NativeCommand, frame *pb.NativeFrame) []byte {
	file := frame.File
	if content, found := command.Sources[file]; found || file == "" || command.HasTracedSources {
		return content
	}
	finder := &s.native.sources
	finder.mutex.Lock()
	defer finder.mutex.Unlock()
	content, isKnown := finder.contents[file]
	if isKnown {
		return content
	}
	if name := backtrace.TrimWorkDirectory(file); !path.IsAbs(name) {
		content = s.readSubmittedFile(ctx, name)
	}
	if finder.contents == nil {
		finder.contents = map[string][]byte{}
	}
	if ctx.Err() == nil {
		finder.contents[file] = content
	}
	return content
}

// readSubmittedFile returns nil after any error, because a stack is useful without its source.
func (s *Stop) readSubmittedFile(ctx context.Context, name string) []byte {
	finder, readArtifact := &s.native.sources, s.newArtifactReader()
	if s.program.Workspace == nil {
		return nil
	}
	if finder.index == nil {
		manifest, err := readArtifact(ctx, s.program.Workspace)
		if err != nil {
			return nil
		}
		finder.index = workspace.NewIndex(func() ([]byte, error) { return manifest, nil })
	}
	ref, err := finder.index.GetSource(name)
	if err != nil || ref.Size > limits.NativeSourceSize {
		return nil
	}
	content, err := readArtifact(ctx, ref)
	if err == nil {
		finder.refs = append(finder.refs, ref)
	}
	return content
}
