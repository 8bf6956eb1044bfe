//go:build !linux || !(amd64 || arm64)

package intercept

import (
	"fmt"
	"os"
	"runtime"
)

var errUnsupported = fmt.Errorf("system calls cannot be intercepted on %s/%s", runtime.GOOS, runtime.GOARCH)

// InstallFilter fails on this system.
func InstallFilter() (*os.File, error) { return nil, errUnsupported }

// ServeListener fails on this system.
func ServeListener(*os.File, string, Handler) error { return errUnsupported }
