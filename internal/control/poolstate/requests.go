package poolstate

import (
	"errors"
	"hash/fnv"
	"math/rand/v2"

	"allstop/internal/base/pb"
)

// A request can arrive late or twice: a client repeats it on another controller, while the first one, paused or
// cut off, still has it. Its stamp says how many requests had been applied when it began. It is applied only if
// none since then has had its id or its subject.

// maxRequestCount bounds the applied requests that the state remembers.
const maxRequestCount = 16384

var (
	// ErrRepeated means that the request has been applied before.
	ErrRepeated = errors.New("the request has already taken effect")
	// ErrSuperseded means that the request has been applied before, and then another one with its subject.
	ErrSuperseded = errors.New("the request has already taken effect, and a later one has followed it")
	// ErrOvertaken means that the request was not applied and never will be. It may be made again with a new stamp.
	ErrOvertaken = errors.New("a concurrent request has changed the same object")
	// ErrStampExpired means that the request will not be applied, and that it is unknown whether it was.
	ErrStampExpired = errors.New("too many requests have followed this one to tell whether it has taken effect")
)

// NewRequestStamp returns a stamp for a request that follows all that this state has applied.
func (s *State) NewRequestStamp() *pb.RequestStamp {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return &pb.RequestStamp{Id: rand.Uint64(), RequestCount: s.requestCount}
}

// NewStampedRequest returns the PoolCommand.Request for a change of the object that subject names.
func NewStampedRequest(stamp *pb.RequestStamp, subject string) *pb.StampedRequest {
	hash := fnv.New64a()
	hash.Write([]byte(subject))
	return &pb.StampedRequest{Stamp: stamp, SubjectHash: hash.Sum64()}
}

// IsSuperseded reports whether another request with the subject of request, which has been applied, may have followed it.
func (s *State) IsSuperseded(request *pb.StampedRequest) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !errors.Is(s.checkRequest(request), ErrRepeated)
}

// checkRequest returns nil if a command with request, which may be nil, is to be applied.
func (s *State) checkRequest(request *pb.StampedRequest) (err error) {
	if request == nil {
		return nil
	}
	laterCount := s.requestCount - min(request.Stamp.GetRequestCount(), s.requestCount)
	if laterCount > uint64(len(s.requests)) {
		return ErrStampExpired
	}
	for _, later := range s.requests[len(s.requests)-int(laterCount):] {
		switch {
		case later.SubjectHash != request.SubjectHash:
		case errors.Is(err, ErrRepeated):
			return ErrSuperseded
		case later.Stamp.GetId() == request.Stamp.GetId():
			err = ErrRepeated
		default:
			return ErrOvertaken
		}
	}
	return err
}

func (s *State) recordRequest(request *pb.StampedRequest) {
	if request != nil {
		s.requestCount++
		s.requests = append(s.requests[max(0, len(s.requests)+1-maxRequestCount):], request)
	}
}
