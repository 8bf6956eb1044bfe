//go:build !linux

package command

import (
	"fmt"
	"runtime"
)

// RunHelperIfRequested returns at once: only Linux has helper processes.
func RunHelperIfRequested() {}

func newPlatform(Config) (platform, error) {
	return nil, fmt.Errorf("nodes run on Linux only, and this system is %s", runtime.GOOS)
}

func newInPlacePlatform(string) (platform, error) {
	return nil, fmt.Errorf("commands can be frozen on Linux only, and this system is %s", runtime.GOOS)
}

// HasCrashed returns false: only Linux runs commands.
func HasCrashed(Exit) bool { return false }
