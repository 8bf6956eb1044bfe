//go:build !amd64

package command

// startLocalWatcher does nothing, so only the kernel writes core files.
func (*supervisedTree) startLocalWatcher(int) {}
