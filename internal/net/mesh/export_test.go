package mesh

import "time"

// SetThrottleInterval must precede all links.
func (m *Mesh) SetThrottleInterval(interval time.Duration) { m.throttle.interval = interval }
