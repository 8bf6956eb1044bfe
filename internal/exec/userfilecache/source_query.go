package userfilecache

import (
	"context"

	"allstop/internal/base/pb"
)

// MatchesModule asks the client whether candidate can be a source of its module. It returns false if the client does not answer.
func (v *View) MatchesModule(ctx context.Context, candidate *pb.SourceCandidate) bool {
	return v.querySource(ctx, candidate).GetMatchesModule()
}

// ReadCompiledSource asks the client for the path and the content of the source of frame. It returns nil if the client has none or does not answer.
func (v *View) ReadCompiledSource(ctx context.Context, frame *pb.NativeFrame) *pb.FileFact {
	// A candidate without a digest has the name that the debug information gives.
	if facts := v.querySource(ctx, &pb.SourceCandidate{Path: frame.File, Module: frame.Module, ModuleModifiedNs: frame.ModuleModifiedNs}).GetFacts(); len(facts) > 0 {
		return facts[0]
	}
	return nil
}

func (v *View) querySource(ctx context.Context, candidate *pb.SourceCandidate) *pb.FileAnswer {
	v.table.mutex.RLock()
	sendQuery := v.table.sendQuery
	v.table.mutex.RUnlock()
	answers, err := exchangeMessages(ctx, sendQuery, &pb.FileQuery{IsPrivate: true, SourceCandidate: candidate})
	if err != nil {
		return nil
	}
	return answers[0]
}

// SourceChecker is the client's side of the methods of View with the same names.
type SourceChecker interface {
	MatchesModule(ctx context.Context, candidate *pb.SourceCandidate) bool
	ReadCompiledSource(ctx context.Context, frame *pb.NativeFrame) *pb.FileFact
}

// HandleSourceQueries returns a handler that answers the queries about sources with checker, and passes all others to next.
func HandleSourceQueries(checker SourceChecker, next QueryFunc) QueryFunc {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		query, answer := &pb.FileQuery{}, &pb.FileAnswer{}
		if query.UnmarshalVT(encoded) != nil || query.SourceCandidate == nil {
			return next(ctx, encoded)
		}
		if candidate := query.SourceCandidate; len(candidate.Digest) > 0 {
			answer.MatchesModule = checker.MatchesModule(ctx, candidate)
		} else if fact := checker.ReadCompiledSource(ctx, &pb.NativeFrame{File: candidate.Path, Module: candidate.Module, ModuleModifiedNs: candidate.ModuleModifiedNs}); fact != nil {
			answer.Facts = []*pb.FileFact{fact}
		}
		return EncodeMessage(answer), nil
	}
}
