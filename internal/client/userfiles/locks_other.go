//go:build !linux

package userfiles

func hasAdvisoryLock(string) bool { return false }
