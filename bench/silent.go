package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"allstop/test/dapclient"
)

const (
	// stallDuration is the delay of a storm that counts as an incident.
	stallDuration = 500 * time.Millisecond
	// injectionDelay lets the traffic resume before a fault.
	injectionDelay = 30 * time.Millisecond
)

// fault is a signal to a member of the local cluster.
type fault struct {
	name          string
	signal        syscall.Signal
	isCoordinator bool
}

var faults = []fault{
	{"SIGSTOP of a node", syscall.SIGSTOP, false},
	{"SIGKILL of a node", syscall.SIGKILL, false},
	{"SIGKILL of the coordinator", syscall.SIGKILL, true},
	{"SIGSTOP of the coordinator", syscall.SIGSTOP, true},
}

// incident lasts from a fault to the first complete stop that began after it. A fault that another process
// injects is dated to the stop before the first incomplete or late one.
type incident struct {
	startTime time.Time
	// faultedProcess is nil unless the benchmark has injected the fault.
	faultedProcess *os.Process
	cause          string
	// stateDelays holds the time until a stop first showed each state other than stopped.
	stateDelays map[string]time.Duration
	nodes       map[string]bool
	stops       samples
}

func newIncident(startTime time.Time, cause string, faultedProcess *os.Process) *incident {
	return &incident{startTime: startTime, cause: cause, faultedProcess: faultedProcess, stateDelays: map[string]time.Duration{}, nodes: map[string]bool{}}
}

// silentRun drives a typical build through storms and faults. Replayed threads do not hit, so it
// counts no hits and relies on the build's result.
type silentRun struct {
	stormRun
	faultInterval time.Duration
	random        *rand.Rand

	coordinator                 string
	incident                    *incident
	faultCount, lateStopCount   int
	lastStopTime, nextFaultTime time.Time

	healthyStops, silentStops, unreachableDelays, recoveries, failovers samples
}

// defineSilent measures targets 2 and 11. It injects faults only into its own local cluster.
func defineSilent(flags *flag.FlagSet) func(context.Context, *environment) error {
	run := &silentRun{stormRun: stormRun{stormOptions: defineStormOptions(flags)}, random: rand.New(rand.NewPCG(1, 1))}
	setDefaults(flags, map[string]string{"steps": "0"})
	flags.DurationVar(&run.faultInterval, "fault-interval", 10*time.Second, "the time from a repair to the next fault, on the local cluster")
	return func(ctx context.Context, env *environment) error {
		run.env = env
		if err := run.launchBuild(ctx, stormMarker); err != nil {
			return err
		}
		defer run.client.Close()
		err := run.observeStops(ctx)
		if run.incident != nil {
			fmt.Printf("   %s %s: no complete stop followed\n", formatClockTime(run.incident.startTime), run.incident.cause)
			err = cmp.Or(err, run.repairFault(ctx))
		}
		if err == nil {
			err = run.checkResult(ctx)
		}
		run.printIncidentFigures(err == nil)
		return err
	}
}

// observeStops returns when the build has ended.
func (r *silentRun) observeStops(ctx context.Context) error {
	for {
		event, err := r.client.WaitForEvent(ctx, "stopped", "exited")
		if err != nil || event.Event == "exited" {
			return err
		}
		stopped := dapclient.Stopped{Time: event.Time}
		if err := json.Unmarshal(event.Body, &stopped); err != nil {
			return err
		}
		snapshot, err := getCheckedSnapshot(ctx, r.client, stopped, r.threadCount)
		if err != nil && strings.Contains(err.Error(), "is not open") {
			// A successor has opened a new epoch, whose stopped event is next.
			continue
		}
		if err != nil {
			return err
		}
		if err := r.recordStop(ctx, stopped, snapshot); err != nil {
			return err
		}
		r.client.TakeEvents("output", "continued", "allstop/revision")
		if r.env.clusterDirectory != "" && r.incident == nil && time.Now().After(r.nextFaultTime) {
			err = r.continueWithFault(ctx, stopped, snapshot)
		} else {
			err = r.client.ContinueBuild(ctx, stopped.ThreadId)
		}
		if err != nil {
			return err
		}
	}
}

