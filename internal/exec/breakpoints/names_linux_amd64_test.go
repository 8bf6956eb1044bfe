package breakpoints_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestNamesMeanWhatTheyDoInTheSource(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"g++ -g", "g++ -g -O2", "g++ -gdwarf-4", "clang++ -g"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			tests := []struct{ marker, template, expected string }{
				{"constructor", "{count}", "20,21"}, {"inherited", "{depth} {limit} {this->limit}", "4 3 3"}, {"namespace", "{limit}", "11"}, {"lambda", "{limit}", "11"},
				{"enumerator", "{limit} {header.tag} {header.rest}", "2 ab cd"}, {"global", "{limit} {inner::limit} {Limited::limit}", "9 11 3"},
			}
			// Clang 14 does not say to which function the static variable of an inlined one belongs.
			if strings.HasPrefix(compiler, "g++") {
				tests = append(tests, struct{ marker, template, expected string }{"inlined", "{count}", "30,31"})
			}
			if !strings.HasSuffix(compiler, "-O2") {
				tests = append(tests, struct{ marker, template, expected string }{"captured", "{depth}", "4"})
			}
			var logpoints []*pb.Breakpoint
			for index, test := range tests {
				logpoints = append(logpoints, findMarker(t, "names.cc", test.marker))
				logpoints[index].LogMessage = test.template
			}
			program := compileProgram(t, compiler+" names.cc widget.cc")
			for index, hits := range newFixture(t, command.FreezerSignal).collectHits([]string{program}, logpoints...) {
				var messages []string
				for _, hit := range hits {
					messages = append(messages, hit.Native.Messages[0].Text)
				}
				assert.Equal(t, tests[index].expected, strings.Join(messages, ","), tests[index].marker)
			}
		})
	}
}

func TestIndirectFunctionHitsInItsImplementation(t *testing.T) {
	t.Parallel()
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "gcc indirect.c")}, &pb.Breakpoint{Function: "strcspn"})
	assert.Len(t, hits[0], 5)
}
