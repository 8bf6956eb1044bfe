package exclusion

import (
	"path"
	"path/filepath"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/exec/intercept"
)

// readObserver judges each file that a local command reads. A period taints files anywhere on the machine, but only those that a walk
// has found have a watch.
type readObserver struct {
	tracker *Tracker
	// next is the command's own observer, or nil.
	next intercept.Handler
	// ownPaths is the set of the files that the command has created or truncated.
	ownPaths map[string]bool
}

func (o *readObserver) HandlePath(tid int, name string, effect intercept.Effect) error {
	if o.judgePath(name, effect); o.next == nil {
		return nil
	}
	return o.next.HandlePath(tid, name, effect)
}

func (o *readObserver) judgePath(name string, effect intercept.Effect) {
	if effect&(intercept.Reads|intercept.Writes) == 0 || o.ownPaths[name] || filetree.IsWithin(name, "/proc") || filetree.IsWithin(name, "/sys") {
		return
	}
	realPath, err := filepath.EvalSymlinks(name)
	if err != nil || effect&intercept.Reads == 0 {
		o.ownPaths[name] = effect&intercept.Writes != 0
		return
	}
	// A generator calls `ninja -t restat`, and the logs hold only names.
	if stamp := filestamp.ReadStamp(realPath); stamp.IsRegular() && !isNinjaLog(path.Base(realPath)) {
		o.tracker.FindBuildDirectories(path.Dir(realPath))
		_ = o.tracker.updateTaints(func() { // After an error, all files are withheld.
			if o.tracker.taints.judgeFile(realPath, stamp) != "" {
				o.tracker.running.markRead()
			}
		})
	}
}

func (o *readObserver) HandleUnobservable(cause error) error {
	if _ = o.tracker.updateTaints(o.tracker.running.markRead); o.next == nil {
		return nil
	}
	return o.next.HandleUnobservable(cause)
}

// The command runs on the user's machine, so the other calls need no answer.

func (*readObserver) HandleNetwork() error           { return nil }
func (*readObserver) HandleMachineState(error) error { return nil }
