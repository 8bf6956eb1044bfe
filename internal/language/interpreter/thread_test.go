package interpreter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

func TestAbortEndsTheThreadWithoutATrap(t *testing.T) {
	for _, body := range []string{
		"while True: pass",
		"[1 for _ in range(1 << 40) if False]",
		"all(range(1, 1 << 40))",
		"max(range(1 << 40))",
		"sorted(range(1000000), reverse = True)",
		"('é' * (16 << 20)).upper()",
		"sleep_ms(1); print(1)",
	} {
		f := newFixture(t, "def main():\n    "+body)
		f.setBreakpoints()
		f.onTrap = func(trap Trap) { t.Errorf("%s: unexpected trap %v", body, trap) }
		f.onYield = f.thread.AbortExecution
		f.onCall = func(*pb.Request) *pb.Outcome {
			f.thread.AbortExecution()
			return nil
		}
		require.Equal(t, Exit{Aborted: true}, f.thread.RunEntry(), body)
		require.LessOrEqual(t, len(f.requests), 1)
	}
}

func TestStopRequestYieldsAtEachStatementAfterItsTrap(t *testing.T) {
	f := newFixture(t, "def main():\n    a = 1\n    b = 2")
	var events []string
	f.onYield = func() { events = append(events, "yield "+f.listFrames()[0]) }
	f.onTrap = func(Trap) { events = append(events, "trap "+f.listFrames()[0]) }
	f.setBreakpoints(&pb.Breakpoint{Line: 3})
	f.program.SetStopRequested(true)
	f.runToResult()
	require.Equal(t, []string{"yield main:2", "trap main:3", "yield main:3"}, events)
}

func TestStopRequestInterruptsLongBuiltins(t *testing.T) {
	for _, expression := range []string{
		"sorted(data)", "set(data)", "list(data)", "repr(data)", "zip(data, data)", "min(data)",
		"','.join(['a'] * 50000)", "send_message(get_current_thread(), data)", "compute_sha256('a' * 4000000)",
	} {
		f := newFixture(t, "data = list(range(50000))\ndef main():\n    "+expression)
		yieldCount := 0
		f.onYield = func() {
			yieldCount++
			require.Equal(t, []string{"main:3"}, f.listFrames())
		}
		f.program.SetStopRequested(true)
		f.runToResult()
		require.Greater(t, yieldCount, 10, expression)
	}
}

func TestThreadYieldsAndAnswersQueriesDuringALongOperation(t *testing.T) {
	for expression, expected := range map[string]string{
		"len(json.encode(data))":   "800001",
		"len(json.decode(text))":   "400000",
		"len(text.upper() + text)": "8000002",
	} {
		f := newFixture(t, "text = '[' + '123456789,' * 399999 + '123456789]'\ndef main():\n    data = [0] * 400000\n    return "+expression)
		// The operation cannot start while the test holds every permit, so these yields come from the wait for it.
		permits := f.program.operationPermits
		const expectedYieldCount = 500
		yieldCount, heldCount := 0, 0
		f.onYield = func() {
			if f.listFrames()[0] != "main:4" {
				return
			}
			for ; yieldCount == 0 && heldCount < cap(permits); heldCount++ {
				permits <- struct{}{}
			}
			for yieldCount++; yieldCount == expectedYieldCount && heldCount > 0; heldCount-- {
				<-permits
			}
			require.Equal(t, "0", f.evaluateExpression("[x for x in data[:1]][0] + max(zip(data, [0]))[0]"))
		}
		f.program.SetStopRequested(true)
		require.Equal(t, expected, f.runToResult())
		require.GreaterOrEqual(t, yieldCount, expectedYieldCount, expression)
	}
}

