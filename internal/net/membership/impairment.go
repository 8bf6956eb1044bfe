package membership

import (
	"log/slog"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// updateImpairment records the impairment of a node's heartbeat, which is nil for none.
func (r *Registry) updateImpairment(name ids.Node, impairment *pb.Impairment) {
	r.mu.RLock()
	entry := r.nodes[name]
	hasChanged := entry != nil && !entry.impairment.EqualVT(impairment)
	r.mu.RUnlock()
	if !hasChanged {
		return
	}
	r.mu.Lock()
	entry.impairment = impairment
	r.invalidateViewLocked()
	r.mu.Unlock()
	r.config.HandleNodeChange()
	slog.Info("node impairment changed", "node", name, "is_impaired", impairment != nil, "reason", impairment.GetReason())
}

// ListControllerAddresses returns the addresses in the pool view. The caller must not mutate the result.
func (a *Agent) ListControllerAddresses() []string {
	return a.view.Load().ControllerAddresses
}
