package debugger

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
)

// commandLineWidth bounds the characters of a command line in a frame or a report.
const commandLineWidth = 100

// NativeFrame is one frame above the Starlark frames of a thread. File and Line are set where there is debug information.
type NativeFrame struct {
	Frame
	// Module and Address are as in pb.NativeFrame.
	Module  string
	Address uint64
	// Position is zero for a label.
	Position NativePosition
	// IsLabel is set for a frame without code, whose Function names the native thread of the frames above it.
	IsLabel bool
	// EndsThread is set for the label that names a native thread, as opposed to a problem.
	EndsThread bool
	// Source is the content of File, or nil if that is unknown. SourcePath is File, unless the build's client has it at another path.
	Source     []byte
	SourcePath string
}

func (f NativeFrame) String() string {
	switch {
	case f.File != "":
		return f.Frame.String()
	case f.Module != "" && !strings.HasPrefix(f.Function, path.Base(f.Module)+"+"):
		return f.Function + " in " + path.Base(f.Module)
	}
	return f.Function
}

func newNativeFrame(frame *pb.NativeFrame) NativeFrame {
	name := fmt.Sprintf("%#x", frame.Address)
	if frame.Module != "" {
		name = path.Base(frame.Module) + "+" + name
	}
	return NativeFrame{Frame: Frame{cmp.Or(frame.Function, name), backtrace.TrimWorkDirectory(frame.File), frame.Line}, Module: frame.Module, Address: frame.Address}
}

func newLabelFrame(text string) NativeFrame {
	return NativeFrame{Frame: Frame{Function: "<" + text + ">"}, IsLabel: true}
}

// nativeStacks holds what a Stop has fetched for ListNativeFrames.
type nativeStacks struct {
	// fetchMutex is held during a fetch, so that concurrent requests for many threads share one.
	fetchMutex sync.Mutex
	sources    sourceFinder
	variables  nativeVariables
	// inheritedVariables, unless nil, is that of an earlier revision, and replaces variables.
	inheritedVariables atomic.Pointer[nativeVariables]
	// frames maps a thread id to its []NativeFrame.
	frames sync.Map
}

// FindNativeFrames returns the result of ListNativeFrames if that needs no request.
func (s *Stop) FindNativeFrames(thread *Thread) (frames []NativeFrame, isKnown bool) {
	if !thread.MayHaveCommand() || thread.WaitsForSlot {
		return nil, true
	}
	found, isKnown := s.native.frames.Load(thread.ID)
	frames, _ = found.([]NativeFrame)
	return frames, isKnown
}

