package view

import (
	"errors"
	"log/slog"

	"allstop/internal/intercept"
)

// The compilers of a build look up mostly the same paths. When one starts, its session prepares those of the node's
// last compilers as if they had been reported, but does not use them, and puts them into an intercept.LookupTable.
// It uses the ones that the compiler has flagged when it empties the table. A wrong prediction thus records nothing.
//
// A prepared path has no private component, and the table is emptied before the command changes any other path. Each path therefore
// means the same when it is prepared, looked up and used.
const (
	// A reported path is predicted for initialPredictionCount tables. Each table in which it is used adds one, up to maxPredictionCount.
	initialPredictionCount = 2
	maxPredictionCount     = 8
	// maxNameSize is NAME_MAX.
	maxNameSize = 255
)

var errNeedsReport = errors.New("the lookup must be reported when it happens")

// OpenLookupTable implements intercept.Handler.
func (s *Session) OpenLookupTable(program, absentPath string) *intercept.LookupTable {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A compiler that is not the node's may be the subject of the build, and have a sanitizer.
	compiler, _ := s.walkPath(0, program, false, s.prepareChild)
	absent, _ := s.walkPath(0, absentPath, false, s.prepareChild)
	if compiler == nil || compiler.zone != zoneHost || absent == nil || absent.exists() || s.ctx.Err() != nil {
		return nil
	}
	if s.hasPredictions {
		return s.lookupTable
	}
	s.closeLookupTable()
	var err error
	if s.lookupTable, err = intercept.NewLookupTable(); err != nil {
		slog.Warn("cannot create the lookup table of a compiler", "error", err)
		return nil
	}
	s.hasPredictions = true
	if recent := s.store.recentLookups.Load(); recent != nil {
		for _, lookup := range *recent {
			if lookup.Effect != 0 {
				s.prepareLookup(lookup.Path, min(lookup.PredictionCount+1, maxPredictionCount))
			} else if lookup.PredictionCount > 0 {
				s.prepareLookup(lookup.Path, lookup.PredictionCount-1)
			}
		}
	}
	return s.lookupTable
}

// prepareLookup adds name to the open table, unless prepareChild refuses one of its components.
func (s *Session) prepareLookup(name string, predictionCount int) {
	last := s.top
	e, err := s.walkPath(0, name, true, func(parent *entry, name string) (_ *entry, err error) {
		last, err = s.prepareChild(parent, name)
		return last, err
	})
	if err != nil {
		return
	}
	// A path of the node also counts as absent after errors other than ENOENT.
	lookup := intercept.Lookup{Path: name, PredictionCount: predictionCount, IsAbsent: last.zone == zoneTree && !last.exists()}
	if e != nil && e.exists() {
		lookup.Target = e.path
	}
	s.lookupTable.AddLookup(lookup)
}

// prepareChild is useChild without the use, and without a transfer.
func (s *Session) prepareChild(parent *entry, name string) (*entry, error) {
	e, isKnown := parent.children[name]
	if !isKnown {
		e = s.newChild(parent, name)
	}
	// A recent file of the node must be hashed before it is read, because its stamp may hide a change.
	if parent.isRelinked || e.isRelinked || e.isWritten || e.zone == zonePrivate || len(name) > maxNameSize || e.stamp.isRegular() && e.stamp.isRecent() {
		return nil, errNeedsReport
	}
	if isKnown {
		return e, nil
	}
	if e.zone == zoneTree {
		if e.isFile() && !s.store.isCreated(e.getFileKey()) {
			return nil, errNeedsReport
		}
		if err := s.materializeEntry(e); err != nil {
			return nil, err
		}
	}
	parent.addChild(e)
	return e, nil
}

// useFlaggedLookups empties the table, if there is one, and uses the paths that the command has looked up through it.
func (s *Session) useFlaggedLookups() {
	if s.lookupTable == nil {
		return
	}
	lookups := s.lookupTable.RemoveLookups()
	if s.hasPredictions {
		s.store.recentLookups.Store(&lookups)
	}
	s.hasPredictions = false
	for _, lookup := range lookups {
		if lookup.Effect != 0 {
			_, _ = s.usePath(0, lookup.Path, lookup.Effect) // Only the creation of an entry can fail.
		}
	}
}

func (s *Session) closeLookupTable() {
	if s.useFlaggedLookups(); s.lookupTable != nil {
		s.lookupTable.Close()
		s.lookupTable = nil
	}
}
