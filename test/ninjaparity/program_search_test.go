//go:build linux

package ninjaparity_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The kernel resolves ".." after the link or the missing directory before it, so tools/bin is never searched.
func TestCompilerIsFoundThroughParentDirectoriesInPath(t *testing.T) {
	harness.SkipWithoutPrograms(t, "gcc", "clang")
	type search struct{ directory, setup, expected string }
	runCases(t, defaultModes, map[string]search{
		"link":               {"link/../bin", `ln -s "$(command -v clang)" tools/bin/gcc`, "__clang__ FLAG"},
		"assemblerAfterLink": {"link/../bin", `printf '#!/bin/sh\nfor input; do :; done; sed -i s/FLAG/$FLAG/ $input; exec %s "$@"' "$(command -v as)" > release/bin/as; chmod +x release/bin/as`, "__clang__ value"},
		"missingDirectory":   {"missing/../bin", `ln -s "$(command -v clang)" tools/bin/gcc`, "__clang__ FLAG"},
		"wrapperAfterLink":   {"link/../bin", `printf '#!/bin/sh\nexec clang -DFLAG=$FLAG "$@"' > release/bin/gcc; chmod +x release/bin/gcc`, "1 value"},
	}, func(t *testing.T, p *project, search search) {
		p.runShell("mkdir -p tools/bin release/bin release/lib; ln -s ../release/lib tools/link; " + search.setup)
		p.writeFile("main.c", `#define QUOTE(x) #x
			#define EXPAND(x) QUOTE(x)
			const char text[] = "<<" EXPAND(__clang__ FLAG) ">>";`)
		p.addScript("main.o: ../main.c", "gcc -c ../main.c -o main.o")
		p.environment = []string{"FLAG=value", "PATH=" + p.getPath("tools") + "/" + search.directory + ":" + os.Getenv("PATH")}
		p.requireBuild()
		require.Equal(t, "<<"+search.expected+">>", strings.TrimSpace(p.runShell("grep -ao '<<.*>>' out/main.o")))
	})
}
