//go:build linux

package ninjaparity_test

import "testing"

func TestCompilerFindsItsPreviousOutput(t *testing.T) {
	runInModes(t, []mode{withPool}, func(_ *testing.T, p *project) {
		p.addProgram("#if __has_include(\"out/main.o\")\n#define RUN \"second\"\n#else\n#define RUN \"first\"\n#endif", "RUN", "")
		p.requireBuild("--label", "os=linux")
		p.requireProgramOutput("first")
		p.runShell("echo >> main.c")
		p.requireBuild("--label", "os=linux")
		p.requireProgramOutput("second")
	})
}
