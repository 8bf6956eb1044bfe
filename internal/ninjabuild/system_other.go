//go:build !linux

package ninjabuild

import "os"

func readAvailable(*os.File, []byte) int { return 0 }
