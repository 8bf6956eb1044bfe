package epoch

import "allstop/internal/base/ids"

// IsClientUnprobed reports whether the build has a client agent in contact that has yet to answer this term's probe.
func (c *Coordinator) IsClientUnprobed() bool {
	m := c.membersByName[ids.ClientNode]
	return m != nil && m.isAlive() && m.unprobed
}
