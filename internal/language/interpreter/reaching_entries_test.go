package interpreter

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// callForms are the top-level code and the statement with which a function runs CALLEE. ID makes a name unique.
var callForms = []struct{ topLevel, statement string }{
	{"", "CALLEE()"},
	{"", "(CALLEE)()"},
	{"", "[CALLEE][0]()"},
	{"", "(lambda: CALLEE())()"},
	{"", "[hash() for hash in [CALLEE]]"},
	{"", "def nested(callee = CALLEE):\n        callee()\n    nested()"},
	{"", "sorted([1], CALLEE)"},
	{"", "sorted(*([1], CALLEE))"},
	{"", "sorted(**{'iterable': [1], 'key': CALLEE})"},
	{"", "min([1], key = CALLEE)"},
	{"", "max([1], **{'key': CALLEE})"},
	{"", "sorted([CALLEE], continue_as)"},
	{"", "continue_as(CALLEE)"},
	{"", "continue_as((CALLEE))"},
	{"", "continue_as(*[CALLEE])"},
	{"", "continue_as(function = CALLEE)"},
	{"", "continue_as(CALLEE if True else None)"},
	{"", "spawn_thread(CALLEE)"},
	{"", "spawn_thread(function = CALLEE)"},
	{"", "getattr(struct(field = CALLEE), 'field')()"},
	{"valueID = {'c': CALLEE}", "continue_as(valueID['c'])"},
	{"valueID = {'c': CALLEE}", "spawn_thread(valueID['c'])"},
	{"valueID = CALLEE", "continue_as(valueID)"},
	{"valueID = lambda: CALLEE()", "spawn_thread(valueID)"},
	{"valueID = sorted", "valueID([1], CALLEE)"},
	{"valueID = continue_as", "valueID(CALLEE)"},
	{"valueID = struct(append = CALLEE)", "valueID.append()"},
	{"valueID = struct(**{'computed': CALLEE})", "valueID.computed()"},
	{"valueID = struct(**{'pop': CALLEE})", "valueID.pop()"},
	{"valueID = [struct][0](**{'keys': CALLEE})", "valueID.keys()"},
	{"def makeID():\n    return lambda: CALLEE()\nvalueID = makeID()", "valueID()"},
	{"def makeID():\n    return lambda: CALLEE()\ndef runID(callee = makeID()):\n    callee()", "runID()"},
	{"def runID(spawn_thread):\n    spawn_thread(CALLEE)", "runID(lambda callee: callee())"},
	{"def applyID(callee):\n    callee()\ndef runID():\n    def spawn_thread(callee):\n        applyID(callee)\n    spawn_thread(CALLEE)", "runID()"},
}

// requireReachingEntries runs a chain of callForms, and checks each entry function that leads to the hit, and one that does not.
func requireReachingEntries(t *testing.T, formIndexes ...int) {
	text := "def function0(*arguments):\n    return 0\ndef unrelated():\n    sleep_ms(len('a'.upper()))\n"
	for index, formIndex := range formIndexes {
		replacer := strings.NewReplacer("CALLEE", fmt.Sprint("function", index), "ID", fmt.Sprint(index))
		form := callForms[formIndex]
		text += replacer.Replace(fmt.Sprintf("%s\ndef function%d(*arguments):\n    %s\n    return 0\n", form.topLevel, index+1, form.statement))
	}
	f := newFixture(t, text+fmt.Sprintf("def main():\n    function%d()\n", len(formIndexes)))
	f.setBreakpoints(&pb.Breakpoint{Line: 2})
	entries, hitCount := []*pb.Entry{f.program.GetMainEntry()}, 0
	f.onTrap = func(Trap) { hitCount++ }
	f.onCall = func(request *pb.Request) *pb.Outcome {
		if entry := request.GetContinueAs(); entry != nil {
			entries = append(entries, entry)
		} else {
			entries = append(entries, request.GetSpawn().GetEntry())
		}
		return &pb.Outcome{Thread: &pb.ThreadRef{Id: 2}}
	}
	for index := 0; index < len(entries); index++ {
		require.True(t, f.program.MayReachBreakpoint(entries[index].Function), "entry %d of:\n%s", index, text)
		f.resetThread(entries[index])
		require.Empty(t, f.thread.RunEntry().Error, text)
	}
	require.Equal(t, 1, hitCount, text)
	if !strings.Contains(text, "(**{'") {
		const unrelatedIndex = 2
		require.Equal(t, "unrelated", f.compiled.Functions[unrelatedIndex].Name)
		require.False(t, f.program.MayReachBreakpoint(unrelatedIndex), text)
	}
}

func TestCallGraphHasEachCallThatAProgramMakes(t *testing.T) {
	for index, form := range callForms {
		t.Run(form.statement, func(t *testing.T) { requireReachingEntries(t, index) })
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		requireReachingEntries(t, random.IntN(len(callForms)), random.IntN(len(callForms)), random.IntN(len(callForms)))
	}
}
