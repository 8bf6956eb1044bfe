//go:build linux

package ninjaparity_test

import "testing"

func TestOmittedEdgeStaysOutOfDateAfterItsCommandIsReverted(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]func(*project){
		"allstop": func(p *project) { p.requireBuild() }, "ninja": func(p *project) { p.runNinja() },
	}, func(_ *testing.T, p *project, build func(*project)) {
		p.addEdge("object:", "echo first > object")
		p.addEdge("app: object", "cat object > app")
		p.requireBuild()
		p.editManifest("first", "second")
		p.requireBuild("--targets-only", "app")
		p.requireFile("out/object", "first\n")
		p.requireFile("out/app", "second\n")
		p.editManifest("second", "first")
		build(p)
		p.requireFile("out/app", "first\n")
	})
}

func TestTargetBehindAnUnchangedDyndepFileUsesItsNewInput(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addEdge("library: ../source", "cat ../source > library")
		p.addEdge("object.dd: || library", `printf 'ninja_dyndep_version = 1\nbuild object: dyndep\n' > object.dd`)
		p.addEdge("object: || object.dd", "touch object", "dyndep = object.dd")
		p.addEdge("app: object library", "cat library > app")
		for _, content := range []string{"first", "second"} {
			p.writeFile("source", content)
			p.requireBuild("--targets-only", "app")
			p.requireFile("out/app", content)
		}
	})
}

// A further hard link makes the installation of an output fall back to the client.
func TestTargetUsesTheNewInputsAfterAFallback(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{"ofAnInput": "library", "ofTheTarget": "app"}, func(_ *testing.T, p *project, linkedOutput string) {
		p.addEdge("object: ../source", "cat ../source > object")
		p.addEdge("library: object", "rm -f library; cat object > library")
		p.addEdge("intermediate: library", "cat library > intermediate")
		p.addEdge("app: intermediate", "rm -f app; cat intermediate > app")
		p.writeFile("source", "first")
		p.requireBuild()
		p.runShell("ln out/" + linkedOutput + " link; printf second > source")
		p.requireBuild("--targets-only", "library", "app")
		p.requireFile("out/library", "second")
		p.requireFile("out/app", "second")
	})
}

func TestRecreatedDirectoryHasNoOldFiles(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("out/stage/nested/obsolete", "")
		p.addEdge("written:", "touch stage/pending written")
		p.addEdge("removed: written", "rm -rf stage; touch removed")
		p.addEdge("created: removed", "mkdir -p stage/nested; touch stage/current created")
		p.addEdge("names: created", "find stage -type f > names")
		p.requireBuild("--targets-only", "names")
		p.requireFile("out/names", "stage/current\n")
	})
}

func TestTargetThatRefersToOtherOutputsGetsThem(t *testing.T) {
	type testCase struct{ command, readCommand string }
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"link":        {"ln -s member target", "cat target"},
		"thinArchive": {"ar rcT target member", "ar p target"},
	}, func(_ *testing.T, p *project, c testCase) {
		p.addEdge("member:", "echo text > member")
		p.addEdge("target: member", c.command)
		p.requireBuild("--targets-only", "target")
		p.runShell("cd out && " + c.readCommand + " > ../content")
		p.requireFile("content", "text\n")
	})
}
