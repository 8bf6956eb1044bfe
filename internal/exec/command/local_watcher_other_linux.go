//go:build !amd64

package command

import "errors"

// startLocalWatcher traces nothing, so only the kernel writes core files.
func (*supervisedTree) startLocalWatcher(_ int, process Process) {
	if process.ProgramObserver != nil {
		process.ProgramObserver.HandleUnobservable(errors.New("the agent traces local commands only on x86-64"))
	}
}
