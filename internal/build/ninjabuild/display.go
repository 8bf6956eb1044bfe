package ninjabuild

import (
	"strings"

	"allstop/internal/base/pb"
)

// buildNamePrefix precedes the build directory in the name of a build.
const buildNamePrefix = "ninja -C "

// IsNinjaBuild reports whether status is that of a Ninja build.
func IsNinjaBuild(status *pb.BuildStatus) bool {
	return strings.HasPrefix(status.Name, buildNamePrefix)
}
