package fileview

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"allstop/internal/base/pb"
)

// A trace is replayed in the order of its recording, up to the first difference. Each path that it asks the user's
// machine for is therefore one that the user's own run would look up, and no path of another user is revealed.

const (
	// libraryCacheState is that of a file which only the dynamic linker has read. Steps of kind LIBRARY have the rest.
	libraryCacheState = "c"
	// nonDirectoryState stands for any regular file, and for an absent path. Under Meson, a program often has the name of a
	// directory of headers, and must not affect the compilations that run after its link.
	nonDirectoryState = "n"
)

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
		switch {
		case e.isOnlyFailedAncestor():
			state = []byte(nonDirectoryState)
		case e == c.tracer.libraryCache && !e.isReadAsData:
			state = []byte(libraryCacheState)
		case e.isFile():
			state = append(state, e.layerNode.file.secret[:]...)
		}
		number = c.addStep(pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED, c.encodeEntry(e.parent), e.getName(), string(state))
	}
	c.numbers[e] = number
	return number
}