func (r *silentRun) recordStop(ctx context.Context, stopped dapclient.Stopped, snapshot dapclient.Snapshot) (err error) {
	if r.epochCount++; r.epochCount == 1 {
		if r.coordinator, err = r.env.getCoordinator(ctx, snapshot.Build); err != nil {
			return err
		}
		r.lastStopTime, r.nextFaultTime = stopped.Time, stopped.Time.Add(r.faultInterval)
		fmt.Printf("   %s the storms of %s have begun; its coordinator is %s\n", formatClockTime(stopped.Time), snapshot.Build, r.coordinator)
	}
	isLate := stopped.Time.Sub(r.lastStopTime) > stallDuration+time.Duration(r.stormIntervalMs)*time.Millisecond
	if r.incident == nil && (isLate || !stopped.Complete) {
		r.incident = newIncident(r.lastStopTime, "observed", nil)
	}
	r.lastStopTime = stopped.Time

	// A stop that a new coordinator opens has no hit time.
	if hitTime := stopped.Timing.FirstHitUnixNs; hitTime != 0 {
		if latency := stopped.Time.Sub(time.Unix(0, hitTime)); r.incident == nil {
			r.healthyStops.addSample(latency)
		} else {
			r.incident.stops.addSample(latency)
		}
	}
	if r.incident == nil {
		return nil
	}
	for _, thread := range snapshot.Threads {
		if thread.State != "stopped" {
			r.incident.nodes[thread.Node] = true
			r.incident.stateDelays[thread.State] = cmp.Or(r.incident.stateDelays[thread.State], time.Since(r.incident.startTime))
		}
	}
	precedesFault := r.incident.faultedProcess != nil && stopped.Timing.OpenUnixNs < r.incident.startTime.UnixNano()
	if !stopped.Complete || precedesFault {
		return nil
	}
	return r.endIncident(ctx, snapshot.Build, stopped.Time.Sub(r.incident.startTime))
}

// endIncident classifies the incident by what it did to the build.
func (r *silentRun) endIncident(ctx context.Context, build string, duration time.Duration) error {
	coordinator, err := r.env.getCoordinator(ctx, build)
	if err != nil {
		return err
	}
	incident, effect := r.incident, ""
	switch delays := incident.stateDelays; {
	case delays["unreachable"] != 0 || delays["lost"] != 0:
		r.recoveries.addSample(duration)
		r.silentStops = append(r.silentStops, incident.stops...)
		r.unreachableDelays.addSample(cmp.Or(delays["unreachable"], delays["lost"]))
		effect = "recovery"
	case coordinator != r.coordinator:
		r.failovers.addSample(duration)
		effect = "failover to " + coordinator
	default:
		r.lateStopCount++
		r.healthyStops = append(r.healthyStops, incident.stops...)
		effect = "no health change"
	}
	if incident.faultedProcess != nil || duration > stallDuration {
		nodes := slices.Sorted(maps.Keys(incident.nodes))
		fmt.Printf("   %s %s: %s after %.2f s; %d nodes not stopped: %.60s\n",
			formatClockTime(incident.startTime), incident.cause, effect, duration.Seconds(), len(nodes), strings.Join(nodes, " "))
	}
	err = r.repairFault(ctx)
	r.coordinator, r.incident, r.lastStopTime, r.nextFaultTime = coordinator, nil, time.Now(), time.Now().Add(r.faultInterval)
	return err
}

// continueWithFault resumes the build and injects the next fault, into the node of a random thread or the coordinator.
func (r *silentRun) continueWithFault(ctx context.Context, stopped dapclient.Stopped, snapshot dapclient.Snapshot) error {
	fault, name := faults[r.faultCount%len(faults)], r.coordinator
	r.faultCount++
	if !fault.isCoordinator {
		name = snapshot.Threads[r.random.IntN(len(snapshot.Threads))].Node
	}
	members, err := r.env.listMembers(ctx)
	if err != nil {
		return err
	}
	if !members[name].Running {
		return fmt.Errorf("the member %q is not running before its fault", name)
	}
	faultedProcess, err := os.FindProcess(members[name].PID)
	if err != nil {
		return err
	}
	if err := r.client.ContinueBuild(ctx, stopped.ThreadId); err != nil {
		return err
	}
	time.Sleep(injectionDelay)
	err = faultedProcess.Signal(fault.signal)
	r.incident = newIncident(time.Now(), fault.name, faultedProcess)
	return err
}

// repairFault continues or restarts the faulted process of the incident, if it has one.
func (r *silentRun) repairFault(ctx context.Context) error {
	if r.incident.faultedProcess == nil {
		return nil
	}
	// The signal fails if the process was killed.
	_ = r.incident.faultedProcess.Signal(syscall.SIGCONT)
	return r.env.startCluster(ctx)
}

func (r *silentRun) printIncidentFigures(isRight bool) {
	r.healthyStops.printRow("1  first hit to stopped, without a fault")
	r.silentStops.printRow("2  first hit to stopped, with a silent node")
	r.unreachableDelays.printRow("2  fault to a stop that shows unreachable or lost")
	r.recoveries.printRow("11 node fault to a complete stop")
	r.failovers.printRow("11 coordinator fault to a complete stop")
	fmt.Printf("11 %d epochs checked; %d incidents without a health change; the result is right: %t\n", r.epochCount, r.lateStopCount, isRight)
}

func formatClockTime(timestamp time.Time) string {
	return timestamp.UTC().Format("15:04:05.000")
}
