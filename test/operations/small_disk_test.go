package operations_test

import (
	"testing"

	"allstop/test/harness/e2e"
)

func TestThreadLeavesADiskThatIsTooSmallForItsWrite(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 4})
	p.nodes[2].moveToSmallDisk()
	e2e.RequireResult(t, `[12582912]`, p.waitForBuild(p.submitProgram(`
def write():
    return write_artifact("x" * (12 << 20)).size
def main():
    return list(set([join_thread(thread) for thread in [spawn_thread(write) for _ in range(8)]]))
`)))
}
