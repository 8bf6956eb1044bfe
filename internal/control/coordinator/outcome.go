package coordinator

import (
	"context"
	"fmt"
	"strings"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const outcomeFormatVersion = 1

// storeOutcome returns the form of end that goes into the build's record, which every controller keeps in
// memory for the retention time. A result and error above limits.InlineOutcomeSize move to a synced
// artifact; the record keeps the start of the error for listings.
func (s messageStore) storeOutcome(ctx context.Context, end *pb.BuildEnd) (*pb.BuildEnd, error) {
	outcome := &pb.StoredOutcome{FormatVersion: outcomeFormatVersion, Result: end.Result, Error: end.Error}
	if outcome.SizeVT() <= limits.InlineOutcomeSize {
		return end, nil
	}
	ref, err := s.writeMessage(ctx, outcome)
	if err != nil {
		return nil, err
	}
	stored := end.CloneVT()
	stored.StoredOutcome, stored.Result = ref, nil
	if keptSize := limits.InlineOutcomeSize / 2; len(end.Error) > keptSize {
		stored.Error = fmt.Sprintf("%s\n[%d bytes omitted]", strings.ToValidUTF8(end.Error[:keptSize], ""), len(end.Error)-keptSize)
	}
	return stored, nil
}

// loadOutcome is the inverse of storeOutcome.
func (s messageStore) loadOutcome(ctx context.Context, stored *pb.BuildEnd) (*pb.BuildEnd, error) {
	if stored.StoredOutcome == nil {
		return stored, nil
	}
	outcome := &pb.StoredOutcome{}
	if err := s.readMessage(ctx, stored.StoredOutcome, outcome, "stored outcome", outcomeFormatVersion); err != nil {
		return nil, err
	}
	end := stored.CloneVT()
	end.Result, end.Error, end.StoredOutcome = outcome.Result, outcome.Error, nil
	return end, nil
}
