package interpreter

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

type fakeWorkspace struct{}

func (fakeWorkspace) GetSource(path string) (*pb.ArtifactRef, error) {
	if path == "missing" {
		return nil, fmt.Errorf("the workspace has no file %s", path)
	}
	return newArtifactRef(path), nil
}

func (fakeWorkspace) GlobSources(patterns []string) ([]string, error) { return patterns, nil }

func newArtifactRef(content string) *pb.ArtifactRef {
	digest := sha256.Sum256([]byte(content))
	return &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))}
}

// compileFiles compiles build.star. otherFiles alternates paths and texts.
func compileFiles(text string, otherFiles ...string) (*pb.Program, error) {
	files := map[string]string{"build.star": text}
	for index := 0; index < len(otherFiles); index += 2 {
		files[otherFiles[index]] = otherFiles[index+1]
	}
	return CompileProgram("build.star", func(path string) ([]byte, error) {
		if text, found := files[path]; found {
			return []byte(text), nil
		}
		return nil, fs.ErrNotExist
	})
}

// fixture is a program, its main thread, and the Host of that thread.
type fixture struct {
	t        testing.TB
	compiled *pb.Program
	program  *Program
	thread   *Thread

	requests    []*pb.Request
	logpoints   []string
	isReplaying bool
	onCall      func(request *pb.Request) *pb.Outcome
	onYield     func()
	onTrap      func(trap Trap)
	onCountHit  func() bool
}

func newFixture(t testing.TB, text string, otherFiles ...string) *fixture {
	t.Helper()
	compiled, err := compileFiles(text, otherFiles...)
	require.NoError(t, err)
	compiled.Params = map[string]string{"count": "12", "verbose": "true", "text": "abc"}
	program, err := LoadProgram(context.Background(), compiled, fakeWorkspace{})
	require.NoError(t, err)
	f := &fixture{t: t, compiled: compiled, program: program}
	f.resetThread(program.GetMainEntry())
	return f
}

func (f *fixture) resetThread(entry *pb.Entry) {
	f.thread = f.program.NewThread(&pb.ThreadRef{Id: 1}, entry, f)
}

func (f *fixture) CallBuiltin(request *pb.Request) *pb.Outcome {
	f.requests = append(f.requests, request)
	if f.onCall != nil {
		return f.onCall(request)
	}
	return &pb.Outcome{Thread: &pb.ThreadRef{Id: 2, Shard: 3}}
}

func (f *fixture) YieldProcessor() {
	if f.onYield != nil {
		f.onYield()
	}
}

func (f *fixture) HandleTrap(trap Trap)                { f.onTrap(trap) }
func (f *fixture) IsReplaying() bool                   { return f.isReplaying }
func (f *fixture) CountHit(uint32) bool                { return f.onCountHit() }
func (f *fixture) WriteLogpoint(_ uint32, text string) { f.logpoints = append(f.logpoints, text) }

// runToResult runs the thread and returns the repr of its result.
func (f *fixture) runToResult() string {
	f.t.Helper()
	exit := f.thread.RunEntry()
	require.Empty(f.t, exit.Error)
	require.NotNil(f.t, exit.Value)
	text, err := FormatValue(exit.Value, f.compiled.Functions)
	require.NoError(f.t, err)
	return text
}

func (f *fixture) setBreakpoints(breakpoints ...*pb.Breakpoint) {
	for index, breakpoint := range breakpoints {
		breakpoint.Id, breakpoint.File = uint32(index+1), "build.star"
	}
	f.program.SetBreakpoints(&pb.BreakpointSet{Attached: true, StopOnFailure: true, Breakpoints: breakpoints})
}

// listFrames returns "function:line" for each frame.
func (f *fixture) listFrames() []string {
	var descriptions []string
	for frames := f.thread.AppendFrames(nil); len(frames) > 0; frames = frames[2:] {
		descriptions = append(descriptions, fmt.Sprintf("%s:%d", f.compiled.Functions[frames[0]].Name, frames[1]))
	}
	return descriptions
}

// listChildren returns "name=value" for each child of what query names.
func (f *fixture) listChildren(query *pb.Query) []string {
	f.t.Helper()
	if query.Count == 0 {
		query.Count = 100
	}
	result := f.thread.AnswerQuery(query)
	require.Empty(f.t, result.Error)
	var descriptions []string
	for _, child := range result.Children {
		descriptions = append(descriptions, child.Name+"="+child.Value)
	}
	return descriptions
}

func (f *fixture) listLocals(frame uint32) []string {
	return f.listChildren(&pb.Query{Frame: frame, Root: &pb.Query_Locals{Locals: true}})
}

// evaluateExpression returns the repr of an expression in the innermost frame, or "error: " and the error.
func (f *fixture) evaluateExpression(expression string) string {
	result := f.thread.AnswerQuery(&pb.Query{Root: &pb.Query_Expression{Expression: expression}})
	if result.Error != "" {
		return "error: " + result.Error
	}
	return result.Variable.Value
}

// runWithInspection runs a program that traps exactly once, and calls inspect there.
func (f *fixture) runWithInspection(inspect func(trap Trap)) Exit {
	f.t.Helper()
	trapCount := 0
	f.setBreakpoints()
	f.onTrap = func(trap Trap) {
		trapCount++
		inspect(trap)
	}
	exit := f.thread.RunEntry()
	require.Equal(f.t, 1, trapCount, exit.Error)
	return exit
}
