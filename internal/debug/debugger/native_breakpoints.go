package debugger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/condition"
)

// NativePrefix forces a location to mean native code.
const NativePrefix = "native:"

// PendingNotice describes a native breakpoint for which no EventBreakpointStatus has arrived.
const PendingNotice = "pending until a command loads native code with this location; lines need debug information"

var (
	nativeExtensions = strings.Fields(".c .cc .cp .cpp .cxx .c++ .cppm .ixx .h .hh .hpp .hxx .h++ .inc .inl .ipp .tcc .tpp .def .y .yy .l .ll .s .rs")
	// nativeFunctionPattern matches a qualified name, with any template arguments, or an operator.
	nativeFunctionPattern = regexp.MustCompile(`^([\pL_][\pL\w]*(<.*>)?::)*(~?[\pL_][\pL\w]*(<.*>)?|operator(\(\)|\[\]|[-+*/%^&|~!=<>,]+))$`)
	// namedLinePattern matches a line of every source with a name, which an editor can enter only as a function.
	namedLinePattern = regexp.MustCompile(`^(.*[^:]):(\d{1,9})$`)
)

// IsNativeSource reports whether a breakpoint in the file called name is one in native code.
func IsNativeSource(name string) bool {
	return slices.Contains(nativeExtensions, strings.ToLower(path.Ext(name)))
}

// IsNativeFunction reports whether a breakpoint on name is one in native code. The names of program keep their meaning.
func IsNativeFunction(program *pb.Program, name string) bool {
	_, isKnown := FindTarget(program, name)
	if program.TargetMap == nil {
		isKnown = slices.ContainsFunc(program.Functions, func(function *pb.Function) bool { return function.Name == name })
	}
	return !isKnown && (strings.HasPrefix(name, NativePrefix) || nativeFunctionPattern.MatchString(name))
}

// SetNativeFile makes breakpoint one in the user's source called name. A prefix map or the inputs of a compiler can give that
// a shorter path, so each suffix of its path is an alias, unless the checkout has another file there. Where a build has staged
// a source under such a name, the content decides. That is the file's, unless a stack has shown shownContent under name.
func (c *Checkout) SetNativeFile(breakpoint *pb.Breakpoint, name string, shownContent []byte) {
	breakpoint.IsNative, breakpoint.File, breakpoint.FileAliases, breakpoint.OtherFiles, breakpoint.Source = true, normalizePath(name), nil, nil, nil
	if _, err := os.Stat(name); err == nil {
		name, _ = filepath.Abs(name) // Stat has found the working directory.
	} else if !IsAbsolutePath(name) {
		name = joinPath(c.directory, name)
		if _, err := os.Stat(name); err != nil && shownContent == nil {
			return
		}
	}
	prefixMaps, content := c.listPrefixMaps(), shownContent
	if content == nil && c.stagesInputs {
		content, _ = os.ReadFile(name) // The nodes report a breakpoint without a digest.
	}
	if c.stagesInputs {
		if breakpoint.Source = (&pb.SourceIdentity{PrefixMaps: prefixMaps}); content != nil {
			breakpoint.Source.Digest = new(sha256.Sum256(content))[:]
		}
	}
	if realPath, err := filepath.EvalSymlinks(name); err == nil {
		breakpoint.FileAliases = append(breakpoint.FileAliases, normalizePath(realPath))
	}
	for suffix := normalizePath(name); suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
		if _, err := os.Stat(joinPath(c.directory, suffix)); err != nil || isSameFile(joinPath(c.directory, suffix), name) {
			breakpoint.FileAliases = append(breakpoint.FileAliases, suffix)
		}
	}
	c.addUpwardNames(breakpoint, name)
	c.addMappedNames(breakpoint, prefixMaps, name)
	breakpoint.FileAliases = append(breakpoint.FileAliases, listBazelNames(name)...)
	breakpoint.FileAliases = slices.DeleteFunc(breakpoint.FileAliases, func(alias string) bool { return alias == breakpoint.File })
}

