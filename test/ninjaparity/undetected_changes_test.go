//go:build linux

package ninjaparity_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.writeFile("plugin/file", "")
		p.addEdge("state:", "if test -e ../plugin; then echo present; else echo absent; fi > state")
		p.requireBuild()
		p.requireFile("out/state", "present\n")
		p.runShell("rm -r plugin")
		p.requireBuild()
		knownbug.ExpectFailure(t, "clients-8", "absent\n", p.readFile("out/state"))
	})
}

func TestNewHeaderHidesOneInAnIdirafterDirectory(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("first/other.h", "")
		p.writeFile("second/settings.h", "#define VALUE \"old\"\n")
		p.addProgram("#include <settings.h>", "VALUE", "-idirafter ../first -idirafter ../second")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.writeFile("first/settings.h", "#define VALUE \"new\"\n")
		p.requireBuild()
		knownbug.ExpectFailure(t, "clients-9", "new", p.runShell("out/app"))
	})
}

func TestDependentRunsAfterARemoteEdgeRecreatesItsOutputDirectory(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.writeFile("page", "old")
		p.addEdge("site: ../page", "rm -rf site && mkdir -p site/pages && cat ../page > site/pages/page", restatBinding)
		p.addStatements(formatEdge("bundle: site", "cat site/pages/page > bundle"))
		p.requireBuild()
		p.requireFile("out/bundle", "old")
		p.writeFile("page", "new")
		p.requireBuild()
		p.requireFile("out/site/pages/page", "new")
		knownbug.ExpectFailure(t, "clients-11", "new", p.readFile("out/bundle"))
	})
}
