package fileview

import (
	"bytes"
	"sync"
	"time"
	"unsafe"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// maxObservationCount bounds the memory of hostObservations to about 2 MB.
const maxObservationCount = 8192

// hostObservations lets concurrent comparisons share their system calls. The zero value is ready for concurrent use.
type hostObservations struct {
	mutex  sync.RWMutex
	latest map[observationKey]observation
}

type observationKey struct {
	path       string
	hasContent bool
}

// observation is a state that a path of the node had at some moment after startTime.
type observation struct {
	state     string
	startTime time.Time
}

// observeHost returns a state that dependency.Path has had on this node at some time after requestTime.
func (s *Store) observeHost(dependency *pb.Dependency, requestTime time.Time) string {
	o := &s.observations
	o.mutex.RLock()
	latest := o.latest[observationKey{string(dependency.Path), dependency.HasContent}]
	o.mutex.RUnlock()
	if latest.startTime.After(requestTime) {
		return latest.state
	}
	name, startTime := string(dependency.Path), time.Now()
	state := hiddenState
	if !s.Sandbox.IsHiddenByOperator(name) {
		state = s.computeHostState(name, filestamp.ReadStamp(name), dependency.HasContent)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.latest == nil || len(o.latest) == maxObservationCount {
		o.latest = map[observationKey]observation{}
	}
	o.latest[observationKey{name, dependency.HasContent}] = observation{state, startTime}
	return state
}

// FindDifference describes the first of dependencies whose state differs in tree, which may be nil, or on this
// node. It returns "" if each of them has had its recorded state at some time after requestTime.
func (s *Store) FindDifference(tree *filetree.Tree, dependencies []*pb.Dependency, requestTime time.Time) string {
	// The tree comes first, because it changes more often and needs no system call.
	hostDependencies := make([]*pb.Dependency, 0, len(dependencies))
	var directoryPath, state []byte
	var directory *filetree.Node
	for _, dependency := range dependencies {
		if tree == nil || !tree.ContainsPath(unsafe.String(unsafe.SliceData(dependency.Path), len(dependency.Path))) {
			hostDependencies = append(hostDependencies, dependency)
			continue
		}
		slash := bytes.LastIndexByte(dependency.Path, '/')
		if parentPath := dependency.Path[:slash]; slash == 0 {
			directoryPath, directory = nil, tree.Top
		} else if !bytes.Equal(parentPath, directoryPath) {
			directoryPath, directory = parentPath, tree.FindNode(string(parentPath))
		}
		state = appendTreeState(state[:0], directory.FindChild(string(dependency.Path[slash+1:])), dependency.HasContent)
		if !matchesState(dependency, state) {
			return describeDifference(dependency, string(state))
		}
	}
	for _, dependency := range hostDependencies {
		if state = append(state[:0], s.observeHost(dependency, requestTime)...); !matchesState(dependency, state) {
			return describeDifference(dependency, string(state))
		}
	}
	return ""
}

func matchesState(dependency *pb.Dependency, state []byte) bool {
	return bytes.Equal(state, dependency.State) || string(dependency.State) == fileState && bytes.HasPrefix(state, dependency.State)
}