// ListNativeFrames returns the frames above the Starlark frames of thread, innermost first: those of every native thread of its
// command, and then run_command. The same request also fetches those of others. The slice must not be mutated.
func (s *Stop) ListNativeFrames(ctx context.Context, thread *Thread, others ...*Thread) ([]NativeFrame, error) {
	s.native.fetchMutex.Lock()
	defer s.native.fetchMutex.Unlock()
	if frames, isKnown := s.FindNativeFrames(thread); isKnown {
		return frames, nil
	}
	threads := []*Thread{thread}
	for _, other := range others {
		if _, isKnown := s.FindNativeFrames(other); !isKnown && other.ID != thread.ID {
			threads = append(threads, other)
		}
	}
	commands, err := s.ListCommands(ctx, threads, pb.NativeDetail_NATIVE_DETAIL_SOURCES)
	if err != nil {
		return nil, err
	}
	framesByThread := map[uint32][]NativeFrame{}
	for _, command := range commands {
		framesByThread[command.Thread] = s.joinStacks(ctx, command)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for _, fetched := range threads {
		s.native.frames.Store(fetched.ID, framesByThread[fetched.ID])
	}
	return framesByThread[thread.ID], nil
}

// joinStacks orders the stacks of command like one chain of calls: children above their parents, and the main thread of a
// process below its other threads. Threads of one process with equal stacks appear once. The threads that have hit precede all.
func (s *Stop) joinStacks(ctx context.Context, command *pb.NativeCommand) (frames []NativeFrame) {
	processes, hits := backtrace.ListInnermostFirst(command.Processes), s.ListHits(command.Thread)
	// hitRanks is 1 for the native thread of the first hit, and 2 for the others.
	hitRanks := map[uint32]int{}
	for index, hit := range slices.Backward(hits) {
		var hitThread *pb.NativeThread
		if processes, hitThread = applyNativeHit(processes, hit.Native); hitThread != nil {
			hitRanks[hitThread.Tid] = 1 + min(index, 1)
		}
	}
	for _, process := range processes {
		threads := process.Threads
		if process.Signal == "" && len(threads) > 0 && hitRanks[threads[0].Tid] == 0 {
			threads = append(slices.Clone(threads[1:]), threads[0])
		}
		isCrashed := func(thread *pb.NativeThread) bool { return process.Signal != "" && thread == threads[0] }
		for _, group := range groupBy(threads, func(thread *pb.NativeThread) string {
			return fmt.Sprint(isCrashed(thread), hitRanks[thread.Tid], getStackKey(thread))
		}) {
			for index, frame := range group[0].Frames {
				converted := newNativeFrame(frame)
				converted.Position = newNativePosition(process, group[0], index)
				converted.Source, converted.SourcePath = s.findNativeSource(ctx, command, frame), cmp.Or(command.SourcePaths[frame.File], converted.File)
				frames = append(frames, converted)
			}
			label := "thread "
			if len(group) > 1 {
				label = "threads "
			}
			label += joinSample(group, sampleSize, func(thread *pb.NativeThread) string { return fmt.Sprint(thread.Tid) })
			if isCrashed(group[0]) {
				label = process.Signal + " in " + label
			} else if len(hitRanks) > 1 && hitRanks[group[0].Tid] > 0 {
				label = "hit in " + label
			}
			if group[0].Error != "" {
				frames = append(frames, newLabelFrame(group[0].Error))
			}
			frames = append(frames, newLabelFrame(fmt.Sprintf("%s of process %d%s: %s", label, process.Pid, s.describeEarlierRun(command), formatCommandLine(process.Argv))))
			frames[len(frames)-1].EndsThread = true
		}
	}
	if problem := cmp.Or(command.Error, command.Notice); problem != "" {
		frames = append(frames, newLabelFrame(problem))
	}
	if len(frames) == 0 {
		return nil
	}
	return append(frames, NativeFrame{Frame: Frame{Function: getBuiltinName(command)}, IsLabel: true})
}

// describeEarlierRun returns "" unless the thread of command has failed on the client, and command is its earlier run on a node, which only that keeps.
func (s *Stop) describeEarlierRun(command *pb.NativeCommand) string {
	if thread, _ := s.GetThread(command.Thread); thread == nil || thread.Node != ids.ClientNode || command.Node == ids.ClientNode {
		return ""
	}
	return fmt.Sprint(" in the earlier run on ", command.Node)
}

// getBuiltinName returns the label between the native frames of command and the Starlark frames of its thread.
func getBuiltinName(command *pb.NativeCommand) string {
	if command.Node == ids.ClientNode {
		return "run_on_client"
	}
	return "run_command"
}

func getStackKey(thread *pb.NativeThread) string {
	var key []byte
	for _, frame := range thread.Frames {
		key = fmt.Append(key, frame.Module, frame.Address)
	}
	return string(key) + thread.Error
}

// GetCommandStackKey returns equal keys for commands with the same failure and the same set of native stacks. It returns "" if command
// is nil or its stacks are unknown.
func GetCommandStackKey(command *pb.NativeCommand) string {
	if command == nil || command.Error != "" {
		return ""
	}
	var keys []string
	for _, process := range command.Processes {
		for _, thread := range process.Threads {
			keys = append(keys, process.Signal+getStackKey(thread))
		}
	}
	slices.Sort(keys)
	return fmt.Sprintf("%q %q", command.Failure, slices.Compact(keys))
}

// groupBy returns the groups of elements with equal keys, in the order of their first elements.
func groupBy[Element any, Key comparable](elements []Element, getKey func(Element) Key) (groups [][]Element) {
	indexes := map[Key]int{}
	for _, element := range elements {
		key := getKey(element)
		if _, found := indexes[key]; !found {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], element)
	}
	return groups
}

func formatCommandLine(argv []string) string {
	line := strings.Join(argv, " ")
	if shortened := fmt.Sprintf("%.*s", commandLineWidth, line); shortened != line {
		return shortened + "..."
	}
	return line
}
