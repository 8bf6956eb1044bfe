package promises

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Each statement of main in mutationProgram changes what "bt full" shows.
const mutationProgram = `def main():
    values, table, members = [3, 1, 2], {"a": 1, "b": 2}, set([1, 2])
    holder, append = struct(inner = (values, table)), values.append
    values += [7]
    append(8)
    table["a"], values[1] = table.pop("a"), 9
    table.setdefault("k", []).append(values)
    table.popitem()
    members |= set([9])
    sorted(values, key = lambda value: members.add(value * 10) or value)
    [values.pop() for _ in range(2)]
    send_message(get_current_thread(), values)
    copy = receive_message()
    copy.append(get_time_ms())
    result = run_command(["date", "+%N"])
    table.clear()
    return None
`

// checkReverseSteps requires that steps backwards, and the replay after them, show the variables that the live steps have shown.
func checkReverseSteps(t *testing.T, cluster *harness.Cluster) {
	stepCount := strings.Count(mutationProgram, "\n") - 2
	script := "start\nbt full\n"
	for _, step := range []string{"next", "reverse-next", "next"} {
		script += strings.Repeat(step+"\nbt full\n", stepCount)
	}
	command := cluster.NewCommand("debug", harness.WriteProgram(t, mutationProgram))
	command.Stdin = strings.NewReader(script)
	states := regexp.MustCompile(`bt full\n#0.*\n( {8}.*\n)+`).FindAllString(harness.RunCommand(t, command).RequireSuccess(t), -1)
	require.Len(t, states, 3*stepCount+1)
	require.Contains(t, states[stepCount], "values = [3, 9, 2]")
	for index, expected := range states[:stepCount+1] {
		require.Equal(t, expected, states[2*stepCount-index], "backwards")
		require.Equal(t, expected, states[2*stepCount+index], "forwards by replay")
	}
}
