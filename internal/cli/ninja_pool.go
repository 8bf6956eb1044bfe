package cli

import (
	"context"

	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
)

// runNinjaBuild also returns the last status of the build on the pool, or nil if there was none.
func (app *application) runNinjaBuild(ctx context.Context, flags *ninjaFlags) (ninjabuild.Summary, *pb.BuildStatus, error) {
	summary, err := ninjabuild.RunBuild(ctx, flags.options, nil)
	return summary, nil, err
}
