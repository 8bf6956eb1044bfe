package guard

import (
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// assumedMachineMemory applies where the operating system does not state the size.
const assumedMachineMemory = 16 << 30

// getMachineMemory returns the physical memory, or the limit of the container if that is lower.
var getMachineMemory = sync.OnceValue(func() int64 {
	size := int64(assumedMachineMemory)
	if kibibytes, found := readNumber("/proc/meminfo", "MemTotal: %d"); found {
		size = kibibytes << 10
	}
	if containerSize, found := readNumber("/sys/fs/cgroup/memory.max", "%d"); found {
		size = min(size, containerSize)
	}
	return size
})

func readNumber(path, format string) (number int64, found bool) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(content), format, &number)
	}
	return number, err == nil
}

// SetDefaultMemoryLimit makes garbage collection keep the process within half of the machine's
// memory, unless a limit is set already.
func SetDefaultMemoryLimit() {
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(getMachineMemory() / 2)
	}
}

// getHeapLimit bounds the live heap of the process. It leaves room for garbage.
func getHeapLimit() int64 {
	return min(getMachineMemory()/3, debug.SetMemoryLimit(-1)/4*3)
}

func isLiveHeapOverLimit() bool { return readMetric("/gc/heap/live:bytes") > getHeapLimit() }

// getHeapSize includes garbage.
func getHeapSize() int64 { return readMetric("/memory/classes/heap/objects:bytes") }

func readMetric(name string) int64 {
	samples := [1]metrics.Sample{{Name: name}}
	metrics.Read(samples[:])
	return int64(samples[0].Value.Uint64())
}
