//go:build !linux

package localcluster

import (
	"context"
	"fmt"
	"runtime"
)

var errUnsupported = fmt.Errorf("a local cluster runs on Linux only, and this system is %s; name a pool with --config", runtime.GOOS)

// StartCluster fails on this system.
func StartCluster(context.Context, Options) error { return errUnsupported }

// GetStatus fails on this system.
func GetStatus(string) (*Status, error) { return nil, errUnsupported }

// StopCluster fails on this system.
func StopCluster(context.Context, string) error { return errUnsupported }

// StartTemporary fails on this system.
func StartTemporary(context.Context, int, func(string)) (configPath string, stop func(), err error) {
	return "", nil, errUnsupported
}

// RemoveTemporary fails on this system.
func RemoveTemporary(context.Context, string) error { return errUnsupported }

// RunLauncherIfRequested returns at once: only Linux has a launcher.
func RunLauncherIfRequested() {}
