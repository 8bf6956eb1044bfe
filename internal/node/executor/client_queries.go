package executor

import (
	"context"
	"time"

	"allstop/internal/net/membership"
)

// queryClient is Host.QueryClient. Commands wait for the answer in their CPU slots, and a suspended client may send none for
// an hour. The build therefore lends its slots while an answer is overdue.
func (e *Executor) queryClient(ctx context.Context, query []byte) ([]byte, error) {
	overdue := time.AfterFunc(membership.UnreachableTimeout, func() { e.Commands.AddBlockingWaits(1) })
	defer func() {
		if !overdue.Stop() {
			e.Commands.AddBlockingWaits(-1)
		}
	}()
	return e.Host.QueryClient(ctx, query)
}
