package report

// FullDiskAccesses is the key in Counts of the accesses that have found a disk full.
const FullDiskAccesses = "accesses to a full disk"

// HandoverSteps are the steps of a handover at which --handovers begins a fault, in their order.
var HandoverSteps = []string{"planned", "requested", "frozen", "received", "ready", "completed"}

// GetHandoverKey returns the key in Counts of the builds that have ended beside a full disk, or else a silent member, since step.
func GetHandoverKey(step string, isDiskFull bool) string {
	if isDiskFull {
		return "check: full disk at the handover step " + step
	}
	return "check: silent member at the handover step " + step
}
