package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
)

const (
	pauseLabel    = "   pause to stopped (one clock)"
	continueLabel = "   continue to stopped (one clock)"
	hitLabel      = "   first hit to stopped (two clocks)"
	stopLabel     = "1  any stop to stopped, complete or not"
	listedLabel   = "3  any stop to the listed stacks"
	listingLabel  = "   stopped to the listed stacks"
	attachLabel   = "   attach"
	editLabel     = "   setBreakpoints"
	resumeLabel   = "   continue"
	newStopLabel  = "23 fault to a new complete stop"
	heldStopLabel = "23 fault to a held stop that is complete again"
	refreshLabel  = "   refreshes of a held stop"
	// These end before the request for variables, which the rows of the listed stacks include.
	mergedLabel      = "20 any stop to the merged stacks"
	hitToMergedLabel = "20 first hit to the merged stacks (two clocks)"
	// These divide a stop on the coordinator's clock, and on that of the node that reported last.
	broadcastLabel      = "   open to stop broadcast"
	medianReportLabel   = "   open to median report"
	lastReportLabel     = "   open to last report"
	publicationLabel    = "   open to snapshot published"
	parkLabel           = "   last node: threads parked"
	freezeLabel         = "   last node: commands frozen"
	reportLabel         = "   last node: report sent"
	p90ReportLabel      = "   open to 90% of the reports"
	directiveQueueLabel = "   last node: in the directive queue"
	networkLabel        = "   last node: in the network and socket queues"
	eventQueueLabel     = "   last node: in the event queue"
	logWaitLabel        = "   last node: waiting for log lines"
	// These are differences within one complete stop. The time outside the epoch is that before its opening and after its publication.
	mergeLabel         = "   last report to snapshot published"
	outsideEpochSuffix = ": outside the epoch"
	// listedCount is the number of nodes, errors or builds that the output names in one list.
	listedCount = 8
)

// counter counts occurrences by name.
type counter map[string]int

// poolFigures collects the figures of a poolRun. It is safe for concurrent use.
type poolFigures struct {
	mu      sync.Mutex
	samples map[string]samples
	// completeStops holds the latencies of the stops that were complete.
	completeStops                                   samples
	incompleteCount, missingCount, unrequestedCount int
	rightCount, messageCount                        int
	unconfirmedThreadCount                          int
	pollCount, failedPollCount                      int
	// deliveryCounts counts messages by their delivery time in milliseconds.
	deliveryCounts                                map[int]int
	unconfirmedNodes, slowestNodes, sessionErrors counter
	deadNodes, unreachableNodes                   counter
	deliveryRoundCounts                           counter
	failures                                      []error
}

func newPoolFigures() *poolFigures {
	return &poolFigures{
		samples: map[string]samples{}, deliveryCounts: map[int]int{}, unconfirmedNodes: counter{}, slowestNodes: counter{},
		sessionErrors: counter{}, deadNodes: counter{}, unreachableNodes: counter{}, deliveryRoundCounts: counter{},
	}
}

func (f *poolFigures) updateFigures(update func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	update()
}

func (f *poolFigures) recordSample(label string, duration time.Duration) {
	f.updateFigures(func() { f.samples[label] = append(f.samples[label], duration) })
}

func (f *poolFigures) recordStop(label string, stopped dapclient.Stopped, latency time.Duration) {
	f.recordSample(label, rankLatency(latency, stopped))
	f.recordSample(stopLabel, latency)
	timing := stopped.Timing
	for label, durationNs := range map[string]int64{
		broadcastLabel: timing.BroadcastNs, medianReportLabel: timing.MedianReportNs, lastReportLabel: timing.LastReportNs, publicationLabel: timing.PublishNs,
		parkLabel: timing.SlowestParkNs, freezeLabel: timing.SlowestFreezeNs, reportLabel: timing.SlowestTotalNs, p90ReportLabel: timing.P90ReportNs,
		directiveQueueLabel: timing.SlowestDirectiveQueueNs, networkLabel: timing.SlowestNetworkNs,
		eventQueueLabel: timing.SlowestEventQueueNs, logWaitLabel: timing.SlowestLogWaitNs,
	} {
		f.recordSample(label, time.Duration(durationNs))
	}
	if stopped.Complete {
		f.recordSample(mergeLabel, time.Duration(timing.PublishNs-timing.LastReportNs))
		f.recordSample(getOutsideEpochLabel(label), latency-time.Duration(timing.PublishNs))
	}
	f.updateFigures(func() {
		f.deliveryRoundCounts[fmt.Sprintf("%d rounds", timing.DeliveryRoundCount)]++
		if stopped.Complete {
			f.completeStops.addSample(latency)
			f.slowestNodes[stopped.Timing.SlowestNode]++
		} else {
			f.incompleteCount++
		}
	})
}

