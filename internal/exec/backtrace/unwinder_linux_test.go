package backtrace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// crashSubject compiles testdata/subject.cc, and lets GDB save its crash. It returns the core file and GDB's backtrace.
func crashSubject(t testing.TB, flags string) (core *os.File, backtrace string) {
	return runCoreScript(t, `c++ $1 -pthread testdata/subject.cc -o "$0/subject" &&
		case $1 in *-DDEBUG_LINK*) objcopy --only-keep-debug "$0/subject" "$0/subject.debug" && objcopy -S --add-gnu-debuglink="$0/subject.debug" "$0/subject" ;; esac &&
		gdb -nx -batch -ex run -ex "gcore $0/core" -ex bt "$0/subject"`, flags)
}

// runCoreScript runs a script that writes $0/core, and returns that file and the script's output.
func runCoreScript(t testing.TB, script, argument string) (*os.File, string) {
	for _, name := range []string{"c++", "gdb"} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
	directory := t.TempDir()
	output, err := exec.Command("sh", "-c", script, directory, argument).CombinedOutput()
	require.NoError(t, err, string(output))
	core, err := os.Open(filepath.Join(directory, "core"))
	require.NoError(t, err, string(output))
	t.Cleanup(func() { core.Close() })
	return core, string(output)
}

func unwindCore(t testing.TB, core *os.File) []*pb.NativeThread {
	image, err := ReadCore(core)
	require.NoError(t, err)
	root, err := os.Open("/")
	require.NoError(t, err)
	defer root.Close()
	return NewUnwinder(func(string) *os.File { return nil }).UnwindProcess(image, core, root)
}

// GDB also infers the frames of tail calls, so the subject has none, and the C library's frames are left out.
func TestLinesMatchGDB(t *testing.T) {
	position := regexp.MustCompile(`(?m)^#.* at \S*(/c\+\+/\S+|/subject.cc):(\d+)$`)
	for _, flags := range []string{
		"-g -O0", "-g -O2 -fno-optimize-sibling-calls", "-g -O1 -flto -static-libstdc++ -ffunction-sections -Wl,--gc-sections", "-gdwarf-4 -gz -O1",
		"-g -O1 -DDEBUG_LINK", "-g -O1 -DDEBUG_LINK -Wl,--build-id=none", "-g -gsplit-dwarf -O2 -fno-optimize-sibling-calls", "-g -gsplit-dwarf -O1 -fno-inline-functions-called-once",
		"-gdwarf-4 -gsplit-dwarf -O2 -fno-optimize-sibling-calls",
	} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			core, backtrace := crashSubject(t, flags)
			var text strings.Builder
			thread := unwindCore(t, core)[0]
			for _, frame := range thread.Frames {
				fmt.Fprintf(&text, "# %s at %s:%d\n", frame.Function, frame.File, frame.Line)
			}
			listPositions := func(text string) (positions []string) {
				for _, match := range position.FindAllStringSubmatch(text, -1) {
					positions = append(positions, match[1]+":"+match[2])
				}
				// With -flto, GDB 13 misses the inlined body of a lambda, which is on the line of its caller.
				return slices.Compact(positions)
			}
			require.Greater(t, len(listPositions(backtrace)), 10, backtrace)
			require.Equal(t, listPositions(backtrace), listPositions(text.String()))
			require.Regexp(t, `# (project::Sorter<long>::)?run at `, text.String())
			require.Empty(t, thread.Error)
		})
	}
}

func TestDamagedFilesCauseNoPanic(t *testing.T) {
	t.Parallel()
	core, _ := crashSubject(t, "-g -O1")
	programPath := filepath.Join(filepath.Dir(core.Name()), "subject")
	program, err := os.ReadFile(programPath)
	require.NoError(t, err)
	image, err := ReadCore(core)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	damage := func(content []byte, count int) []byte {
		content = bytes.Clone(content)
		for range count {
			content[random.IntN(len(content))] = byte(random.Uint32())
		}
		return content
	}
	for range 2000 {
		new(Image).parseNotes(damage(image.encodeNotes(), 20))
	}
	for range 10 {
		require.NoError(t, os.Remove(programPath))
		require.NoError(t, os.WriteFile(programPath, damage(program, 100), 0o644))
		require.NotEmpty(t, unwindCore(t, core)[0].Frames)
	}
}

const callbackSource = `#include <stdlib.h>
char data[16];
void run_callback(void (*callback)()) { callback(); }
void dispatch_event() { run_callback((void (*)())TARGET); }
int main() { dispatch_event(); }
`

// crashCallback saves the crash of a call of target, and then runs laterCommand in the directory of the program.
func crashCallback(t *testing.T, flags, target, laterCommand string) *pb.NativeThread {
	core, _ := runCoreScript(t, fmt.Sprintf(`cd "$0" && echo "$1" >main.cc && c++ %s '-DTARGET=%s' main.cc -o program && gdb -nx -batch -ex run -ex "gcore core" program && %s`,
		flags, target, laterCommand), callbackSource)
	return unwindCore(t, core)[0]
}

func TestCallOfDataHasItsCaller(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"0", "malloc(16)", "data"} {
		frames := crashCallback(t, "-g", target, "true").Frames
		require.Equal(t, []string{"run_callback", "dispatch_event", "main"}, []string{frames[1].Function, frames[2].Function, frames[3].Function}, target)
	}
}

func TestReplacedProgramGivesNoNames(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"-g", "-g -Wl,--build-id=none"} {
		thread := crashCallback(t, flags, "0", "c++ "+flags+" -DTARGET=0 -Drun_callback=another_and_longer_name main.cc -o program")
		require.Empty(t, thread.Frames[1].Function, flags)
		require.Contains(t, thread.Error, "program has been replaced", flags)
	}
}

// BenchmarkFirstProcess measures what a node does once for each request.
func BenchmarkFirstProcess(b *testing.B) {
	core, _ := crashSubject(b, "-g -O2")
	for b.Loop() {
		unwindCore(b, core)
	}
}

// BenchmarkCompiler is BenchmarkFirstProcess for GCC's compiler, which has tens of thousands of functions.
func BenchmarkCompiler(b *testing.B) {
	core, _ := runCoreScript(b, `echo 'int main() {}' >"$0/main.cc" &&
		gdb -nx -batch -ex "break _Z15finish_functionb" -ex run -ex "gcore $0/core" --args "$(c++ -print-prog-name=$1)" -nostdinc "$0/main.cc" -o /dev/null`, "cc1plus")
	for b.Loop() {
		require.Greater(b, len(unwindCore(b, core)[0].Frames), 3)
	}
}
