package breakpoints_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness"
)

func TestBreakpointHitsOnceInEachPass(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"g++ -g", "g++ -g -O2", "g++ -g -O2 " + hardeningFlags, "g++ -g -O2 -fPIC -fno-plt -rdynamic", "g++ -g -gz=zlib-gnu", "clang++ -g", "clang++ -g -O2"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			breakpoints := []*pb.Breakpoint{{Function: "Window::notify"}, {Function: "measure"}, {Function: "find_copy"}, {Function: "scale_tensor"}, findMarker(t, "sites.cc", "resize")}
			if compiler == "g++ -g" {
				breakpoints = append(breakpoints, findMarker(t, "sites.cc", "catch"))
			}
			for index, hits := range newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, compiler+" sites.cc")}, breakpoints...) {
				assert.Equal(t, 3, len(hits), breakpoints[index])
			}
		})
	}
}

func TestStepEntersAMethodThroughItsThunk(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"g++ -g", "g++ -g " + hardeningFlags, "clang++ -g"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			program := compileProgram(t, compiler+" sites.cc")
			for call, body := range map[string]string{"call": "measure", "covariant": "copy"} {
				f := newFixture(t, command.FreezerSignal)
				f.setBreakpoints(findMarker(t, "sites.cc", call))
				s := f.startSteppedCommand(program)
				s.source = "sites.cc"
				s.requireStep(stepIn, body)
			}
		})
	}
}

func TestAbsolutePathMatchesInASplitUnitOfClang(t *testing.T) {
	t.Parallel()
	source, err := filepath.Abs("testdata/sites.cc")
	require.NoError(t, err)
	// Clang shortens the name unless the two have no common parent.
	directory, err := os.MkdirTemp("/dev/shm", "allstop-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	harness.SkipWithoutPrograms(t, "clang++")
	compiler := exec.Command("clang++", "-gdwarf-5", "-gsplit-dwarf", "-c", source)
	compiler.Dir = directory
	require.NoError(t, compiler.Run())
	breakpoint := findMarker(t, "sites.cc", "call")
	breakpoint.File = source
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "clang++ "+directory+"/sites.o")}, breakpoint)[0]
	require.Len(t, hits, 3)
	require.Equal(t, source, hits[0].Native.Frames[0].File)
}
