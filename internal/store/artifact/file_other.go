//go:build !linux

package artifact

import "os"

func closeExecutable(file *os.File) error { return file.Close() }

func requestWriteback(string) {}
