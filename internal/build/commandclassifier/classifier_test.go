package commandclassifier

import (
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newTestClassifier returns a classifier for ROOT/build, whose PATH is ROOT/tools/bin with files that look like programs.
func newTestClassifier(t testing.TB, config Config) (classifier *Classifier, root string) {
	root = t.TempDir()
	bin := filepath.Join(root, "tools", "bin")
	for _, directory := range []string{bin, root + "/build", root + "/links"} {
		require.NoError(t, os.MkdirAll(directory, 0o755))
	}
	for name := range strings.FieldsSeq(`gcc g++ clang clang++-17 gfortran aarch64-linux-gnu-gcc-12 x86_64-w64-mingw32-g++-posix ld.lld as ar llvm-ar llvm-ranlib
		gcc-ar readelf nm strip cmake ccache sccache rm mv cp cmp cut grep cat touch [ env sh python3 protoc clang-tidy moc date`) {
		require.NoError(t, os.WriteFile(filepath.Join(bin, name), []byte(elf.ELFMAG+"Free Software Foundation"), 0o755))
	}
	// This ccache lists no settings.
	emptyProgram, err := os.ReadFile("/bin/true")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(bin, "ccache"), emptyProgram, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(bin, "wrapped-gcc"), []byte("#!/bin/sh\n"), 0o755))
	require.NoError(t, os.Symlink("clang", filepath.Join(bin, "cc")))
	require.NoError(t, os.Symlink(bin+"/ccache", root+"/links/gcc"))
	require.NoError(t, os.WriteFile(root+"/build/native.rsp", []byte("-O2 '-march=native'"), 0o644))
	require.NoError(t, os.WriteFile(root+"/build/cycle.rsp", []byte("@cycle.rsp"), 0o644))
	config.Directory, config.Environment = root+"/build", append(config.Environment, "PATH="+bin, "HOME=/home/user", "TOKEN=secret")
	classifier, err = NewClassifier(config)
	require.NoError(t, err)
	return classifier, root
}

func TestUnderstoodCommandsAreRemote(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{AddedVariables: map[string]string{"FLAGS": "-O2 -g"}})
	for _, command := range []string{
		`gcc -DNAME=\"a\ b\" '-DTEXT="*"' -MD -MT a.o -MF a.o.d -o a.o -c ../a.c`,
		`aarch64-linux-gnu-gcc-12 -c a.c`,
		`../tools/bin/clang++-17 -fprofile-use=a.profdata -c a.cc`,
		`gfortran -cpp -E a.f90 -o a-pp.f90 && cmake -E cmake_ninja_depends --tdi=a.json`,
		`: && g++ -shared -Wl,-rpath,"\$ORIGIN/../lib" -o liba.so.1 a.o && :`,
		`cmake -E cmake_symlink_library liba.so.1 liba.so.1 liba.so && ld.lld a.o`,
		`: && cmake -E rm -f liba.a && llvm-ar qc liba.a a.o && llvm-ranlib liba.a && :`,
		`rm -f liba.a && gcc-ar csrDT liba.a a.o`,
		`cd sub && LC_ALL=C env A=1 as a.s -o a.o 2>&1 >/dev/null`,
		`g++ -shared -o a.so a.o && { readelf -d a.so | grep SONAME; nm -gD -f p a.so | cut -f1-2 -d' '; } >a.tmp && if ! cmp -s a.tmp a.TOC; then mv a.tmp a.TOC; fi`,
		`python3 ../build/gcc_link_wrapper.py --output=a -- g++ -o a a.o`,
		`sh -c 'gcc -c a.c'`,
		`gcc $FLAGS -I"$PWD" -L${LIBRARY_PATH} -c a.c`,
		`gcc -D__DATE__= -fmodules -fno-implicit-modules -c a.c`,
	} {
		result := classifier.ClassifyCommand(Request{Command: command})
		require.Empty(t, result.LocalReason, command)
		require.Equal(t, command, result.Text)
		require.Empty(t, result.UncachedReason, command)
		require.False(t, result.UsesFileTimes, command)
	}
}

