package executor

import "time"

// startTimeout is Host.StartTimeout for the timeout of job. That of a command on a user's files leaves out the waits for those.
func (e *Executor) startTimeout(job *Job, expire func()) (stop func() (hasExpired bool)) {
	if job.userRun == nil {
		return e.Host.StartTimeout(job.Request.TimeoutNs, expire)
	}
	files, stopped, hasExpired := job.userRun.files, make(chan struct{}), make(chan bool, 1)
	go func() {
		for remaining, waited := time.Duration(job.Request.TimeoutNs), files.GetWaitDuration(); remaining > 0; {
			elapsed := make(chan struct{})
			stopAlarm := e.Host.StartTimeout(int64(remaining), func() { close(elapsed) })
			select {
			case <-elapsed:
			case <-stopped:
				stopAlarm()
				hasExpired <- false
				return
			}
			// A wait also lasts through a stop, unlike the build clock.
			previous := waited
			waited = files.GetWaitDuration()
			remaining = min(waited-previous, remaining)
		}
		expire()
		hasExpired <- true
	}()
	return func() bool {
		close(stopped)
		return <-hasExpired
	}
}
