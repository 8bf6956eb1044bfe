package fileview

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"allstop/internal/base/pb"
)

// A trace is replayed in the order in which it was recorded, up to the first difference. A replay therefore queries the
// user's machine only for paths that the user's own run would look up, and reveals no path of another user.

const (
	// libraryCacheState is the state of the dynamic linker's cache if nothing else has read
	// it. Steps of kind LIBRARY record the entries that were used.
	libraryCacheState = "c"
	// nonDirectoryState matches any regular file, and an absent path. Under Meson, a program often has the same name as a
	// directory of headers. Linking that program must not invalidate the compilations that run afterwards.
	nonDirectoryState = "n"
)

// TraceOptions must be equal for the recording of a trace and its replay.
type TraceOptions struct {
	Relocation Relocation
	// ComparesTimes and ComparesPermissions add the modification times and the permissions of
	// files to their states. The owner's execute permission is always compared.
	ComparesTimes, ComparesPermissions bool
	// ComparesVisibleStatuses adds the modification time of each file whose status the command has read. It also adds the mode
	// of each directory that is in a root, at which a lookup has ended, or whose entries the command has changed.
	ComparesVisibleStatuses bool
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

// appendDirectoryMode extends the state of a directory, which matches any mode without that.
func appendDirectoryMode(state []byte, fact *pb.FileFact) []byte {
	return strconv.AppendUint(state, uint64(fact.Permissions|fact.DirectoryModeBits), 8)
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
			// The ancestors of a root differ between users.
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

// GetSideEffect describes why a run with an equal trace might behave differently, or an effect of the
// command that its changes do not include. It returns "" if there is neither.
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
		options := c.TraceOptions
		// The status of a file that the command has renamed or removed is reported under another path.
		options.ComparesTimes = c.ComparesTimes || c.ComparesVisibleStatuses && (e.isTimeVisible || e.mayBeRemoved && e.hasContent)
		state := options.appendState(nil, e.fact)
		switch {
		case e.isOnlyFailedAncestor():
			state = []byte(nonDirectoryState)
		case e == c.tracer.libraryCache && !e.isReadAsData:
			state = []byte(libraryCacheState)
		case c.ComparesVisibleStatuses && e.fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY && (e.isInRoot || e.isResolved || e.hasRelinkedChild):
			state = appendDirectoryMode(state, e.fact)
		case e.isFile():
			state = append(state, e.layerNode.file.secret[:]...)
		}
		number = c.addStep(pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED, c.encodeEntry(e.parent), e.getName(), string(state))
	}
	c.numbers[e] = number
	return number
}
