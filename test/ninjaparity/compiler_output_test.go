//go:build linux

package ninjaparity_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCacheKeepsTheWarningOfADependencyPragma(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		const warning = "current file is older"
		p.writeFile("grammar", "")
		p.addProgram(`#pragma GCC dependency "grammar"`, `"text"`, "")
		p.runShell("touch -d @1000000000 grammar; touch -d @1100000000 main.c")
		require.NotContains(t, p.requireBuild(), warning)
		p.runShell("touch -d @1200000000 grammar")
		p.removeOutputs()
		require.Contains(t, p.requireBuild(), warning)
	})
}

func TestReasonForAnExcludedTargetNamesItsLink(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.writeFile(".allstopignore", "shortcut\n")
		p.writeFile("include/settings.h", "")
		p.runShell("ln -s include shortcut")
		p.addProgram(`#include "include/settings.h"`, `"text"`, "")
		require.Regexp(t, `as the target of the link .*/shortcut`, p.runBuild("--explain").Stderr)
	})
}

func TestObjectOfAnAssemblerSourceLacksTheTemporaryDirectoryOfANode(t *testing.T) {
	harness.SkipWithoutPrograms(t, "clang")
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.writeFile("data.S", ".data\n")
		p.addStatements(formatEdge("data.o: ../data.S", "clang -g -c ../data.S -o data.o"))
		p.requireBuild()
		require.False(t, strings.Contains(p.readFile("out/data.o"), "/allstop/tmp"))
	})
}
