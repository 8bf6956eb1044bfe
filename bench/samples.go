package main

import (
	"fmt"
	"math"
	"slices"
	"time"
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

// getQuantileMs uses the nearest rank.
func (s samples) getQuantileMs(quantile float64) float64 {
	slices.Sort(s)
	return s[int(math.Ceil(quantile*float64(len(s))))-1].Seconds() * 1000
}

func (s samples) printRow(label string) {
	if len(s) > 0 {
		fmt.Printf("%-52s p50 %7.1f  p99 %7.1f  max %7.1f ms  (n=%d)\n", label, s.getQuantileMs(0.5), s.getQuantileMs(0.99), s.getQuantileMs(1), len(s))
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
