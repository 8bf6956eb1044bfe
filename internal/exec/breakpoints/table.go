// Package breakpoints stops the processes of commands at breakpoints in native code.
//
// A Table has the breakpoints of one build on one machine. While it has any, each command has a Follower, which traces all of
// the command's threads and keeps a trap instruction at every site in their memory. journal/native-breakpoints.md has the design.
package breakpoints

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
)

// maxProblemCount bounds the problems that one machine reports for a breakpoint, since each program can have its own.
const maxProblemCount = 3

// HitHandler is called for a thread that has reached breakpoints whose conditions hold. The thread stays there until it
// returns. ctx ends with the command. hit has neither an id nor a thread.
type HitHandler func(ctx context.Context, hit *pb.Hit)

// SourceCheck returns nil if source is what the program or library at module was compiled from as file, and otherwise the
// reason for the user. It may block until ctx ends.
type SourceCheck func(ctx context.Context, source *pb.SourceIdentity, module, file string) error

// Locator runs backtrace.Locator in another process. It is safe for concurrent use.
type Locator interface {
	LocateSites(file *os.File, filePath string, root *os.File, queries []backtrace.SiteQuery, openMissingFile func(path string) *os.File) ([]backtrace.SiteList, error)
	// LocatePosition runs backtrace.Unwinder.LocatePosition.
	LocatePosition(query backtrace.PositionQuery, memory, file, root *os.File, openMissingFile func(path string) *os.File) (backtrace.Position, error)
	Close()
}

// Table is safe for concurrent use. Its zero value has no breakpoints.
type Table struct {
	// current is nil while there are no breakpoints.
	current atomic.Pointer[version]
	// reportVersion has no breakpoints. It is nil unless debuggers stop at failures.
	reportVersion atomic.Pointer[version]
	// HasCoalescingTimedOut is set when a freeze stops waiting for a thread that lacks CPU time. The table's owner resets it.
	HasCoalescingTimedOut atomic.Bool
	// mutex serializes ReplaceBreakpoints.
	mutex sync.Mutex
}

// version is the content of a Table between two changes.
type version struct {
	breakpoints []*pb.Breakpoint
	// locator passes from one version to the next, with its results.
	locator      Locator
	closeLocator context.CancelFunc
	handleStatus func(*pb.BreakpointStatus)

	mutex sync.Mutex
	// reportedProblems is indexed by the id of a breakpoint. The problem "" stands for a site.
	reportedProblems map[uint32][]string
	// siteLists has the last answers of the locator, by the identity of their files. It saves each command a request for each system library.
	siteLists map[any][]backtrace.SiteList
}

// ReplaceBreakpoints adopts the native breakpoints of set, which may be nil, and reports whether they have changed.
// handleStatus runs in its own goroutine. ReplaceBreakpoints never blocks.
func (t *Table) ReplaceBreakpoints(set *pb.BreakpointSet, newLocator func(context.Context) Locator, handleStatus func(*pb.BreakpointStatus)) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reports := t.reportVersion.Load(); reports == nil && set.GetStopOnFailure() {
		reports = &version{}
		reports.startLocator(newLocator)
		t.reportVersion.Store(reports)
	} else if reports != nil && !set.GetStopOnFailure() {
		t.reportVersion.Store(nil)
		reports.closeLocator()
	}
	previous, next := t.current.Load(), &version{handleStatus: handleStatus, reportedProblems: map[uint32][]string{}}
	next.breakpoints = slices.DeleteFunc(slices.Clone(set.GetBreakpoints()), func(breakpoint *pb.Breakpoint) bool { return !breakpoint.IsNative })
	switch {
	case slices.EqualFunc(previous.listBreakpoints(), next.breakpoints, (*pb.Breakpoint).EqualVT):
		return false
	case len(next.breakpoints) == 0:
		defer previous.closeLocator()
		next = nil
	case previous != nil:
		next.locator, next.closeLocator = previous.locator, previous.closeLocator
	default:
		next.startLocator(newLocator)
	}
	t.current.Store(next)
	return true
}

func (v *version) startLocator(newLocator func(context.Context) Locator) {
	ctx, cancel := context.WithCancel(context.Background())
	v.locator, v.closeLocator = newLocator(ctx), cancel
	context.AfterFunc(ctx, v.locator.Close)
}

// IsEmpty reports whether there is no native breakpoint.
func (t *Table) IsEmpty() bool { return t.current.Load() == nil }

// StopsAtFailures reports whether a debugger wants the hits of crashes.
func (t *Table) StopsAtFailures() bool { return t.reportVersion.Load() != nil }

// The methods of a version accept nil as their receiver.

func (v *version) listBreakpoints() []*pb.Breakpoint {
	if v == nil {
		return nil
	}
	return v.breakpoints
}

// findHitCondition looks for id among the breakpoints and their earlier forms, which a process uses until its traps are updated.
func (v *version) findHitCondition(id uint32) (hitCondition string, isSet bool) {
	for _, breakpoint := range v.listBreakpoints() {
		if breakpoint.Id == id {
			return breakpoint.HitCondition, true
		}
		for _, form := range breakpoint.EarlierForms {
			if form.Id == id {
				return form.HitCondition, true
			}
		}
	}
	return "", false
}

// reportProblem tells the debuggers why a process can pass all breakpoints.
func (v *version) reportProblem(problem string) {
	for _, breakpoint := range v.listBreakpoints() {
		v.reportStatus(breakpoint.Id, 0, problem)
	}
}

func (v *version) reportStatus(id, line uint32, problem string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if reported := v.reportedProblems[id]; !slices.Contains(reported, problem) && (problem == "" || len(reported) < maxProblemCount) {
		v.reportedProblems[id] = append(reported, problem)
		go v.handleStatus(&pb.BreakpointStatus{BreakpointId: id, Line: line, Problem: strings.ToValidUTF8(problem, "\uFFFD")})
	}
}

func (v *version) findSiteLists(fileKey any) []backtrace.SiteList {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.siteLists[fileKey]
}

func (v *version) addSiteLists(fileKey any, lists []backtrace.SiteList) {
	const maxFileCount = 1024
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.siteLists)%maxFileCount == 0 {
		v.siteLists = map[any][]backtrace.SiteList{}
	}
	v.siteLists[fileKey] = lists
}
