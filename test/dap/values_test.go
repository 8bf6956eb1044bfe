package dap_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
)

// copyValue does what VS Code's Copy Value does.
func (e *editor) copyValue(thread int, variable dap.Variable) string {
	e.t.Helper()
	arguments := object{"frameId": e.getStack(thread)[0].Id, "expression": variable.EvaluateName, "context": "clipboard"}
	return callAdapter[dap.EvaluateResponseBody](e, "evaluate", arguments).Result
}

// joinParts returns the text that the children of a long value hold.
func (e *editor) joinParts(variable dap.Variable) string {
	var text strings.Builder
	for _, part := range e.listChildren(variable) {
		unquoted, err := strconv.Unquote(part.Value)
		require.NoError(e.t, err)
		require.NotContains(e.t, part.Value, `\x`, "a part divides a character")
		text.WriteString(unquoted)
	}
	return text.String()
}

func TestLongValuesLoseNothing(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def main():
    text = "".join(["%d€" % index for index in range(30000)])
    number = int("7" * 3000)
    entries = {"k" * 2000 + "a": 1, "k" * 2000 + "b": text, ("t", 1): text}
    elements = set([text])
    huge = [text] * 100
    send_message(get_current_thread(), [text])
    return 0 # end
`, "end")
	e.waitForStop()
	var builder strings.Builder
	for index := range 30000 {
		fmt.Fprintf(&builder, "%d€", index)
	}
	text, locals := builder.String(), e.getScope(1, "Locals")
	quoted := strconv.Quote(text)
	require.True(t, quoted == e.copyValue(1, locals["text"]))
	require.True(t, quoted == e.evaluateInThread(1, "text"))
	require.True(t, text == e.joinParts(locals["text"]))

	require.Equal(t, strings.Repeat("7", 3000), e.joinParts(locals["number"]))
	require.True(t, quoted == e.copyValue(1, e.listChildren(locals["elements"])[0]))

	entries := e.listChildren(locals["entries"])
	require.NotEqual(t, entries[0].Name, entries[1].Name)
	require.Equal(t, "1", entries[0].Value)
	require.Equal(t, strings.Repeat("k", 2000)+"b", e.joinParts(e.listChildren(entries[1])[0]))
	require.True(t, quoted == e.copyValue(1, entries[1]))
	require.True(t, quoted == e.copyValue(1, entries[2]))

	messages := e.getScope(1, "Messages")
	require.Len(t, messages, 1)
	for _, message := range messages {
		require.True(t, "["+quoted+"]" == e.copyValue(1, message))
	}
	e.expectRefusal("evaluate", object{"expression": "huge", "context": "clipboard"}, "too large to copy")
}

func TestWholeOutputOfACommandCanBeRead(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), "def main():\n    run_command(['sh', '-c', 'seq 20000; exec sleep 1000'])\n")
	var stdout dap.Variable
	e.pauseUntil("the command has printed", func(snapshot dapclient.Snapshot) bool {
		if len(snapshot.Threads) == 1 && snapshot.Threads[0].Activity == "command" {
			stdout = e.getScope(1, "Command")["stdout"]
		}
		return strings.HasSuffix(stdout.Value, `20000\n"`)
	})
	text := e.joinParts(stdout)
	require.Len(t, strings.Fields(text), 20000)
	require.True(t, strconv.Quote(text) == e.copyValue(1, stdout))
}
