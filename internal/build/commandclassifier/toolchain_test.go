package commandclassifier

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const toolContent, scriptContent = elf.ELFMAG + "Free Software Foundation", "#!/bin/sh\n"

func writeProgram(t *testing.T, programPath, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(programPath), 0o755))
	require.NoError(t, os.WriteFile(programPath, []byte(content), 0o755))
}

func getLocalReason(classifier *Classifier, command string) string {
	return classifier.ClassifyCommand(Request{Command: command}).LocalReason
}

func TestProgramsThatOnlyResembleToolsAreLocal(t *testing.T) {
	classifier, root := newTestClassifier(t, Config{})
	for _, name := range []string{"schema-to-cpp", "afl-gcc", "hfuzz-clang", "capnpc-c++", "convert-as", "afl-cc"} {
		writeProgram(t, root+"/project/"+name, toolContent)
		require.Contains(t, getLocalReason(classifier, "../project/"+name+" a"), name+" is not known")
	}
	writeProgram(t, root+"/project/cc", elf.ELFMAG)
	require.NoError(t, os.Symlink("afl-cc", root+"/project/clang"))
	require.Contains(t, getLocalReason(classifier, "../project/cc -c a.c"), "cc is not known")
	require.Contains(t, getLocalReason(classifier, "../project/clang -c a.c"), "clang is not known")
	for _, name := range []string{"avr-gcc", "arm-none-eabi-g++", "x86_64-conda-linux-gnu-cc", "aarch64-linux-gnu-gcc-nm-12", "llvm-strip-14"} {
		writeProgram(t, root+"/cross/"+name, toolContent)
		require.Empty(t, getLocalReason(classifier, "../cross/"+name+" a"), name)
	}
}

func TestUnknownSubprogramsAndFlagFilesNeedAPattern(t *testing.T) {
	for _, test := range []struct{ file, command, variable string }{
		{"tools/bin/ld", "gcc a.o", ""},
		{"tools/bin/as", "gcc -c a.c", ""},
		{"tools/bin/x86_64-linux-gnu-ld", "clang a.o", ""},
		{"tools/bin/ld.gold", "gcc -fuse-ld=gold a.o", ""},
		{"tools/x86_64-linux-gnu/bin/ld", "gcc a.o", ""},
		{"tools/libexec/gcc/x86_64-linux-gnu/12/cc1", "gcc -c a.c", ""},
		{"tools/lib/gcc/x86_64-linux-gnu/12/specs", "gcc -c a.c", ""},
		{"tools/bin/clang.cfg", "cc -c a.c", ""},
		{"wrappers/ld", "gcc -B ../wrappers a.o", ""},
		{"wrappers/my-as", "gcc -B../wrappers/my- -c a.c", ""},
		{"wrappers/as", "gcc -c a.c", "COMPILER_PATH=../wrappers"},
		{"wrappers/link", "clang --ld-path=../wrappers/link a.o", ""},
		{"wrappers/link", "clang -fuse-ld=../wrappers/link a.o", ""},
		{"native.cfg", "clang --config ../native.cfg -c a.c", ""},
		{"native.specs", "gcc -specs=../native.specs -c a.c", ""},
		{"check.so", "gcc -Wl,-plugin,../check.so a.o", ""},
	} {
		name := filepath.Base(test.file)
		for _, patterns := range [][]string{nil, {name}} {
			classifier, root := newTestClassifier(t, Config{Environment: []string{test.variable}, Patterns: patterns})
			writeProgram(t, filepath.Join(root, test.file), scriptContent)
			result := classifier.ClassifyCommand(Request{Command: test.command})
			if patterns == nil {
				require.Equal(t, []string{name}, result.MissingPatterns, test)
			} else {
				require.True(t, result.IsRemote() && result.HasAddedProgram, test)
			}
		}
	}
	classifier, root := newTestClassifier(t, Config{})
	writeProgram(t, root+"/tools/bin/ld", scriptContent)
	require.Empty(t, getLocalReason(classifier, "gcc -c a.c"), "a compilation starts no linker")
}

func TestVariablesOfToolsReachThePoolOrKeepCommandsLocal(t *testing.T) {
	for _, name := range []string{"CC_PRINT_OPTIONS", "XROS_DEPLOYMENT_TARGET", "LLD_REPRODUCE", "GCC_FUTURE_SETTING", "RC_DEBUG_OPTIONS"} {
		classifier, _ := newTestClassifier(t, Config{Environment: []string{name + "=1"}})
		require.Equal(t, name+" is set", getLocalReason(classifier, "clang -c a.c"))
		classifier, _ = newTestClassifier(t, Config{})
		require.Equal(t, "it sets "+name, getLocalReason(classifier, name+"=1 clang -c a.c"))
	}
	classifier, _ := newTestClassifier(t, Config{Environment: []string{"MACOSX_DEPLOYMENT_TARGET=12.0", "GCC_VERSION=12", "CC=clang"}})
	require.Empty(t, getLocalReason(classifier, "clang -c a.c"))
	require.Equal(t, "12.0", classifier.GetVariables()["MACOSX_DEPLOYMENT_TARGET"])
}

func TestCompilerCacheIsSkippedOnlyWithNeutralSettings(t *testing.T) {
	ccachePath, err := exec.LookPath("ccache")
	if err != nil {
		t.Skip("needs ccache")
	}
	configuration := filepath.Join(t.TempDir(), "ccache.conf")
	require.NoError(t, os.WriteFile(configuration, []byte("compiler = clang\n"), 0o644))
	for variable, expected := range map[string]string{
		"CCACHE_MAXSIZE=1G":                  "",
		"CCACHE_PATH=/opt/bin":               "the setting path of ccache may change the result",
		"CCACHE_BASEDIR=/project":            "the setting base_dir of ccache may change the result",
		"CCACHE_CONFIGPATH=" + configuration: "the setting compiler of ccache may change the result",
	} {
		classifier, root := newTestClassifier(t, Config{Environment: []string{"CCACHE_DIR=" + t.TempDir(), variable}})
		require.NoError(t, os.Remove(root+"/tools/bin/ccache"))
		require.NoError(t, os.Symlink(ccachePath, root+"/tools/bin/ccache"))
		require.Equal(t, expected, getLocalReason(classifier, "ccache gcc -c a.c"), variable)
		require.Equal(t, expected, getLocalReason(classifier, "../links/gcc -c a.c"), variable)
		require.Equal(t, "it sets CCACHE_COMPILER", getLocalReason(classifier, "CCACHE_COMPILER=clang ccache gcc -c a.c"))
	}
}

func TestInstalledToolsAreKnown(t *testing.T) {
	classifier, err := NewClassifier(Config{Directory: t.TempDir(), Environment: []string{"PATH=/usr/bin"}})
	require.NoError(t, err)
	for _, command := range []string{"gcc a.o", "g++ -c a.cc", "clang a.o", "gfortran -c a.f", "gcc-ar csrD a.a a.o", "gcc-ranlib -D a.a", "gcc-nm a.o", "strip a", "ld.gold a.o"} {
		if program, _, _ := strings.Cut(command, " "); examineExecutable("/usr/bin/"+program) != nil {
			require.Empty(t, getLocalReason(classifier, command), command)
		}
	}
}
