//go:build !linux || !(amd64 || arm64)

package intercept

import "os"

// InstallTraceFilter fails on this system.
func InstallTraceFilter() (*os.File, error) { return nil, errUnsupported }