// getOutsideEpochLabel takes the label of a kind of stop.
func getOutsideEpochLabel(label string) string {
	request, _, _ := strings.Cut(label, " to stopped")
	return request + outsideEpochSuffix
}

func (f *poolFigures) recordMissingStop()     { f.updateFigures(func() { f.missingCount++ }) }
func (f *poolFigures) recordUnrequestedStop() { f.updateFigures(func() { f.unrequestedCount++ }) }

func (f *poolFigures) recordSessionError(err error) {
	f.updateFigures(func() { f.sessionErrors[fmt.Sprintf("%.160q", err.Error())]++ })
}

func (f *poolFigures) recordUnconfirmedNodes(nodes []string) {
	f.updateFigures(func() {
		for _, node := range nodes {
			f.unconfirmedNodes[node]++
		}
	})
}

// recordUnconfirmedThreads counts the threads whose names have the prefix of a state other than stopped.
func (f *poolFigures) recordUnconfirmedThreads(threads []dap.Thread) {
	f.updateFigures(func() {
		for _, thread := range threads {
			if strings.HasPrefix(thread.Name, "[") {
				f.unconfirmedThreadCount++
			}
		}
	})
}

// writeSamples stores the durations of each row, so that quantiles can span several runs.
func (f *poolFigures) writeSamples(path string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	content, err := json.Marshal(f.samples)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

func (f *poolFigures) recordMessages(report messageReport) {
	f.updateFigures(func() {
		f.messageCount += report.MessageCount
		for _, bucket := range report.DeliveryMs {
			f.deliveryCounts[bucket[0]] += bucket[1]
		}
	})
}

// recordHealth takes the nodes that are not alive in one listing, or the error of that listing.
func (f *poolFigures) recordHealth(nodes []nodeStatus, err error) {
	f.updateFigures(func() {
		if f.pollCount++; err != nil {
			f.failedPollCount++
		}
		for _, node := range nodes {
			if node.State == "dead" {
				f.deadNodes[node.Name]++
			} else {
				f.unreachableNodes[node.Name]++
			}
		}
	})
}

func (f *poolFigures) recordResult(build *poolBuild, err error) {
	f.updateFigures(func() {
		if err == nil {
			f.rightCount++
		} else {
			f.failures = append(f.failures, fmt.Errorf("build %s (%s): %.400s", build.id, build.traffic, err.Error()))
		}
	})
}

// printProgress returns the number of messages so far.
func (f *poolFigures) printProgress(elapsed time.Duration, previousMessageCount int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	fmt.Printf("%3.0f s: %d stops, %d incomplete, %d missing; %d session errors; %.0f messages/s; %d nodes dead; %d builds right, %d failed\n",
		elapsed.Seconds(), f.countStops(), f.incompleteCount, f.missingCount, f.sessionErrors.sumCounts(),
		float64(f.messageCount-previousMessageCount)/poolProgressInterval.Seconds(), len(f.deadNodes), f.rightCount, len(f.failures))
	return f.messageCount
}

func (f *poolFigures) countStops() int {
	return len(f.completeStops) + f.incompleteCount + f.missingCount
}

// formatStopQuantile ranks a stop that was incomplete or missing above every complete one.
func (f *poolFigures) formatStopQuantile(quantile float64) string {
	slices.Sort(f.completeStops)
	if rank := int(math.Ceil(quantile * float64(f.countStops()))); rank >= 1 && rank <= len(f.completeStops) {
		return fmt.Sprintf("%.1f ms", f.completeStops[rank-1].Seconds()*1000)
	}
	return "miss"
}

// printFigures returns an error if a build lacks the right result or a session has failed. Latencies and incomplete stops are only figures.
func (f *poolFigures) printFigures(builds []*poolBuild, duration, elapsed time.Duration) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	fmt.Printf("%d of %d builds had the right result, after %.0f s\n", f.rightCount, len(builds), elapsed.Seconds())
	sessionErr := f.printStops()
	offeredRate := 0
	for _, build := range builds {
		offeredRate += build.offeredRate
	}
	if offeredRate > 0 {
		fmt.Printf("7  %d messages: %.0f a second of build time, of %d offered; %.0f a second of the whole run\n",
			f.messageCount, float64(f.messageCount)/duration.Seconds(), offeredRate, float64(f.messageCount)/elapsed.Seconds())
		fmt.Printf("%-52s p50 %7d  p99 %7d  max %7d ms\n", deliveryLabel, f.getDeliveryQuantile(0.5), f.getDeliveryQuantile(0.99), f.getDeliveryQuantile(1))
	}
	fmt.Printf("1  nodes dead in %d listings, of which %d failed: %s\n", f.pollCount, f.failedPollCount, f.deadNodes.formatLargest())
	fmt.Printf("   nodes unreachable in those listings: %s\n", f.unreachableNodes.formatLargest())
	return errors.Join(errors.Join(f.failures[:min(len(f.failures), listedCount)]...), sessionErr)
}

