// Package parallel sets how many tests of a package run at a time. The default of go test is the number of
// cores, which leaves a small machine idle while tests wait for timeouts and for other processes.
package parallel

import (
	"flag"
	"runtime"
	"strconv"
)

// RaiseLimit raises the default of go test -parallel to testCount. TestMain must call it before the flags are parsed.
func RaiseLimit(testCount int) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(testCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
