//go:build linux

package ninjaparity_test

import "testing"

func TestRecreatedLinkWithTheSameTargetIsUnchanged(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("old/text", "old")
		p.writeFile("new/text", "new")
		p.addEdge("copy:", "cat link/text > copy")
		p.runShell("ln -s ../old out/link")
		p.requireBuild()
		p.runShell("rm out/link && ln -s ../old out/link")
		p.requireNoWork()
		p.runShell("rm out/link && ln -s ../new out/link")
		p.requireBuild()
		p.requireFile("out/copy", "new")
	})
}
