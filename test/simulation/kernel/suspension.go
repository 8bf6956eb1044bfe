package kernel

// IsPaused reports whether the duration of a call of PauseFor has yet to pass.
func (p *Process) IsPaused() bool { return p.parameters.ResumeTime > scheduler.getTime() }
