package userfilecache

import (
	"context"
	"fmt"
	"regexp"

	"allstop/internal/base/pb"
)

var (
	kernelPathPattern = regexp.MustCompile(`^/(dev|proc)(/|$)`)
	ownPathPattern    = regexp.MustCompile(`^/(dev/(pts|shm|mqueue)/|proc/\d)`)
)

// MaxReservationCount bounds pb.StatusQuery.ReservedCount.
const MaxReservationCount = 256

// IsKernelPath reports whether the clean absolute path is in /dev or /proc, and does not belong to one command.
func IsKernelPath(path string) bool {
	return kernelPathPattern.MatchString(path) && !ownPathPattern.MatchString(path)
}

// QueryStatuses returns what the client has now at path. No cache keeps that, since it changes without a new fact.
func (v *View) QueryStatuses(ctx context.Context, path string, query *pb.StatusQuery) ([]*pb.FileStatus, error) {
	v.table.mutex.RLock()
	sendQuery := v.table.sendQuery
	v.table.mutex.RUnlock()
	answers, err := exchangeMessages(ctx, sendQuery, &pb.FileQuery{Kind: pb.FileQueryKind_FILE_QUERY_KIND_STATUS, Path: path, IsPrivate: true, Status: query})
	if err != nil {
		return nil, fmt.Errorf("ask the client: %w", err)
	}
	return answers[0].Statuses, nil
}
