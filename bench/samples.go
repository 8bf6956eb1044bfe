package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"allstop/test/dapclient"
)

// samples holds the durations of one measure.
type samples []time.Duration

func (s *samples) addSample(duration time.Duration) { *s = append(*s, duration) }

// measureOperation adds the duration of operation.
func (s *samples) measureOperation(operation func() error) error {
	start := time.Now()
	err := operation()
	s.addSample(time.Since(start))
	return err
}

// missedSample ranks above every duration.
const missedSample = time.Duration(math.MaxInt64)

// rankLatency returns latency, or missedSample if the stop is partial.
func rankLatency(latency time.Duration, stopped dapclient.Stopped) time.Duration {
	if !stopped.Complete {
		return missedSample
	}
	return latency
}

// formatQuantile returns the milliseconds at the nearest rank.
func (s samples) formatQuantile(quantile float64) string {
	slices.Sort(s)
	if sample := s[int(math.Ceil(quantile*float64(len(s))))-1]; sample != missedSample {
		return fmt.Sprintf("%.1f", sample.Seconds()*1000)
	}
	return "miss"
}

func (s samples) countAbove(limit time.Duration) (count int) {
	for _, sample := range s {
		if sample > limit {
			count++
		}
	}
	return count
}

func (s samples) printRow(label string) {
	if len(s) > 0 {
		fmt.Printf("%-52s p50 %7s  p99 %7s  max %7s ms  (n=%d)\n", label, s.formatQuantile(0.5), s.formatQuantile(0.99), s.formatQuantile(1), len(s))
	}
}

// row is a measure with its label.
type row struct {
	Label   string  `json:"label"`
	Samples samples `json:"samples_ns"`
}

func printRows(rows []row) {
	for _, row := range rows {
		row.Samples.printRow(row.Label)
	}
}

// histogram is a build program's list of (milliseconds, count).
type histogram [][2]int

func (h histogram) listSamples() (expanded samples) {
	for _, bucket := range h {
		for range bucket[1] {
			expanded.addSample(time.Duration(bucket[0]) * time.Millisecond)
		}
	}
	return expanded
}
