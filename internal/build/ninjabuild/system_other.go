//go:build !linux

package ninjabuild

import (
	"errors"
	"os"
)

// openDirectory refuses other systems, so these functions are never called.

func statAt(int, string, bool) fileStatus { return fileStatus{} }
func readBirthTime(int, string) int64     { return 0 }
func touchFile(*os.File) (int64, error)   { return 0, errors.ErrUnsupported }
func readAvailable(*os.File, []byte) int  { return 0 }
func listAncestry() []string              { return nil }