func TestOtherCommandsAreLocal(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{})
	for command, expectedReason := range map[string]string{
		`touch a && cp a b`:                    "no compiler",
		`echo "run gcc first"`:                 "no compiler",
		`gcc -c a.c && date >stamp`:            "date is not known",
		`clang-tidy a.c`:                       "clang-tidy is not known",
		`wrapped-gcc -c a.c`:                   "wrapped-gcc is not known",
		`./absent/gcc -c a.c`:                  "gcc is not known",
		`gcc -DV=$VERSION -c a.c`:              "expands the variable VERSION",
		`gcc "-DV=${TOKEN}" -c a.c`:            "expands the variable TOKEN",
		`gcc -DV=${PATH:-$TOKEN} -c a.c`:       "expands the variable",
		`gcc -o a.$$ -c a.c`:                   "expands the variable $",
		`V=$TOKEN gcc -c a.c`:                  "expands the variable TOKEN",
		"gcc `date` -c a.c":                    "command substitution",
		`gcc -I ~/include -c a.c`:              "shell expands ~",
		`gcc *.c`:                              "shell expands *",
		`gcc -c a.c &`:                         "background",
		`gcc -c a.c 2>>log`:                    "redirection >>",
		`gcc -c a.c >/dev/tty`:                 "uses /dev/tty",
		`cat /proc/cpuinfo >a && gcc -c a.c`:   "uses /proc/cpuinfo",
		`for a in b; do gcc -c a.c; done`:      "loop",
		`gcc -c a.c > >(sort)`:                 "not a POSIX shell command",
		`PATH=. gcc -c a.c`:                    "sets PATH",
		`env LD_PRELOAD=a.so gcc -c a.c`:       "sets LD_PRELOAD",
		`env -i gcc -c a.c`:                    "option",
		`A=1; gcc -c a.c`:                      "sets the shell variable A",
		`cd && gcc -c a.c`:                     "one directory",
		`rm -rf a && gcc -c a.c`:               "rm is not known",
		`cmake -E rm -rf a && gcc -c a.c`:      "cmake is not known",
		`gcc -c a.c && touch -r b a.o`:         "touch is not known",
		`[ a -nt b ] || gcc -c a.c`:            "is not known",
		`sh -c 'ccache gcc -c a.c'`:            "ccache is not known",
		`gcc -march=native -c a.c`:             "depends on the processor",
		`gcc @native.rsp -c a.c`:               "depends on the processor",
		`gcc @cycle.rsp`:                       "cannot be read",
		`gcc @absent.rsp`:                      "cannot be read",
		`clang -fmodules -c a.c`:               "shares state",
		`clang -Wl,--thinlto-cache-dir=c a.o`:  "shares state",
		`gcc -fplugin=./check.so -c a.c`:       "check.so is not known",
		`clang -Xclang -load -Xclang p.so a.c`: "p.so is not known",
		`llvm-ar rcU liba.a a.o`:               "modification times",
		`llvm-ar -r -u liba.a a.o`:             "modification times",
		`ar rcs liba.a D.o`:                    "modification times",
		`strip -p a`:                           "modification times",
	} {
		require.Contains(t, classifier.ClassifyCommand(Request{Command: command}).LocalReason, expectedReason, command)
	}
	request := Request{Command: "gcc @a.rsp", ResponseFile: "a.rsp", ResponseContent: `a.c -mcpu=nat\ive`}
	require.Contains(t, classifier.ClassifyCommand(request).LocalReason, "depends on the processor")
}

func TestCompilerCachesAreRemoved(t *testing.T) {
	classifier, root := newTestClassifier(t, Config{})
	for command, expected := range map[string]string{
		`ccache gcc -c a.c && sccache g++ -c b.cc`: ` gcc -c a.c &&  g++ -c b.cc`,
		`../links/gcc -c a.c`:                      root + `/tools/bin/gcc -c a.c`,
	} {
		require.Equal(t, expected, classifier.ClassifyCommand(Request{Command: command}).Text)
	}
}

func TestUsesOfTimeAreReported(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{})
	for _, command := range []string{
		`gcc -DBUILT=__TIME__ -c a.c`, `clang -ftime-trace -c a.c`, `gcc --coverage -c a.c`, `gcc -Wl,--build-id=uuid a.o`,
		`x86_64-w64-mingw32-g++-posix a.o`, `clang -target x86_64-pc-windows-msvc -c a.c`,
	} {
		require.NotEmpty(t, classifier.ClassifyCommand(Request{Command: command}).UncachedReason, command)
	}
	for command, expected := range map[string]bool{
		`cc -Xclang -include-pch -Xclang a.pch -c a.c`: true, `clang -x c-header a.h -o a`: true, `clang -fmodule-file=a=a.bmi -c b.cc`: true,
		`gcc -x c-header a.h -o a.h.gch`: false, `clang -include a.h -c a.c`: false,
		`clang -c a.h -o a.tmp`: true, `clang -xc-header a.inc -o a.bin`: true, `clang -c a.hpp -o a.hpp.gch/c`: true,
	} {
		require.Equal(t, expected, classifier.ClassifyCommand(Request{Command: command}).UsesFileTimes, command)
	}
	require.True(t, classifier.ClassifyCommand(Request{Command: `clang -include a.h -c a.c`, HasPrecompiledInput: true}).UsesFileTimes)
}

func TestNamedPathsAreListed(t *testing.T) {
	classifier, root := newTestClassifier(t, Config{})
	result := classifier.ClassifyCommand(Request{Command: `(cd sub && gcc -c ../a.c) && ld.lld -L "d e" @a.rsp`, ResponseFile: "a.rsp", ResponseContent: "a.o"})
	require.Equal(t, []string{root + "/tools/bin/gcc", root + "/tools/bin/ld.lld"}, result.Programs)
	require.Subset(t, result.Arguments, []string{"sub", root + "/build/a.c", "d e", "a.o"})

	for command, expected := range map[string][]string{
		`gcc -MT a.o -MF a.d -o a.o -c a.c`:        {root + "/build/a.d", root + "/build/a.o"},
		`cmake -E rm -f a.a && llvm-ar qc a.a a.o`: {root + "/build/a.a"},
		`g++ -Wl,-soname,a.so -o lib/a.so a.o`:     {root + "/build/lib/a.so"},
		`ld.lld -r -o a.o b.o ./a.o`:               nil,
		`cp a.o old.o && gcc -o a.o -c a.c`:        nil,
	} {
		require.Equal(t, expected, classifier.ClassifyCommand(Request{Command: command}).ReplacedPaths, command)
	}
	for command, expected := range map[string]bool{
		`cd a && ccache gcc -c a.c `: true, `gcc a.o`: false, `gcc -c a.c && :`: false, `gcc -c a.c && gcc -c b.c`: false, `gcc -c a.c >log`: false,
	} {
		require.Equal(t, expected, classifier.ClassifyCommand(Request{Command: command}).IsCompilation, command)
	}
}

