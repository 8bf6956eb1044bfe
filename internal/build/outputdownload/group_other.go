//go:build !linux

package outputdownload

import "io/fs"

func (c *stagedChange) setGroup(fs.FileInfo) error { return nil }

func isOwnFile(string) bool { return false }