// printStops returns an error if a session has failed. The caller holds f.mu, or all sessions have ended.
func (f *poolFigures) printStops() error {
	fmt.Printf("1  %d stops: %d incomplete, %d missing; with those as misses p50 %s, p99 %s, max %s; %d further stops were not requested\n", f.countStops(),
		f.incompleteCount, f.missingCount, f.formatStopQuantile(0.5), f.formatStopQuantile(0.99), f.formatStopQuantile(1), f.unrequestedCount)
	for _, label := range []string{
		stopLabel, pauseLabel, continueLabel, hitLabel, broadcastLabel, medianReportLabel, p90ReportLabel, lastReportLabel, publicationLabel,
		mergeLabel, getOutsideEpochLabel(pauseLabel), getOutsideEpochLabel(continueLabel), getOutsideEpochLabel(hitLabel),
		directiveQueueLabel, networkLabel, parkLabel, freezeLabel, reportLabel, eventQueueLabel, logWaitLabel,
		mergedLabel, hitToMergedLabel, listedLabel, listingLabel, attachLabel, editLabel, resumeLabel, newStopLabel, heldStopLabel,
	} {
		f.samples[label].printRow(label)
	}
	f.unconfirmedNodes.printUnconfirmedNodes()
	fmt.Printf("   threads that were not stopped, over all stops: %d\n", f.unconfirmedThreadCount)
	fmt.Printf("   nodes slowest in a complete stop: %s\n", f.slowestNodes.formatLargest())
	fmt.Printf("   distinct numbers of delivery rounds in a stop: %s\n", f.deliveryRoundCounts.formatLargest())
	if len(f.sessionErrors) > 0 {
		return fmt.Errorf("%d session errors; distinct ones: %s", f.sessionErrors.sumCounts(), f.sessionErrors.formatLargest())
	}
	return nil
}

func (f *poolFigures) getDeliveryQuantile(quantile float64) (delayMs int) {
	totalCount := 0
	for _, count := range f.deliveryCounts {
		totalCount += count
	}
	remainingCount := int(math.Ceil(quantile * float64(totalCount)))
	for _, delayMs = range slices.Sorted(maps.Keys(f.deliveryCounts)) {
		if remainingCount -= f.deliveryCounts[delayMs]; remainingCount <= 0 {
			break
		}
	}
	return delayMs
}

// addCounts also works on a nil counter.
func (c *counter) addCounts(added counter) {
	if *c == nil {
		*c = counter{}
	}
	for name, count := range added {
		(*c)[name] += count
	}
}

func (c counter) printUnconfirmedNodes() {
	fmt.Printf("   nodes unconfirmed in a stop: %s\n", c.formatLargest())
}

func (c counter) sumCounts() (sum int) {
	for _, count := range c {
		sum += count
	}
	return sum
}

// formatLargest returns the number of names, and the most frequent ones with their counts.
func (c counter) formatLargest() string {
	names := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(c[b]-c[a], cmp.Compare(a, b)) })
	parts := []string{fmt.Sprint(len(names))}
	for _, name := range names[:min(len(names), listedCount)] {
		parts = append(parts, fmt.Sprintf("%s %d times", name, c[name]))
	}
	return strings.Join(parts, "; ")
}
