package membership

import "time"

// GetSustainedDelay returns the part of EstimateDelay that the recent heartbeats of the control link have had too.
func (s *Session) GetSustainedDelay() time.Duration { return s.delayEstimator.GetSustainedDelay() }