// addUpwardNames decides which of the names that begin with ../ mean the file at absolutePath. A map to relative paths gives such
// names, which start at the build directory. Any other that ends with an alias matches too, since its start is unknown.
func (c *Checkout) addUpwardNames(breakpoint *pb.Breakpoint, absolutePath string) {
	if c.stagesInputs {
		return
	}
	directory, _ := filepath.EvalSymlinks(c.directory) // After an error no name is decided.
	for prefix := "../"; filepath.Dir(directory) != directory && directory != ""; prefix += "../" {
		directory = filepath.Dir(directory)
		for suffix := normalizePath(absolutePath); suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
			candidate := filepath.Join(directory, suffix)
			if _, err := os.Stat(candidate); err != nil || path.IsAbs(suffix) {
				continue
			}
			if isSameFile(candidate, absolutePath) {
				breakpoint.FileAliases = append(breakpoint.FileAliases, prefix+suffix)
			} else {
				breakpoint.OtherFiles = append(breakpoint.OtherFiles, prefix+suffix)
			}
		}
	}
}

// resolveNativeBreakpoint completes breakpoint, and returns the errors that do not depend on a program.
func (s *Session) resolveNativeBreakpoint(breakpoint *pb.Breakpoint) (*pb.Breakpoint, error) {
	if breakpoint.IsNative = true; !nativeFunctionPattern.MatchString(breakpoint.Function) {
		breakpoint.Function = strings.TrimPrefix(breakpoint.Function, NativePrefix)
	}
	if match := namedLinePattern.FindStringSubmatch(breakpoint.Function); match != nil {
		line, _ := strconv.Atoi(match[2]) // It has at most 9 digits.
		breakpoint.Function, breakpoint.File, breakpoint.Line = "", backtrace.TrimWorkDirectory(normalizePath(match[1])), uint32(line)
	}
	switch {
	case s.IsPostMortem():
		return nil, errors.New("a recording has no past of native code, so a breakpoint there can never hit")
	case breakpoint.File == "" && !nativeFunctionPattern.MatchString(breakpoint.Function):
		return nil, fmt.Errorf("%q is not the name of a native function, expected one such as parse or Parser::parse, without parameters", breakpoint.Function)
	case breakpoint.File != "" && breakpoint.Line == 0:
		return nil, errors.New("lines count from 1")
	}
	if err := condition.CheckMessageSyntax(breakpoint.LogMessage); err != nil {
		return nil, fmt.Errorf("invalid log message: %w", err)
	}
	if breakpoint.Condition = strings.TrimSpace(breakpoint.Condition); breakpoint.Condition != "" {
		if err := condition.CheckSyntax(breakpoint.Condition); err != nil {
			return nil, fmt.Errorf("invalid condition: %w", err)
		}
	}
	return breakpoint, nil
}

// translateStatus returns status with this session's id of its breakpoint, or nil if that belongs to another session. It waits for a request in progress.
func (s *Session) translateStatus(status *pb.BreakpointStatus) *pb.BreakpointStatus {
	s.breakpointMutex.Lock()
	defer s.breakpointMutex.Unlock()
	if installed := s.breakpoints.Load(); installed != nil {
		if index := slices.Index(installed.coordinatorIDs, status.BreakpointId); index >= 0 && index < len(installed.List) {
			status.BreakpointId = installed.List[index].Id
			return status
		}
	}
	return nil
}

// applyNativeHit returns processes, which are in the order of display, with the process and the thread of hit first. That
// thread's stack then begins with the position of the breakpoint. found is nil if hit is nil, or its thread is not listed.
func applyNativeHit(processes []*pb.NativeProcess, hit *pb.NativeHit) (_ []*pb.NativeProcess, found *pb.NativeThread) {
	for processIndex, process := range processes {
		index := slices.IndexFunc(process.Threads, func(thread *pb.NativeThread) bool { return hit != nil && thread.Tid == hit.Tid })
		if index < 0 {
			continue
		}
		process = proto.CloneOf(process)
		found = process.Threads[index]
		process.Threads = slices.Insert(slices.Delete(process.Threads, index, index+1), 0, found)
		if len(found.Frames) > 0 && len(hit.Frames) > 0 {
			for len(found.Frames) > 1 && found.Frames[1].Address == found.Frames[0].Address && found.Frames[1].Module == found.Frames[0].Module {
				found.Frames = found.Frames[1:]
			}
			var frames []*pb.NativeFrame
			for _, position := range hit.Frames {
				frame := proto.CloneOf(found.Frames[0])
				frame.Function, frame.File, frame.Line = cmp.Or(position.Function, frame.Function), position.File, position.Line
				frames = append(frames, frame)
			}
			found.Frames = append(frames, found.Frames[1:]...)
		}
		return slices.Concat([]*pb.NativeProcess{process}, processes[:processIndex], processes[processIndex+1:]), found
	}
	return processes, nil
}
