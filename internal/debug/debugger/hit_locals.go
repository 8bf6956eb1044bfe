package debugger

import (
	"context"
	"sync"

	"allstop/internal/base/pb"
)

// PageSize is the count with which InspectValue finds the locals of the hit thread without a round trip.
const PageSize = 1000

// hitLocals holds the locals that the coordinator sends after a stop. Its zero value has none.
type hitLocals struct {
	mutex  sync.Mutex
	result *pb.QueryResult
	// cancelQueries ends the requests that were sent for the same locals before result arrived.
	cancelQueries []context.CancelFunc
}

func (s *Stop) storeHitLocals(locals *pb.HitLocals) {
	if locals.Epoch != s.snapshot.Epoch || locals.Thread != s.snapshot.FocusThread {
		return
	}
	s.locals.mutex.Lock()
	defer s.locals.mutex.Unlock()
	s.locals.result = locals.Result
	for _, cancel := range s.locals.cancelQueries {
		cancel()
	}
}

func (s *Stop) isHitLocalsQuery(query *pb.Query) bool {
	return query.GetLocals() && query.Thread == s.snapshot.FocusThread && query.Frame == 0 && len(query.Path) == 0 &&
		query.Start == 0 && query.Count == PageSize && !query.WholeText
}

// queryHitLocals returns whichever comes first: the locals that follow the stop, which may never come, or the answer to query.
func (s *Stop) queryHitLocals(ctx context.Context, query *pb.Query) (*pb.QueryResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.locals.mutex.Lock()
	defer s.locals.mutex.Unlock()
	if s.locals.result == nil {
		s.locals.cancelQueries = append(s.locals.cancelQueries, cancel)
		s.locals.mutex.Unlock()
		result, err := s.queryNode(ctx, query)
		if s.locals.mutex.Lock(); s.locals.result == nil {
			return result, err
		}
	}
	return s.locals.result, nil
}
