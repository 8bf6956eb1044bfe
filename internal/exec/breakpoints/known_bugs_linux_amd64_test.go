package breakpoints_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness/knownbug"
)

func TestTrapKeepsAMaskThatGeneratedCodeHasSet(t *testing.T) {
	t.Parallel()
	argv, f := []string{compileProgram(t, "gcc -g -pthread transparency.c"), "block_in_generated_code"}, newFixture(t, command.FreezerSignal)
	require.NoError(t, exec.Command(argv[0], argv[1]).Run())
	f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
	knownbug.ExpectFailure(t, "J25", outcome{}, f.waitForOutcome(f.startCommand(argv...)))
}

func TestLineHitsInEachCopyOfClang(t *testing.T) {
	t.Parallel()
	messages := listLoggedMessages(t, compileProgram(t, "clang -g -O2 -w copies.c"), "copies.c", "unrolled", "pass")
	require.NotEmpty(t, messages)
	knownbug.AllowFailure(t, "J23", 3, len(messages))
}

func TestEntryValueBelowAnIndirectCallIsAvailable(t *testing.T) {
	t.Parallel()
	messages := listLoggedMessages(t, compileProgram(t, "gcc -g -O2 copies.c"), "copies.c", "entry value", "{depth}")
	require.Len(t, messages, 1)
	require.Regexp(t, "^(7|<error: depth is optimized out here>)$", messages[0])
	knownbug.AllowFailure(t, "J52", "7", messages[0])
}

// The loop's exit jumps to the address of the line's first mark. GDB stops there too.
func TestLineBeforeAJoinHasNoHitWithoutAPass(t *testing.T) {
	t.Parallel()
	countHits := func(compiler string) int {
		return len(listLoggedMessages(t, compileProgram(t, compiler+" -DSKIPS_LOOP nested_branches.c"), "nested_branches.c", "two passes", "pass"))
	}
	require.Zero(t, countHits("gcc -g"))
	knownbug.AllowFailure(t, "J23", 0, countHits("gcc -g -O2"))
}

func TestComparisonThroughATypedefInAnOldTypeUnitIsNotFalse(t *testing.T) {
	t.Parallel()
	compare := func(compiler string) []string {
		return listLoggedMessages(t, compileProgram(t, compiler+" bases.cc"), "bases.cc", "comparison", "{wrapped == &wrapper}")
	}
	require.Equal(t, []string{"1"}, compare("g++ -gdwarf-4"))
	messages := compare("g++ -gdwarf-4 -fdebug-types-section")
	require.Len(t, messages, 1)
	knownbug.AllowFailure(t, "condition-compares-base-pointer-by-address", false, messages[0] == "0")
}

func TestProcessThatIsNotDumpableHitsBreakpoints(t *testing.T) {
	t.Parallel()
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "gcc -g not_dumpable.c")}, &pb.Breakpoint{Function: "visit"})[0]
	require.NotEmpty(t, hits)
	knownbug.ExpectFailure(t, "non-dumpable-process-passes-breakpoints", 2, len(hits))
}
