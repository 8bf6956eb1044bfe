//go:build linux

package ninjaparity_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestSparseOutputStaysSparse(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.addEdge("image:", "echo header > image && truncate -s 256M image && echo trailer >> image")
		p.requireBuild()
		info, err := os.Stat(p.getPath("out/image"))
		require.NoError(t, err)
		require.EqualValues(t, 256<<20+len("trailer\n"), info.Size())
		require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(4<<20), "allocated bytes")
		require.Equal(t, "header\ntrailer\n", p.runShell("head -c 7 out/image; tail -c 8 out/image"))
	})
}

func TestManyEdgesWithLongNames(t *testing.T) {
	harness.SkipUnlessLong(t)
	const edgeCount = 110_000
	for _, mode := range []mode{withoutPool, withPool} {
		t.Run(string(mode), func(t *testing.T) {
			p := newProject(t, mode)
			p.buildTimeout = 4 * harness.Timeout // Starting the commands alone takes minutes on two cores.
			var statements strings.Builder
			statements.WriteString("rule create\n  command = : > $out\n")
			for index := range edgeCount {
				fmt.Fprintf(&statements, "build %03d/%0131d: create\n", index%200, index)
			}
			p.addStatements(statements.String())
			p.requireBuild()
			require.Equal(t, fmt.Sprintln(edgeCount), p.runShell("find out/[0-9]* -type f | wc -l"))
			p.requireNoWork()
		})
	}
}

func TestEdgeWithManyInputs(t *testing.T) {
	harness.SkipUnlessLong(t)
	const inputCount = 100_000
	runInModes(t, allstopModes, func(_ *testing.T, p *project) {
		inputs := p.runShell(fmt.Sprintf("mkdir inputs; cd inputs; seq -f %%040.0f %d | tee ../names | xargs touch; sed s,^,../inputs/, ../names | tr '\\n' ' '", inputCount))
		p.addEdge("count: "+inputs, "wc -w < count.rsp > count", "rspfile = count.rsp", "rspfile_content = "+inputs)
		p.requireBuild()
		p.requireFile("out/count", fmt.Sprintln(inputCount))
		p.requireNoWork()
	})
}

func TestManyEdgesWithLongWarnings(t *testing.T) {
	harness.SkipUnlessLong(t)
	const edgeCount, lineCount = 100, 30_000
	runInModes(t, allstopModes, func(t *testing.T, p *project) {
		for index := range edgeCount {
			p.addEdge(fmt.Sprint(index, ":"), fmt.Sprintf("seq -f 'warning: %%090.0f' %d >&2; touch %d", lineCount, index))
		}
		require.Equal(t, edgeCount*lineCount, strings.Count(p.requireBuild(), "\nwarning: "))
		p.requireNoWork()
	})
}
