//go:build linux

package ninjaparity_test

import "testing"

func TestRecompactionThatDropsARemovedEdgeHidesNoEdit(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("undeclared", "old\n")
		p.addObservedEdge("copy:", "cp ../undeclared copy")
		p.addScript("removed:", "true")
		p.requireBuild()
		p.editManifest("removed", "added")
		p.writeFile("undeclared", "edited\n")
		p.runNinja("-t", "recompact")
		p.requireBuild()
		p.requireFile("out/copy", "edited\n")
	})
}
