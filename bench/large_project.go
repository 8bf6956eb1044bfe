package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	largeProgram     = "large.star"
	largeHeaderCount = 5000
	// A command has a log-normal duration, of at most maxDurationFactor times the median.
	durationSigma, maxDurationFactor = 0.7, 6
	// awkIterationsPerMs equals ITERATIONS_PER_MS of workload.star.
	awkIterationsPerMs = 30000

	// historySigma is that of the log-normal error of the durations in an earlier build's log.
	historySigma = 0.2

	// An output has a sum and the commands' CPU time in ms.
	// A source file has the seconds to sleep, the iterations to compute, a number, and its headers. Each header has a number.
	compileScript = `#!/bin/sh
read -r seconds iterations sum headers <"$2"
for header in $headers; do read -r value <"$header"; sum=$((sum + value)); done
if [ "$iterations" = 0 ]; then sleep "$seconds"; else awk -v n="$iterations" 'BEGIN { for (i = 0; i < n; i++) sum += i % 8 }'; fi
echo "$1: $2 $headers" >"$1.d"
times >"$1"
{ read -r own; read -r children; } <"$1"
cpu_ms=0
for time in $own $children; do
  seconds=${time#*m} fraction=${time#*.}
  cpu_ms=$((cpu_ms + ${time%%m*} * 60000 + ${seconds%.*} * 1000 + 1${fraction%"${fraction#???}"} - 1000))
done
echo "$sum $cpu_ms" >"$1"
`
	linkScript = `#!/bin/sh
output=$1 sum=0 cpu_ms=0
shift
for input; do read -r value time <"$input"; sum=$((sum + value)) cpu_ms=$((cpu_ms + time)); done
echo "$sum $cpu_ms" >"$output"
`
	largeRules = `rule compile
  command = ../tools/compile $out $in $flags
  depfile = $out.d
  deps = gcc
rule link
  command = ../tools/link $out $in
`
)

// largeProject is a generated graph with the size and shape of Chromium's, as a Ninja manifest and as a build program.
// Its last output is a sum over every source file and every use of a header.
type largeProject struct {
	directory                               string
	commandCount, librarySize, includeCount int
	medianMs                                int
	isBusy, hasHistory                      bool

	expectedSum uint64
	// durations are those of the compilations, in the order of the manifest.
	durations []time.Duration
}

func (p *largeProject) countLibraries() int { return max(p.commandCount/p.librarySize, 1) }

func (p *largeProject) generateFiles(seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	program, _ := programs.ReadFile(largeProgram) // It is embedded.
	files := map[string]string{"tools/compile": compileScript, "tools/link": linkScript, ".allstopremote": "compile\nlink\n", largeProgram: string(program)}
	headerValues := make([]uint64, largeHeaderCount)
	for index := range headerValues {
		headerValues[index] = uint64(random.Uint32())
	}
	popularity := rand.NewZipf(random, 1.1, 8, largeHeaderCount-1)
	var manifest, libraries, history strings.Builder
	manifest.WriteString(largeRules + "flags =")
	// The command lines of Chromium have a few thousand bytes.
	for index := range 60 {
		fmt.Fprintf(&manifest, " -I../include/module%d/public", index)
	}
	for library := range p.countLibraries() {
		var objects strings.Builder
		for unit := range p.librarySize - 1 {
			name, value := fmt.Sprintf("library%d/unit%d", library, unit), uint64(random.Uint32())
			source := p.drawDuration(random) + fmt.Sprint(" ", value)
			for isIncluded := map[uint64]bool{}; len(isIncluded) < p.includeCount; {
				if header := popularity.Uint64(); !isIncluded[header] {
					path := fmt.Sprintf("include/module%d/header%d.h", header%60, header)
					isIncluded[header], files[path], value, source = true, fmt.Sprintln(headerValues[header]), value+headerValues[header], source+" ../"+path
				}
			}
			files["src/"+name+".c"], p.expectedSum = source+"\n", p.expectedSum+value
			fmt.Fprintf(&manifest, "\nbuild %s.o: compile ../src/%[1]s.c", name)
			fmt.Fprintf(&objects, " %s.o", name)
			earlierMs := float64(p.durations[len(p.durations)-1].Milliseconds()) * math.Exp(historySigma*random.NormFloat64())
			fmt.Fprintf(&history, "0\t%.0f\t1\t%s.o\t0\n", earlierMs, name)
		}
		fmt.Fprintf(&manifest, "\nbuild library%d.a: link%s", library, &objects)
		fmt.Fprintf(&libraries, " library%d.a", library)
	}
	files["build/build.ninja"] = fmt.Sprintf("%s\nbuild sum: link%s\n", &manifest, &libraries)
	if p.hasHistory {
		files["build/.ninja_log"] = "# ninja log v5\n" + history.String()
	}
	for name, content := range files {
		path := filepath.Join(p.directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o755)); err != nil {
			return err
		}
	}
	return nil
}

// drawDuration returns the first two fields of a source file, and appends their duration to p.durations.
func (p *largeProject) drawDuration(random *rand.Rand) string {
	milliseconds := int(float64(p.medianMs) * min(math.Exp(durationSigma*random.NormFloat64()), maxDurationFactor))
	duration := time.Duration(milliseconds) * time.Millisecond
	p.durations = append(p.durations, duration)
	if p.isBusy {
		return fmt.Sprint("0 ", milliseconds*awkIterationsPerMs)
	}
	return fmt.Sprintf("%.3f 0", duration.Seconds())
}

// simulateSchedule returns the time of the compilations on slotCount slots, in the order of the manifest and without any overhead.
func (p *largeProject) simulateSchedule(slotCount int) time.Duration {
	endTimes := make([]time.Duration, slotCount) // Ascending.
	for _, duration := range p.durations {
		endTime := endTimes[0] + duration
		index, _ := slices.BinarySearch(endTimes[1:], endTime)
		endTimes = slices.Insert(endTimes[1:], index, endTime)
	}
	return endTimes[slotCount-1]
}
