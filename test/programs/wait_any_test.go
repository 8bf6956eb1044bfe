package programs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestWaitAnyReturnsTheFirstEndedThreadOnEveryNode(t *testing.T) {
	t.Parallel()
	build := harness.BorrowCluster(t).RunProgram(`
def follow(previous):
    if previous:
        join_thread(previous)
    sleep_ms(300)

def find_first(threads):
    return threads.index(wait_any_thread(threads))

def main():
    threads = [spawn_thread(follow, None)]
    for _ in range(3):
        threads.insert(0, spawn_thread(follow, threads[0]))
    join_thread(threads[0])
    observers = [spawn_thread(find_first, threads) for _ in range(8)]
    return [join_thread(observer) for observer in observers]
`)
	require.JSONEq(t, "[3, 3, 3, 3, 3, 3, 3, 3]", string(build.Result), build.Error)
}
