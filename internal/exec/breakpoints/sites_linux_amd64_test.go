package breakpoints_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestBreakpointHitsOnceInEachPass(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"g++ -g", "g++ -g -O2", "g++ -g -O2 " + hardeningFlags, "g++ -g -O2 -fPIC -fno-plt -rdynamic", "clang++ -g", "clang++ -g -O2"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			breakpoints := []*pb.Breakpoint{{Function: "Window::notify"}, {Function: "measure"}, {Function: "scale_tensor"}, findMarker(t, "sites.cc", "resize")}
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
			f := newFixture(t, command.FreezerSignal)
			f.setBreakpoints(findMarker(t, "sites.cc", "call"))
			s := f.startSteppedCommand(compileProgram(t, compiler+" sites.cc"))
			s.source = "sites.cc"
			s.requireStep(stepIn, "measure")
		})
	}
}
