package view

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"allstop/internal/facts"
	"allstop/internal/pb"
)

// A trace is replayed in the order of its recording, up to the first difference. Each path that it asks the user's
// machine for is therefore one that the user's own run would look up, and no path of another user is revealed.

// libraryCacheState is that of a file which only the dynamic linker has read. Steps of kind LIBRARY have the rest.
const libraryCacheState = "c"

// TraceOptions must be equal for the recording of a trace and its replay.
type TraceOptions struct {
	Relocation Relocation
	// ComparesTimes and ComparesPermissions add those attributes of files. The permission to execute is always compared.
	ComparesTimes, ComparesPermissions bool
}

// appendState appends the state of fact, which may be nil, without the content of a file.
func (o TraceOptions) appendState(state []byte, fact *pb.FileFact) []byte {
	switch fact.GetKind() {
	case pb.FileKind_FILE_KIND_DIRECTORY:
		return append(state, directoryState...)
	case pb.FileKind_FILE_KIND_LINK:
		return append(append(state, linkState...), o.Relocation.MarkRoots(fact.Text)...)
	case pb.FileKind_FILE_KIND_REGULAR:
		permissions := fact.Permissions & 0o100
		if o.ComparesPermissions {
			permissions = fact.Permissions
		}
		if state = strconv.AppendUint(append(state, fileState...), uint64(permissions), 8); o.ComparesTimes {
			state = strconv.AppendInt(append(state, ' '), fact.ModifiedNs, 10)
		}
	}
	return state
}

func hashListing(listing []*pb.DirectoryEntry) string {
	hash := sha256.New()
	for _, child := range listing {
		fmt.Fprintf(hash, "%s/%d/", child.Name, child.Kind)
	}
	return string(hash.Sum(nil))
}

type traceEncoder struct {
	TraceOptions
	tracer *tracer
	trace  *pb.Trace
	// numbers holds 1 plus the index of the step of each entry that has one.
	numbers map[*entry]uint32
}

// EncodeTrace returns what the ended command has depended on. usesSearchPath is set if that includes the value of PATH.
func (s *Session) EncodeTrace(options TraceOptions) (trace *pb.Trace, usesSearchPath bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoder := &traceEncoder{options, s.tracer, &pb.Trace{}, map[*entry]uint32{s.top: 0}}
	for _, step := range s.tracer.steps {
		switch step.kind {
		case pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED:
			// The directories above a root are another user's own.
			if !step.entry.isAboveRoot || options.Relocation.roots == nil {
				encoder.encodeEntry(step.entry)
			}
		case pb.TraceStepKind_TRACE_STEP_KIND_LISTING:
			encoder.addStep(step.kind, encoder.encodeEntry(step.entry), "", hashListing(step.entry.listing))
		case pb.TraceStepKind_TRACE_STEP_KIND_LIBRARY:
			encoder.addStep(step.kind, encoder.encodeEntry(step.entry), step.name, step.state)
		default:
			encoder.addStep(step.kind, 0, options.Relocation.MarkRoots(step.name), options.Relocation.MarkRoots(step.state))
		}
	}
	return encoder.trace, s.tracer.usesSearchPath
}

// GetSideEffect describes why a run with an equal trace might do something else, or something that its changes do not cover.
// It returns "" if there is no such reason.
func (s *Session) GetSideEffect() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sideEffect
}

func (c *traceEncoder) addStep(kind pb.TraceStepKind, parent uint32, name, state string) uint32 {
	t := c.trace
	t.Kinds, t.Parents, t.Names, t.States = append(t.Kinds, kind), append(t.Parents, parent), append(t.Names, name), append(t.States, state)
	return uint32(len(t.Kinds))
}

func (c *traceEncoder) encodeEntry(e *entry) uint32 {
	number, isEncoded := c.numbers[e]
	switch {
	case isEncoded:
		return number
	case e.rootNumber > 0 && c.Relocation.roots != nil:
		number = c.addStep(pb.TraceStepKind_TRACE_STEP_KIND_ROOT, 0, getRootMarker(e.rootNumber-1), "")
	default:
		state := c.appendState(nil, e.fact)
		if e == c.tracer.libraryCache && !e.isReadAsData {
			state = []byte(libraryCacheState)
		} else if e.isFile() {
			state = append(state, e.layerNode.file.secret[:]...)
		}
		number = c.addStep(pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED, c.encodeEntry(e.parent), e.path[len(e.parent.path)+1:], string(state))
	}
	c.numbers[e] = number
	return number
}

var errDamagedTrace = errors.New("its entry in the cache is damaged")

