package remotesuite

import (
	"sync"

	"allstop/internal/base/pb"
)

// lostRunReason says why the execution that has used a node's network has given no result.
const lostRunReason = "its node was drained, has failed or was short of a resource"

// runRegistry answers the pb.TestQuery of nodes. The pool may execute one run of a test several times, as when its thread moves.
// Invariant: at most one execution of a run gets permission to use the network of a node, and no other starts after that.
// The zero value is ready for concurrent use.
type runRegistry struct {
	mutex  sync.Mutex
	lastID uint64
	runs   map[uint64]*registeredRun
}

type registeredRun struct {
	// startAnswer has the variables.
	startAnswer *pb.TestAnswer
	// networkUser is the query of the execution that may use the network, or nil.
	networkUser *pb.TestQuery
}

// beginRun returns pb.TestOptions.RunId. endRun must follow.
func (r *runRegistry) beginRun(startAnswer *pb.TestAnswer) (runID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastID++; r.runs == nil {
		r.runs = map[uint64]*registeredRun{}
	}
	r.runs[r.lastID] = &registeredRun{startAnswer: startAnswer}
	return r.lastID
}

// getNetworkUser returns nil unless an execution of the run has used the network of a node.
func (r *runRegistry) getNetworkUser(runID uint64) *pb.TestQuery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.runs[runID].networkUser
}

// endRun refuses all further queries of the run, and returns the final result of getNetworkUser.
func (r *runRegistry) endRun(runID uint64) *pb.TestQuery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer delete(r.runs, runID)
	return r.runs[runID].networkUser
}

func (r *runRegistry) answerQuery(query *pb.TestQuery) *pb.TestAnswer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch run := r.runs[query.RunId]; {
	case run == nil || run.networkUser != nil && run.networkUser.ExecutionId != query.ExecutionId:
		return &pb.TestAnswer{Refusal: lostRunReason}
	case query.UsesNetwork:
		run.networkUser = query
		return &pb.TestAnswer{}
	default:
		return run.startAnswer
	}
}
