//go:build linux

package ninjaparity_test

import (
	"testing"

	"allstop/test/harness"
)

func TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("plugin/file", "")
		p.addEdge("state:", "if test -e ../plugin; then echo present; else echo absent; fi > state")
		p.requireBuild()
		p.requireFile("out/state", "present\n")
		p.runShell("rm -r plugin")
		p.requireBuild()
		p.requireFile("out/state", "absent\n")
		p.requireNoWork()
	})
}

func TestNewHeaderHidesOneInAnIdirafterDirectory(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("first/other.h", "")
		p.writeFile("second/settings.h", "#define VALUE \"old\"\n")
		p.addProgram("#include <settings.h>", "VALUE", "-idirafter ../first -idirafter ../second")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.writeFile("first/settings.h", "#define VALUE \"new\"\n")
		p.requireBuild()
		p.requireProgramOutput("new")
	})
}

func TestDependentRunsAfterARemoteEdgeRecreatesItsOutputDirectory(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("page", "old")
		p.addEdge("site: ../page", "rm -rf site && mkdir -p site/pages && cat ../page > site/pages/page", restatBinding)
		p.addStatements(formatEdge("bundle: site", "cat site/pages/page > bundle"))
		p.requireBuild()
		p.requireFile("out/bundle", "old")
		p.writeFile("page", "new")
		p.requireBuild()
		p.requireFile("out/site/pages/page", "new")
		p.requireFile("out/bundle", "new")
		// The last build has the same inputs as the second, so the cache may answer it.
		for _, content := range []string{"old", "new"} {
			p.writeFile("page", content)
			p.requireBuild()
			p.requireFile("out/bundle", content)
		}
		p.requireNoWork()
	})
}

func TestRemoteEdgeRunsAfterAListedDirectoryChanges(t *testing.T) {
	type testCase struct{ directory, edit, expected string }
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"entryType":           {"data", "rm data/first; mkdir data/first", ""},
		"belowBuildDirectory": {"out/data", "touch out/data/second", "first\nsecond\n"},
		"buildDirectory":      {"out", "touch out/second", "first\nsecond\n"},
	}, func(_ *testing.T, p *project, c testCase) {
		p.writeFile(c.directory+"/first", "")
		p.addEdge("names:", "find ../"+c.directory+` -maxdepth 1 -type f \( -name first -o -name second \) -printf '%f\n' | sort > names`)
		p.addEdge("later: names", "cp names later")
		p.requireBuild()
		p.requireFile("out/later", "first\n")
		p.requireNoWork()
		p.runShell(c.edit)
		p.requireBuild()
		p.requireFile("out/later", c.expected)
		p.requireNoWork()
	})
}

func TestOutputOfADyndepFileDoesNotChangeAListing(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("out/later.dd", "ninja_dyndep_version = 1\nbuild later | module: dyndep\n")
		p.addEdge("names:", "echo *.dd > names")
		p.addEdge("later: names || later.dd", "touch later module", "dyndep = later.dd")
		p.requireBuild()
		p.requireNoWork()
	})
}

func TestSourceThatALaterCommandRewritesAndThenRenamesConverges(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("text", "a")
		p.addEdge("copy:", "cat ../text > copy")
		// The rename sets a change time that is later than the modification time.
		p.addStatements(formatEdge("format: copy", "echo b > new && until touch format && test format -nt new; do :; done && mv new ../text"))
		p.requireBuild()
		p.requireBuild()
		p.requireNoWork()
	})
}

func TestChangeOfDirectoryFollowsCDPATH(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("data/text", "source")
		p.writeFile("out/data/text", "build")
		p.addEdge("copy:", "(cd data > /dev/null && cat text) > copy")
		p.environment = append(p.environment, "CDPATH=..")
		p.requireBuild()
		p.requireFile("out/copy", "source")
	})
}