// ReplayTrace compares trace with u, for a command with searchPath. If all is equal, it returns the report of what a run would
// have used. Otherwise it describes the first difference.
func (u *UserFiles) ReplayTrace(ctx context.Context, trace *pb.Trace, searchPath []string, options TraceOptions) (uses *pb.FileReport, difference string) {
	count := len(trace.GetKinds())
	if count == 0 || len(trace.Parents) != count || len(trace.Names) != count || len(trace.States) != count {
		return nil, errDamagedTrace.Error()
	}
	s := u.newSession(ctx)
	defer s.Close()
	// The tracer only serves searches.
	s.tracer, s.entries = newTracer(nil, searchPath), make([]*entry, 0, count)
	entries := append(make([]*entry, 0, count+1), s.top)
	for index, kind := range trace.Kinds {
		if int(trace.Parents[index]) > index || entries[trace.Parents[index]] == nil {
			return nil, errDamagedTrace.Error()
		}
		s.tracer.isPaused = true
		e, err := s.replayStep(traceStep{kind, entries[trace.Parents[index]], trace.Names[index], trace.States[index]}, options)
		if err != nil {
			return nil, err.Error()
		}
		entries = append(entries, e)
	}
	return s.ListUses(), ""
}

// replayStep returns the entry that step leads to, if any. The entry of step is its parent.
func (s *Session) replayStep(step traceStep, options TraceOptions) (e *entry, err error) {
	name, state := step.name, step.state
	switch step.kind {
	case pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED:
		if e, err = s.useChild(step.entry, name, ""); err == nil && !s.hasState(e, state, options) {
			err = errors.New(describeDifference(&pb.Dependency{Path: []byte(e.path), State: []byte(state)}, string(options.appendState(nil, e.fact))))
		}
	case pb.TraceStepKind_TRACE_STEP_KIND_LISTING:
		if err = s.useContent(step.entry); err == nil && hashListing(step.entry.listing) != state {
			err = fmt.Errorf("the entries of %q changed", cmp.Or(step.entry.path, "/"))
		}
	case pb.TraceStepKind_TRACE_STEP_KIND_ROOT:
		name = options.Relocation.ExpandRoots(name)
		if e, err = s.resolvePath(0, name, false); err == nil && (e == nil || !e.isDirectory || e.path != name) {
			err = fmt.Errorf("%q is not a directory", name)
		}
	case pb.TraceStepKind_TRACE_STEP_KIND_LAYOUT:
		name, state = options.Relocation.ExpandRoots(name), options.Relocation.ExpandRoots(state)
		if e, err = s.resolvePath(0, name, false); err == nil && (e == nil || e.path != state || path.Clean(name) != state) {
			err = fmt.Errorf("the path from %q to %q changed", name[:strings.Index(name+"/..", "/..")], state)
		}
	case pb.TraceStepKind_TRACE_STEP_KIND_PROGRAM:
		var index int
		if index, err = s.findProgram(name); err == nil && s.tracer.getCandidate(index, name) != options.Relocation.ExpandRoots(state) {
			err = fmt.Errorf("the variable PATH leads to another %q", name)
		}
	case pb.TraceStepKind_TRACE_STEP_KIND_LIBRARY:
		var libraries libraryIndex
		if libraries, err = s.loadLibraries(step.entry); err == nil && libraries[name] != state {
			err = fmt.Errorf("the entry for %q in %q changed", name, step.entry.path)
		}
	default:
		err = errDamagedTrace
	}
	return e, err
}

func (s *Session) hasState(e *entry, state string, options TraceOptions) bool {
	if state == libraryCacheState {
		_, err := s.loadLibraries(e)
		return err == nil
	}
	var buffer [64]byte
	actual := options.appendState(buffer[:0], e.fact)
	if !e.isFile() {
		return string(actual) == state
	}
	var secret facts.Secret
	if len(state) != len(actual)+len(secret) || state[:len(actual)] != string(actual) {
		return false
	}
	copy(secret[:], state[len(actual):])
	return bytes.Equal(s.userFiles.ComputeProof(secret), e.fact.Proof)
}

// loadLibraries returns the index of the dynamic linker's cache e, during a replay.
func (s *Session) loadLibraries(e *entry) (libraryIndex, error) {
	t := s.tracer
	if t.libraryCache != e {
		if !e.isFile() {
			return nil, errLibraryCache
		}
		file, err := s.source.provideFile(s.ctx, e.fact, "")
		if err == nil {
			t.libraries, err = readLibraryIndex(file, file.path)
		}
		if err != nil {
			return nil, err
		}
		t.libraryCache = e
	}
	return t.libraries, nil
}
