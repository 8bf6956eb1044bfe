//go:build !linux

package identity

// isGroupExcludedByACL is false where the group bits of a mode always are those of the file's group.
func isGroupExcludedByACL(string) bool { return false }
