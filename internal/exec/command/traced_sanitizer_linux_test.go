package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCommandThatRecordsCrashesCanUseLeakSanitizer(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	const script = "./subject >/dev/null 2>&1; echo $?"
	group, process := newInPlaceGroup(t, FreezerAuto), Process{WorkPath: t.TempDir()}
	output, _ := runInPlaceUntilEnd(t, group, process, "echo 'int main(void) { return 0; }' | cc -fsanitize=address -x c - -o subject && "+script)
	require.Equal(t, "0\n", output)
	process.RecordsCrashes = true
	output, _ = runInPlaceUntilEnd(t, group, process, script)
	require.Equal(t, "0\n", output)
}
