package record

// The values of Fault.Kind in which Member gets SIGTERM. In the last two, that node or another is killed during the handover.
const (
	KindLeave          = "leave"
	KindLeaveThenKill  = "leave-then-kill"
	KindLeaveKillOther = "leave-kill-other"
)

// IsDeparture reports whether Member got SIGTERM.
func (f *Fault) IsDeparture() bool {
	return f.Kind == KindLeave || f.Kind == KindLeaveThenKill || f.Kind == KindLeaveKillOther
}
