//go:build linux

package ninjaparity_test

import (
	"testing"
)

func TestChangesByTargetsOfSeparateBuildsSurviveARepeatedBuild(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("append.sh", "echo $1 >> app; touch $1\n")
		p.addObservedEdge("app:", "echo text > app")
		p.addEdge("sign: || app", "sh ../append.sh sign")
		p.addEdge("seal: || app", "sh ../append.sh seal")
		for _, target := range []string{"app", "sign", "sign", "seal", "seal"} {
			p.requireBuild(target)
		}
		p.requireFile("out/app", "text\nsign\nseal\n")
		p.requireNoWork()
	})
}

func TestChangeByATargetOfNinjaSurvivesARewriteOfTheLog(t *testing.T) {
	commands := map[string]string{
		"argument": "sh ../append.sh app", "sourceScript": "sh ../sign.sh", "generatedScript": "sh sign.sh", "glob": "sh ../append.sh a*",
	}
	runCases(t, []mode{withoutPool}, commands, func(_ *testing.T, p *project, command string) {
		p.writeFile("append.sh", "echo signature >> $1\n")
		p.writeFile("sign.sh", "echo signature >> app\n")
		p.writeFile("out/sign.sh", "#!/bin/sh\necho signature >> app\n")
		p.addObservedEdge("app:", "echo text > app")
		p.addEdge("sign: app", command)
		p.requireBuild("app")
		p.runShell("until touch clock && test clock -nt out/.allstop/state; do :; done")
		p.runNinja("sign")
		p.runNinja("-t", "restat")
		p.requireBuild("app")
		p.requireFile("out/app", "text\nsignature\n")
	})
}