func TestMissingPatternsMakeACommandRemote(t *testing.T) {
	request := Request{Command: `cd sub && ../bin/tblgen a.td | protoc && python3 ../../gen.py && gcc -fplugin=check.so a.c`}
	classifier, _ := newTestClassifier(t, Config{})
	patterns := classifier.ClassifyCommand(request).MissingPatterns
	require.Equal(t, []string{"tblgen", "protoc", "gen.py", "check.so"}, patterns)
	for _, patterns := range [][]string{patterns, {"*"}, {"bin/*", "python?", "*.so"}, {"./bin/tblgen", "/**/protoc", "../gen.py", "check.so"}} {
		classifier, _ = newTestClassifier(t, Config{Patterns: patterns})
		require.Empty(t, classifier.ClassifyCommand(request).LocalReason, patterns)
	}
	_, err := NewClassifier(Config{Patterns: []string{"a["}})
	require.ErrorContains(t, err, `"a["`)
}

func TestPatternFilesAreRead(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, PatternFileName)
	require.NoError(t, os.WriteFile(file, []byte("\uFEFFprotoc\r\n# comment\r\n\r\n  my tool \r\n"), 0o644))
	patterns, err := ReadPatterns(t.TempDir(), directory)
	require.NoError(t, err)
	require.Equal(t, []string{"protoc", "my tool"}, patterns)
	require.NoError(t, os.WriteFile(file, []byte("\xff\xfea\x00\r\x00.\x00/\x00b\x00"), 0o644))
	patterns, err = ReadPatterns(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"a", directory + "/b"}, patterns)
	require.NoError(t, os.WriteFile(file, []byte("a\nb[\n"), 0o644))
	_, err = ReadPatterns(directory)
	require.ErrorContains(t, err, PatternFileName+":2")
}

func TestOnlyDocumentedVariablesReachThePool(t *testing.T) {
	classifier, root := newTestClassifier(t, Config{Environment: []string{"CPATH=/a", "PWD=/"}, AddedVariables: map[string]string{"V": "1"}})
	require.Equal(t, map[string]string{"CPATH": "/a", "PATH": root + "/tools/bin", "V": "1", "PYTHONDONTWRITEBYTECODE": "1"}, classifier.GetVariables())

	require.NoError(t, os.Symlink("build", root+"/alias"))
	classifier, err := NewClassifier(Config{Directory: root + "/build", Environment: []string{"PWD=" + root + "/alias"}})
	require.NoError(t, err)
	require.Equal(t, root+"/alias", classifier.GetVariables()["PWD"])

	classifier, _ = newTestClassifier(t, Config{Environment: []string{"LD_PRELOAD=libfaketime.so"}})
	require.Equal(t, "LD_PRELOAD is set", classifier.ClassifyCommand(Request{Command: "gcc -c a.c"}).LocalReason)
}

func BenchmarkClassifyCommand(b *testing.B) {
	classifier, _ := newTestClassifier(b, Config{})
	command := `g++ -DVERSION=\"1.0\"`
	for index := range 12 {
		command += fmt.Sprintf(" -DFEATURE_%d=1 -I/home/user/project/lib/component%d/include -Wno-warning-%d -fno-option-%d", index, index, index, index)
	}
	request := Request{Command: command + " -MD -MT a.o -MF a.o.d -o a.o -c /home/user/project/a.cc"}
	b.SetBytes(int64(len(request.Command)))
	for b.Loop() {
		require.Empty(b, classifier.ClassifyCommand(request).LocalReason)
	}
}

func TestManualListsTheVariables(t *testing.T) {
	page, err := os.ReadFile("../../../docs/ninja.md")
	require.NoError(t, err)
	for _, name := range slices.Concat(ForwardedVariables, UnsupportedVariables) {
		require.Contains(t, string(page), "`"+name+"`")
	}
}

func TestOnlyArchiversAndIndexersCountAsArchiving(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{})
	for command, expected := range map[string]bool{
		`: && cmake -E rm -f liba.a && llvm-ar qc liba.a a.o && llvm-ranlib liba.a && :`: true,
		`gcc -c a.c && llvm-ar qc liba.a a.o`:                                            false,
		`llvm-ar qc liba.a a.o && gcc liba.a`:                                            false,
	} {
		require.Equal(t, expected, classifier.ClassifyCommand(Request{Command: command}).IsArchiving, command)
	}
}
