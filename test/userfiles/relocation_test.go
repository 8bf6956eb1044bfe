//go:build linux

package userfiles_test

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

func setRelocatable(config *userfiles.JobConfig) { config.IsRelocatable = true }

func TestPathIntoAnotherCheckoutIsComparedThere(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "ar", "ld")
	cluster, sdk := startCluster(t), t.TempDir()
	sources := files{"src/include/version.h": "int version = 1;\n", "src/main.c": "#include <version.h>\n"}
	stable, feature := newProject(t, cluster, "stable", sources), newProject(t, cluster, "feature", sources)
	include := stable.getPath("src/include")
	relative, err := filepath.Rel(sdk, include)
	require.NoError(t, err)
	for _, p := range []*project{stable, feature} {
		runOnHost(t, p.getPath("src"), "gcc -Iinclude -c main.c")
	}
	runOnHost(t, sdk, "ln -s "+relative+" link; mkdir wrapper; echo '#include \""+include+"/version.h\"' > wrapper/version.h; ar qcDT thin.a "+stable.getPath("src/main.o"))
	scripts := []string{
		"gcc -I" + sdk + "/link -c ../src/main.c", "gcc -I" + sdk + "/" + relative + " -c ../src/main.c", "gcc -I" + sdk + "/wrapper -c ../src/main.c",
		"ld -r --whole-archive " + sdk + "/thin.a -L" + sdk + "/link/.. -o out",
	}
	nameCheckout := func(config *userfiles.JobConfig) { config.Arguments = append(config.Arguments, stable.getPath("src")) }
	for _, script := range scripts {
		stable.requireLocalResult(script, setRelocatable)
	}
	runOnHost(t, stable.getPath("src"), "echo 'int version = 2;' > include/version.h; gcc -Iinclude -c main.c")
	for _, script := range scripts {
		require.False(t, feature.requireLocalResult(script, setRelocatable, nameCheckout).isCached, script)
	}
}

func TestOnlyKnownCommandsMoveToAnotherDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "g++", "strip", "ar")
	cluster, sources := startCluster(t), maps.Clone(sharedFiles)
	maps.Copy(sources, files{
		"src/copy.c":        "void f(char *path) { __builtin_strcpy(path, ROOT); }\n",
		"src/stringified.c": "#define TEXT(a) #a\n#define EXPAND(a) TEXT(a)\nint length = sizeof(EXPAND(ROOT));\n",
		"src/separator.cc":  "long g(long, long);\nstatic inline long h(long n) { return g(n, 1'000) * 1'000; }\nconst void *name = L\"\" __FILE__;\n",
		"src/assertion.c":   "static inline void f(void) { _Static_assert(sizeof(__FILE__) > 1, \"\"); }\n",
		"src/lines.s":       ".file 1 \"a.c\"\n.text\n.loc 1 1\nnop\n.section .note.GNU-stack\n", "src/system/n.h": "int length = sizeof(__FILE__);\n", "src/system.c": "#include <n.h>\n",
		"src/gcc": "#!/bin/sh\nexec gcc -DROOT=\\\"$PWD\\\" \"$@\"\n",
	})
	first, second := newProject(t, cluster, "ci.linux", sources), newProject(t, cluster, "a-longer-name.linux", sources)
	longName := strings.Repeat("n", 200)
	for _, p := range []*project{first, second} {
		p.writeFiles(files{"build/" + longName: "-> " + p.getPath("src/system")})
	}
	for script, expectsHit := range map[string]bool{
		"gcc -O2 -fPIC -Wall -std=gnu11 -fno-strict-aliasing -pthread -c SRC/unused.c":                       true,
		": && gcc -shared -Wl,--as-needed,-soname,a.so '-Wl,-rpath,$ORIGIN/..' ../src/unused.c -o a.so && :": true,
		`gcc -O2 -DROOT=\"$PWD\" -c ../src/copy.c`:                                                           false,
		"gcc -DROOT=SRC -c SRC/stringified.c":                                                                false,
		"../src/gcc -O2 -c ../src/copy.c":                                                                    false,
		"g++ -c SRC/separator.cc":                                                                            false,
		"gcc -c SRC/assertion.c":                                                                             false,
		"gcc -dM -c SRC/length.c":                                                                            false,
		"gcc -fmessage-length=120 -ISRC/include -c SRC/warning.c":                                            false,
		"gcc -fopenmp -c SRC/unused.c":                                                                       true,
		"gcc -fopenacc -c SRC/unused.c":                                                                      false,
		"gcc --debug -shared ../src/unused.c -o debug && strip debug":                                        false,
		`gcc "-"g -shared ../src/unused.c -o quoted && strip quoted`:                                         false,
		"gcc -shared ../src/lines.s -o lines && strip lines":                                                 false,
		"gcc -isystem SRC/../build/" + longName + " -c ../src/system.c":                                      false,
		"gcc -r ../src/unused.c -o a.o && rm -f ../src/a.a && ar qcDT ../src/a.a a.o":                        false,
	} {
		first.requireLocalResult(script, setRelocatable)
		require.Equal(t, expectsHit, second.requireLocalResult(script, setRelocatable).isCached, script)
	}
}

func TestCompilationThatExpandsPathRunsOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "printenv")
	p := newProject(t, startCluster(t), "alice", files{"src/copy.c": "void f(char *path) { __builtin_strcpy(path, VALUE); }\n"})
	for _, script := range []string{`gcc -O2 -DVALUE=\"$PATH\" -c SRC/copy.c`, `gcc -O2 -DVALUE=\"${PATH}\" -c SRC/copy.c`, "printenv PATH > out"} {
		require.Contains(t, p.runScript(script, setRelocatable).FallbackReason, "value of PATH", script)
	}
}

func TestEqualHeadersKeepAChainedCompilationOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "strip")
	const header = "#pragma once\n+ 1\n"
	p := newProject(t, startCluster(t), "alice", files{
		"src/a.h": header, "src/b.h": header, "src/main.c": "int n = 0\n#include \"a.h\"\n#include \"b.h\"\n;", "src/a.py": "import os\n", "src/b.py": "import os\n",
	})
	require.Contains(t, p.runScript("gcc -shared SRC/main.c -o out && strip out", setRelocatable).FallbackReason, "#pragma once")
	p.requireLocalResult("cat SRC/a.py SRC/b.py")
}
