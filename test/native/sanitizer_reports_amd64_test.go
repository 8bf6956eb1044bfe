//go:build linux

package native_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// reportProgram has a data race and an overflow in the function fail, each twice.
const reportProgram = `#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int first, second;
static void *fail(void *argument) {
  int evidence = 4242;
  first += INT_MAX - 1 + evidence;
  second += INT_MAX - 2 + evidence;
  usleep(100000);
  return argument;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, fail, NULL);
  usleep(50000);
  fail(NULL);
  return pthread_join(thread, NULL) || puts("finished") < 0;
}
`

func TestFirstReportOfARecoveringSanitizerStopsInItsFrame(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ctest", "gdb")
	for name, test := range map[string]struct{ compilation, text, summary string }{
		"race":            {"cc -fsanitize=thread", "ThreadSanitizer: data race", "0 passed, 1 failed"},
		"static race":     {"clang -fsanitize=thread", "ThreadSanitizer: data race", "0 passed, 1 failed"},
		"static overflow": {"clang -fsanitize=undefined -fno-sanitize-recover=all", "undefined behavior", "0 passed, 1 failed"},
		"overflow":        {"cc -fsanitize=undefined", "undefined behavior", "1 passed, 0 failed"},
		"fatal overflow":  {"cc -fsanitize=undefined -fno-sanitize-recover", "undefined behavior", "0 passed, 1 failed"},
	} {
		t.Run(name, func(t *testing.T) {
			harness.SkipWithoutPrograms(t, strings.Fields(test.compilation)[0])
			directory, cluster := writeFiles(t, map[string]string{"report.c": reportProgram, "CTestTestfile.cmake": `
add_test(on_node sh -c "./report && true")
add_test(on_client ./report)
set_tests_properties(on_client PROPERTIES ` + onClient + `)
`}), harness.BorrowCluster(t)
			probe := exec.Command("sh", "-c", "cd \"$0\" && "+test.compilation+" -g -pthread report.c -o report && ./report", directory)
			if output, _ := probe.CombinedOutput(); !strings.Contains(string(output), "Sanitizer: data race") && !strings.Contains(string(output), "runtime error") {
				t.Skipf("this sanitizer does not work on this host: %.300s", output)
			}
			for _, selected := range []string{"on_node", "on_client"} {
				result := runWithoutCoreFiles(t, cluster, directory, "run\nframe function fail\nprint evidence\ncontinue\n", "debug", directory, selected)
				harness.RequireInOrder(t, result.Stdout, "Paused on failure", test.text, "fail at ", "report.c:8", "$1 = 4242", "[Build ")
				require.Equal(t, 1, strings.Count(result.Stdout, "Paused"), result.Stdout)
				require.Contains(t, result.Stderr, test.summary)
			}
		})
	}
}
