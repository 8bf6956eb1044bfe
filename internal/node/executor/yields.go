package executor

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/priority"
	"allstop/internal/exec/command"
)

var (
	slotWaitTime = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "allstop_node_slot_wait_seconds", Help: "Time for which commands have waited for their CPU slots on this node.",
		Buckets: prometheus.ExponentialBuckets(1.0/64, 4, 9),
	}, []string{"priority"})
	slotWaitTimes = map[bool]prometheus.Observer{
		false: slotWaitTime.WithLabelValues(priority.FormatPriority(false)), true: slotWaitTime.WithLabelValues(priority.FormatPriority(true)),
	}
	yieldRerunCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_yield_reruns_total", Help: "Commands that ran again because they failed, or were killed for their memory, after they had yielded.",
	})
)

// errFailedAfterYield discards a run that the freeze of a yield may have failed, since the command's own timers went on.
var errFailedAfterYield = errors.New("it had yielded its CPU slots")

func (e *Executor) recordSlotWait(duration time.Duration) {
	slotWaitTimes[e.Commands.GetSlotUse().IsLowPriority].Observe(duration.Seconds())
}

// discardFailureAfterYield returns the outcome of a run of job in process, or errFailedAfterYield. The next run keeps
// its slots, so its outcome counts. So does a crash at which a debugger has stopped.
func (j *Job) discardFailureAfterYield(process *command.Command, result *pb.CommandResult, err error) (*pb.CommandResult, error) {
	failure := describeFailure(j.Request, result)
	if errors.Is(err, command.ErrKilled) {
		failure = "was killed before its start"
	}
	if failure == "" || !process.HasYielded() || j.IsCrashShown {
		return result, err
	}
	j.beginRunAfterYield()
	return nil, fmt.Errorf("the command %s after %w", failure, errFailedAfterYield)
}

// beginRunAfterYield makes the next run of j keep its slots, because an earlier one has failed after a yield.
func (j *Job) beginRunAfterYield() {
	if !j.keepsSlots {
		j.keepsSlots = true
		yieldRerunCount.Inc()
	}
}
