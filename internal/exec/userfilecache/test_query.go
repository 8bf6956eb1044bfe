package userfilecache

import (
	"context"
	"errors"
	"fmt"

	"allstop/internal/base/pb"
)

// SendTestQuery returns the client's answer to query, or its refusal as an error. No cache or log keeps either message.
func (v *View) SendTestQuery(ctx context.Context, query *pb.TestQuery) (*pb.TestAnswer, error) {
	v.table.mutex.RLock()
	sendQuery := v.table.sendQuery
	v.table.mutex.RUnlock()
	answers, err := exchangeMessages(ctx, sendQuery, &pb.FileQuery{IsPrivate: true, Test: query})
	if err != nil {
		return nil, fmt.Errorf("ask the client: %w", err)
	} else if refusal := answers[0].Test.GetRefusal(); refusal != "" {
		return nil, errors.New(refusal)
	}
	return answers[0].Test, nil
}

// HandleTestQueries returns a handler that answers the queries of View.SendTestQuery with answerQuery, unless that is nil, and passes all others to next.
func HandleTestQueries(answerQuery func(*pb.TestQuery) *pb.TestAnswer, next QueryFunc) QueryFunc {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		query := &pb.FileQuery{}
		if answerQuery == nil || query.UnmarshalVT(encoded) != nil || query.Test == nil {
			return next(ctx, encoded)
		}
		return EncodeMessage(&pb.FileAnswer{Test: answerQuery(query.Test)}), nil
	}
}
