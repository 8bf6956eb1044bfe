//go:build linux

package upgrade_test

import (
	"strings"
	"testing"

	"allstop/test/harness"
)

func TestReleasedDumpOfARetriedThreadReplays(t *testing.T) {
	t.Parallel()
	command := harness.NewCommand(harness.NewContext(t), "debug", "--core", "testdata/814fc310-retry.dump")
	command.Stdin = strings.NewReader("info locals\nreverse-next 4\nsender\n")
	harness.RequireInOrder(t, harness.RunCommand(t, command).Stdout,
		"attempt = 2", "number = 7", `polled = "timeout"`, `content = "object"`, "print(content, polled)", "main at build.star:20 [past]")
}
