package inspector

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// A sanitizer ends its process after a report with a system call in its own code, whereas a program exits through the C library.

// sanitizerReport replaces the name of a signal in pb.NativeProcess.
const sanitizerReport = "sanitizer report"

// HasShadowMemory recognizes the process of tid as one with a sanitizer other than UBSan by its terabytes of address space.
func HasShadowMemory(tid int) bool {
	const minSize = 2 << 40
	return kernel.ParseField(kernel.ReadThreadStatus(tid), "VmSize:")<<10 >= minSize
}

// findExitingCode returns the mapping and the offset in its file from which the stopped thread has called exit_group, unless that is the C library.
func findExitingCode(thread kernel.ThreadStatus) (_ backtrace.Mapping, fileOffset uint64, isFound bool) {
	// The first word is the number of the call, and the last one the program counter.
	call, _ := kernel.ReadFile(thread.GetPath() + "syscall") // The thread may have been killed.
	words := strings.Fields(string(call))
	if len(words) == 0 || words[0] != strconv.Itoa(unix.SYS_EXIT_GROUP) {
		return backtrace.Mapping{}, 0, false
	}
	address, _ := strconv.ParseUint(words[len(words)-1], 0, 64)
	listing, _ := kernel.ReadFile(thread.GetPath() + "maps")
	for _, mapping := range backtrace.ParseMappings(string(listing)) {
		if mapping.Start <= address && address < mapping.End {
			return mapping, address - mapping.Start + mapping.Offset, path.IsAbs(mapping.Path) && !strings.HasPrefix(path.Base(mapping.Path), "libc.so")
		}
	}
	return backtrace.Mapping{}, 0, false
}

// isSanitizerExit reports whether a sanitizer's runtime has called exit_group in the stopped thread.
func (r *CrashRecorder) isSanitizerExit(thread kernel.ThreadStatus) bool {
	mapping, fileOffset, isFound := findExitingCode(thread)
	if !isFound {
		return false
	}
	if program, _ := os.Readlink(thread.GetPath() + "exe"); program != mapping.Path {
		return slices.ContainsFunc([]string{"san.so", "libclang_rt."}, func(part string) bool { return strings.Contains(path.Base(mapping.Path), part) })
	}
	file, err := os.Open(thread.GetPath() + "exe")
	if err != nil {
		return false
	}
	defer file.Close()
	// A Go program with the race detector has such a runtime, but makes all its system calls itself.
	return ReadMentions(file)&(mentionsSanitizer|mentionsGo) == mentionsSanitizer && (hasInterpreter(file) || r.isInSanitizerExitFunction(file, fileOffset))
}

// isInSanitizerExitFunction tells the exit of a sanitizer from that of the C library in a static program, unless that is stripped.
// fileOffset follows the system call.
func (r *CrashRecorder) isInSanitizerExitFunction(file *os.File, fileOffset uint64) bool {
	lists := r.config.LocateSites(r.ctx, file, []backtrace.SiteQuery{{Symbol: "_ZN11__sanitizer14internal__exitEi"}, {SystemCalls: []uint64{unix.SYS_EXIT_GROUP}}})
	if len(lists) < 2 || len(lists[0].Sites) == 0 {
		return false
	}
	// The function has one such call.
	index := slices.IndexFunc(lists[1].Sites, func(call backtrace.Site) bool { return call.Offset >= lists[0].Sites[0].Offset })
	return index >= 0 && lists[1].Sites[index].Offset+uint64(len(backtrace.SystemCallCode)) == fileOffset
}

// HasRecoveringSanitizer reports whether the program of tid has a sanitizer that goes on after a report.
func HasRecoveringSanitizer(tid int) bool {
	file, err := os.Open(fmt.Sprintf("/proc/%d/exe", tid))
	if err != nil {
		return false
	}
	defer file.Close()
	// The first segment has the dynamic symbols.
	segmentEnds := listSegmentEnds(file)
	return segmentEnds != nil && searchFile(file, segmentEnds[0])&mentionsRecovery != 0
}

// NewReportHit returns the hit for a report after which the process of tid may go on. It returns nil unless that is the first of its
// process, and is not expected. It must run on the tracer's thread.
func (r *CrashRecorder) NewReportHit(tid int, isRace bool) *pb.Hit {
	c := &crash{tid: tid}
	if _, isReported := r.explainsExit[c.identifyProcess(kernel.ReadThreadStatus(tid))]; isReported || r.isExpected(c) {
		return nil
	}
	// After a report of undefined behavior, another sanitizer can still end the process for another reason.
	r.explainsExit[c.pid] = isRace || !HasShadowMemory(tid)
	if isRace {
		return c.newHit("has printed a " + sanitizerReport)
	}
	return c.newHit("is about to print a " + sanitizerReport + " of undefined behavior")
}