func TestShortStatementIsNeverSuspended(t *testing.T) {
	f := newFixture(t, `
def main():
    received = []
    for _ in range(100):
        received.append(receive_message())`)
	message := newFixture(t, "def main(): return ['a' * 100 + str(index) for index in range(2000)]").thread.RunEntry().Value
	f.onCall = func(*pb.Request) *pb.Outcome { return &pb.Outcome{Value: message} }
	f.onYield = func() {
		if len(f.requests) > 0 {
			require.Equal(t, fmt.Sprint(len(f.requests)), f.evaluateExpression("len(received)"))
		}
	}
	f.program.SetStopRequested(true)
	f.runToResult()
}

func TestPanicFailsOnlyTheThread(t *testing.T) {
	f := newFixture(t, "def main(): print(1)")
	f.onCall = func(*pb.Request) *pb.Outcome { panic("defect") }
	require.Equal(t, "internal error in the interpreter: defect", f.thread.RunEntry().Error)
}

func TestFailureTrapsWithFramesAndLocals(t *testing.T) {
	const prelude = `
def take(a): pass
def look_up(table, key):
    captured = key * 2
    get = lambda: captured
    for index in range(3):
        if index == 2:
            %s
def main():
    table = {"a": 1}
    look_up(table, "a2")`
	for statement, expected := range map[string]string{
		"table[key]":                `key "a2" not in dict`,
		"fail(key)":                 "fail: a2",
		"take()":                    "missing 1 argument",
		"take(1); take()":           "missing 1 argument",
		"key * (1 << 30)":           "exceeds the limit",
		"list(range(1 << 40))":      "exceeds the limit",
		"print(1); table.pop(key)":  "missing key",
		"','.join([key] * 9 + [1])": "want string, got int",
	} {
		f := newFixture(t, fmt.Sprintf(prelude, statement))
		var text string
		exit := f.runWithInspection(func(trap Trap) {
			text = trap.Text
			require.Equal(t, pb.HitReason_HIT_REASON_FAILURE, trap.Reason)
			require.Equal(t, []string{"look_up:8", "main:11"}, f.listFrames(), statement)
			require.Equal(t, []string{`table={"a": 1}`, `key="a2"`, `captured="a2a2"`, "get=<function lambda>", "index=2"}, f.listLocals(0))
			require.Equal(t, []string{`table={"a": 1}`}, f.listLocals(1))
			require.Equal(t, `"a2a2!"`, f.evaluateExpression(`get() + "!"`))
		})
		require.Contains(t, text, expected)
		require.Equal(t, text, exit.Error)
	}
}

func TestFailureInLambdaAndComprehensionKeepsVariables(t *testing.T) {
	f := newFixture(t, "def main():\n    sorted([[1], [2, 0]], key = lambda row: [1 // x for x in row])")
	f.runWithInspection(func(Trap) {
		require.Equal(t, []string{"lambda:2", "main:2"}, f.listFrames())
		require.Equal(t, []string{"row=[2, 0]", "x=0"}, f.listLocals(0))
	})
}

func TestInvalidResultTrapsWithLocals(t *testing.T) {
	f := newFixture(t, "def main():\n    result = range(2)\n    return result")
	f.runWithInspection(func(Trap) { require.Equal(t, []string{"result=range(2)"}, f.listLocals(0)) })
}

func TestDebuggingDoesNotChangeRequests(t *testing.T) {
	const text = `
def main():
    table = {}
    for index in range(40):
        table["a long key, so that its hash is seeded %d" % (index * 7 % 40)] = set([index, "b"])
        send_message(get_current_thread(), table)`
	plain, debugged := newFixture(t, text), newFixture(t, text)
	plain.runToResult()
	debugged.setBreakpoints(&pb.Breakpoint{Line: 6, Condition: "table.clear()"})
	debugged.onTrap = func(Trap) {
		debugged.evaluateExpression("table.popitem()")
		debugged.listLocals(0)
		debugged.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	}
	debugged.runToResult()
	require.True(t, slices.EqualFunc(plain.requests, debugged.requests, func(left, right *pb.Request) bool { return proto.Equal(left, right) }))
}
