//go:build amd64 || arm64

package intercept

import (
	"slices"

	"golang.org/x/sys/unix"
)

// filterCase has the instructions for one call. Each of their paths ends with a return.
type filterCase struct {
	number       uint32
	instructions []unix.SockFilter
}

// buildSearch returns instructions that run the case of the loaded number, and allow any other call. cases must be sorted by number.
// The kernel compiles a filter for each command, and runs it for every number to find the calls that it always allows. So the search is binary, and short.
func buildSearch(cases []filterCase, report unix.SockFilter) (block []unix.SockFilter) {
	const maxLinearCount = 12
	if middle := len(cases) / 2; len(cases) > maxLinearCount {
		lower := buildSearch(cases[:middle], report)
		// Only an unconditional jump can be longer than 255 instructions.
		skipLower := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(lower))}
		return slices.Concat(guardBlock(unix.BPF_JGE, cases[middle].number, skipLower), lower, buildSearch(cases[middle:], report))
	}
	var reportedNumbers []uint32
	for _, c := range cases {
		if slices.Equal(c.instructions, []unix.SockFilter{report}) {
			reportedNumbers = append(reportedNumbers, c.number)
		} else {
			block = append(block, guardBlock(unix.BPF_JEQ, c.number, c.instructions...)...)
		}
	}
	for index, number := range reportedNumbers {
		block = append(block, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(reportedNumbers) - index)})
	}
	return append(block, allowCall, report)
}
