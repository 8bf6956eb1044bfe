//go:build !linux

package durablefile

// SpreadSubdirectories does nothing on this system.
func SpreadSubdirectories(string) {}
