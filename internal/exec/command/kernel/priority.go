package kernel

// Priority ranks a command among those that share a CPU.
type Priority uint8

const (
	// PriorityNormal is the lowest.
	PriorityNormal Priority = iota
	// PriorityEarly is for a command that has started in the order of its urgency, on a node that was at most half full.
	PriorityEarly
	// PriorityLightUser is for a command whose user asks for less than a fair share of the pool.
	PriorityLightUser
)
