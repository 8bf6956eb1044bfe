package command

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkFreeze measures the time to confirm the freeze of two busy commands beside those of another
// group. Run it on one core: GOMAXPROCS=2 taskset -c 0 go test -bench Freeze -benchtime 1000x.
// In the "short" workload each command lasts about 30 ms, so freezes often meet starts and exits.
// In the "deep" workload the busy process has five ancestors.
// The wake figures show how late the agent wakes from a timer while the commands run.
func BenchmarkFreeze(b *testing.B) {
	workloads := map[string]string{
		"long":  `sh -c 'while :; do :; done'; :`,
		"deep":  `export STEP='if [ $0 = 0 ]; then while :; do :; done; fi; sh -c "$STEP" $(($0-1)); :'; sh -c "$STEP" 4; :`,
		"short": `sh -c 'i=0; while [ $i -lt 20000 ]; do i=$((i+1)); done'; :`,
		"tiny":  `:`,
	}
	for _, freezer := range []string{FreezerCgroup, FreezerSignal} {
		for _, workload := range []string{"long", "short", "tiny", "deep"} {
			for _, otherCount := range []int{0, 2, 4} {
				b.Run(fmt.Sprintf("%s/%s/others=%d", freezer, workload, otherCount), func(b *testing.B) {
					measureFreeze(b, newTestRunner(b, Config{Freezer: freezer, Slots: 8}), workloads[workload], otherCount)
				})
			}
		}
	}
}

func measureFreeze(b *testing.B, runner *Runner, script string, otherCount int) {
	target, other := runner.NewGroup("target"), runner.NewGroup("other")
	var workers sync.WaitGroup
	defer workers.Wait()
	defer runner.Close()
	for _, group := range append(slices.Repeat([]*Group{other}, otherCount), target, target) {
		workers.Go(func() {
			for err := error(nil); err == nil; {
				err = runScript(group, script)
			}
		})
	}
	time.Sleep(time.Second)
	random := rand.New(rand.NewPCG(1, 2))
	var freezeLatencies, wakeLatencies []time.Duration
	for b.Loop() {
		runDuration := time.Duration(10+random.IntN(20)) * time.Millisecond
		wakeTime := time.Now().Add(runDuration)
		time.Sleep(runDuration)
		startTime := time.Now()
		wakeLatencies = append(wakeLatencies, startTime.Sub(wakeTime))
		<-target.FreezeCommands()
		freezeLatencies = append(freezeLatencies, time.Since(startTime))
		time.Sleep(5 * time.Millisecond)
		target.ThawCommands()
	}
	reportPercentiles(b, "freeze", freezeLatencies)
	reportPercentiles(b, "wake", wakeLatencies)
	b.ReportMetric(0, "ns/op")
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// BenchmarkRun measures the whole life of a command that does nothing, beside the floor of os/exec.
func BenchmarkRun(b *testing.B) {
	b.Run("exec", func(b *testing.B) {
		for b.Loop() {
			_, err := exec.Command("/bin/true").Output()
			require.NoError(b, err)
		}
	})
	for _, freezer := range []string{FreezerCgroup, FreezerSignal} {
		b.Run("in place/"+freezer, func(b *testing.B) {
			group := newInPlaceGroup(b, freezer)
			for b.Loop() {
				command, err := startInPlace(group, Process{Argv: []string{"/bin/true"}})
				require.NoError(b, err)
				<-command.Done()
				command.Close()
			}
		})
		for name, handleRefusal := range map[string]func(error){"volume/": nil, "watched volume/": func(cause error) { b.Error(cause) }} {
			b.Run(name+freezer, func(b *testing.B) {
				group := newTestRunner(b, Config{Freezer: freezer, Slots: 1}).NewGroup("build")
				for b.Loop() {
					command := newVolumeCommand(b, group, 1<<30)
					require.NoError(b, command.StartProcess(b.Context(), Process{Argv: []string{"/bin/true"}, HandleRefusal: handleRefusal}))
					<-command.Done()
					command.Close()
				}
			})
		}
		b.Run(freezer, func(b *testing.B) {
			group := newTestRunner(b, Config{Freezer: freezer, Slots: 1}).NewGroup("build")
			for b.Loop() {
				command := newTestCommand(b, group)
				require.NoError(b, command.StartProcess(b.Context(), Process{Argv: []string{"/bin/true"}}))
				<-command.Done()
				command.Close()
			}
		})
	}
}
