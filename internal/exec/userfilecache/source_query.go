package userfilecache

import (
	"context"

	"allstop/internal/base/pb"
)

// MatchesModule asks the client whether candidate can be a source of its module. It returns false if the client does not answer.
func (v *View) MatchesModule(ctx context.Context, candidate *pb.SourceCandidate) bool {
	v.table.mutex.RLock()
	sendQuery := v.table.sendQuery
	v.table.mutex.RUnlock()
	answers, err := exchangeMessages(ctx, sendQuery, &pb.FileQuery{IsPrivate: true, SourceCandidate: candidate})
	return err == nil && answers[0].MatchesModule
}

// HandleSourceQueries returns a handler that answers the queries of View.MatchesModule with matchesModule, and passes all others to next.
func HandleSourceQueries(matchesModule func(context.Context, *pb.SourceCandidate) bool, next QueryFunc) QueryFunc {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		query := &pb.FileQuery{}
		if query.UnmarshalVT(encoded) != nil || query.SourceCandidate == nil {
			return next(ctx, encoded)
		}
		return EncodeMessage(&pb.FileAnswer{MatchesModule: matchesModule(ctx, query.SourceCandidate)}), nil
	}
}
