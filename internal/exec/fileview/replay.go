package fileview

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

var errDamagedTrace = errors.New("its entry in the cache is damaged")

// replay compares a trace with a user's files. Nearly all steps are plain lookups, which allocate nothing.
type replay struct {
	TraceOptions
	// session resolves the few steps that follow links. It has no layer.
	session *Session
	uses    *pb.FileReport
	// libraries is the index of libraryCache, which may be nil.
	libraryCache *pb.FileFact
	libraries    libraryIndex
}

// ReplayTrace compares trace with the files of u, for a command whose PATH is searchPath. If all steps match, uses
// lists the files that a run would have used. Otherwise difference describes the first mismatch.
func (u *UserFiles) ReplayTrace(ctx context.Context, trace *pb.Trace, searchPath []string, options TraceOptions) (uses *pb.FileReport, difference string) {
	count := len(trace.GetKinds())
	if count == 0 || len(trace.Parents) != count || len(trace.Names) != count || len(trace.States) != count {
		return nil, errDamagedTrace.Error()
	}
	uses = &pb.FileReport{FactIds: make([]uint32, 0, count), MissedDirectoryIds: make([]uint32, 0, count), MissedNames: make([]string, 0, count)}
	r := &replay{TraceOptions: options, session: u.newSession(ctx), uses: uses}
	defer r.session.Close()
	r.session.tracer = newTracer(nil, searchPath)
	// An element is nil for a step that has not led to a fact.
	found := append(make([]*pb.FileFact, 0, count+1), r.session.top.fact)
	for index, kind := range trace.Kinds {
		if int(trace.Parents[index]) > index || found[trace.Parents[index]] == nil && kind != pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED {
			return nil, errDamagedTrace.Error()
		}
		fact, err := r.replayStep(kind, found[trace.Parents[index]], trace.Names[index], trace.States[index])
		if err != nil {
			return nil, err.Error()
		}
		found = append(found, fact)
	}
	r.session.addUses(uses)
	uses.FactIds = slices.Compact(uses.FactIds)
	return uses, ""
}

func (r *replay) replayStep(kind pb.TraceStepKind, parent *pb.FileFact, name, state string) (*pb.FileFact, error) {
	s := r.session
	switch kind {
	case pb.TraceStepKind_TRACE_STEP_KIND_UNSPECIFIED:
		return r.replayLookup(parent, name, state)
	case pb.TraceStepKind_TRACE_STEP_KIND_LISTING:
		listing, err := s.userFiles.ListDirectory(s.ctx, parent.Path)
		if r.uses.FactIds = append(r.uses.FactIds, listing.GetId()); err == nil && (listing.Text != "" || hashListing(listing.Entries) != state) {
			err = fmt.Errorf("the entries of %q changed", cmp.Or(parent.Path, "/"))
		}
		return nil, err
	case pb.TraceStepKind_TRACE_STEP_KIND_ROOT:
		name = r.Relocation.ExpandRoots(name)
		return r.resolveRoot(name, name, fmt.Errorf("%q is not a directory", name))
	case pb.TraceStepKind_TRACE_STEP_KIND_LAYOUT:
		name, state = r.Relocation.ExpandRoots(name), r.Relocation.ExpandRoots(state)
		return r.resolveRoot(name, state, fmt.Errorf("the path from %q to %q changed", name[:strings.Index(name+"/..", "/..")], state))
	case pb.TraceStepKind_TRACE_STEP_KIND_PROGRAM:
		index, err := s.findProgram(name)
		if err == nil && s.tracer.getCandidate(index, name) != r.Relocation.ExpandRoots(state) {
			err = fmt.Errorf("the variable PATH leads to another %q", name)
		}
		return nil, err
	case pb.TraceStepKind_TRACE_STEP_KIND_LIBRARY:
		err := r.loadLibraries(parent)
		if err == nil && r.libraries[name] != state {
			err = fmt.Errorf("the entry for %q in %q changed", name, parent.Path)
		}
		return nil, err
	}
	return nil, errDamagedTrace
}

func (r *replay) replayLookup(parent *pb.FileFact, name, state string) (*pb.FileFact, error) {
	// Below a parent that is not a directory, the command can only have found files that it created itself.
	if parent.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY {
		return nil, nil
	}
	fact, err := r.session.userFiles.FindFact(r.session.ctx, parent.Path, name, "")
	switch {
	case err != nil:
		return nil, err
	case fact.GetKind() == pb.FileKind_FILE_KIND_WITHHELD:
		return nil, &InputError{Path: fact.Path, cause: errors.New(fact.Text)}
	case state == nonDirectoryState && (fact == nil || isRegular(fact)):
		name, fact = name+"/", nil
	case state == nonDirectoryState:
		return nil, fmt.Errorf("%q was added", fact.Path)
	case !r.hasState(fact, state):
		return nil, errors.New(describeDifference(&pb.Dependency{Path: []byte(parent.Path + "/" + name), State: []byte(state)}, string(r.appendState(nil, fact))))
	case r.Relocation.isMappedOutsideRoots(fact):
		return nil, fmt.Errorf("a prefix map also matches %q, which is outside the project", fact.Path)
	}
	addUse(r.uses, parent, name, fact)
	if !isRegular(fact) {
		return fact, nil
	}
	return fact, r.session.userFiles.checkAttributes(fact)
}

// resolveRoot returns the fact of root if name resolves to that directory without a link, and otherwise the error difference.
func (r *replay) resolveRoot(name, root string, difference error) (*pb.FileFact, error) {
	e, err := r.session.resolvePath(0, name, false)
	if err != nil || e == nil || e.fact == nil || !e.isDirectory || e.path != root || path.Clean(name) != root {
		return nil, cmp.Or(err, difference)
	}
	return e.fact, nil
}

func (r *replay) hasState(fact *pb.FileFact, state string) bool {
	if state == libraryCacheState {
		return r.loadLibraries(fact) == nil
	}
	var buffer [64]byte
	actual := r.appendState(buffer[:0], fact)
	if fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY && state != directoryState {
		actual = appendDirectoryMode(actual, fact)
	}
	if !isRegular(fact) {
		return string(actual) == state
	}
	var secret userfilecache.Secret
	if options := r.TraceOptions; len(state) > len(actual)+len(secret) {
		options.ComparesTimes = true
		actual = options.appendState(buffer[:0], fact)
	}
	if len(state) != len(actual)+len(secret) || state[:len(actual)] != string(actual) {
		return false
	}
	copy(secret[:], state[len(actual):])
	return bytes.Equal(r.session.userFiles.ComputeProof(secret), fact.Proof)
}

// loadLibraries reads the dynamic linker's cache, whose fact may be nil.
func (r *replay) loadLibraries(fact *pb.FileFact) error {
	if !isRegular(fact) {
		return errLibraryCache
	}
	if r.libraryCache == fact {
		return nil
	}
	file, err := r.session.source.provideFile(r.session.ctx, fact, "")
	if err == nil {
		r.libraries, err = readLibraryIndex(file, file.path)
	}
	if err == nil {
		r.libraryCache = fact
	}
	return err
}
