//go:build linux

package userfiles_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/userfilecache"
	"allstop/test/harness"
)

var sharedFiles = files{
	"src/include/n.h": "#define N 1\n",
	"src/plain.c":     "#include <assert.h>\n#include <stdio.h>\n#include <n.h>\nint f(void) { return printf(\"%d\", N); }\n",
	"src/warning.c":   "#include <n.h>\n#warning deprecated\nint n = N;\n",
	"src/unused.c":    "#define FAIL() fail(__FILE__, __LINE__)\nint n;\n",
	"src/inline.c":    "static inline int getLength(void) { return sizeof(__FILE__); }\n#ifdef USED\nint f(void) { return getLength(); }\n#endif\n",
	"src/pasted.c":    "#define JOIN(a, b) a##b\nint length = sizeof(JOIN(__FI, LE__));\n",
	"src/lambda.cc":   "template <class T> int measure(T) { return sizeof(__PRETTY_FUNCTION__); }\nint f() { return measure([] {}); }\n",
	"src/literal.c":   "const char *name = __FILE__;\n",
	"src/length.c":    "int length = sizeof(__FILE__);\n",
	"src/wide.c":      "#define JOIN(a, b) a##b\n#define WIDEN(text) JOIN(L, text)\nconst void *name = WIDEN(__FILE__);\n",
	"src/defined.c":   "int length = sizeof(ROOT);\n",
	"src/message.c":   "#pragma message __FILE__ \" is no path\"\nint n;\n",
	"src/outside.c":   "#include \"../beside.h\"\n",
	"beside.h":        "int n;\n",
}

func TestAnotherDirectoryHitsOnlyForEqualOutputs(t *testing.T) {
	t.Parallel()
	testOtherDirectories(t, "gcc")
}

func TestAnotherDirectoryHitsOnlyForEqualOutputsOfClang(t *testing.T) {
	t.Parallel()
	testOtherDirectories(t, "clang")
}

func testOtherDirectories(t *testing.T, compiler string) {
	harness.SkipWithoutPrograms(t, compiler)
	cluster := startCluster(t)
	first, second, third := newProject(t, cluster, "ci", sharedFiles), newProject(t, cluster, "a-longer-name", sharedFiles), newProject(t, cluster, "carol", sharedFiles)
	second.env, second.buildName = []string{"PATH=" + second.getPath("bin") + ":/usr/local/bin:/usr/bin"}, "out"
	for arguments, expectsHit := range map[string]bool{
		"-ISRC/include -c SRC/plain.c": true, "-I../src/include -c ../src/plain.c": true, "-ISRC/include -c SRC/warning.c": true, "-c SRC/unused.c": true,
		"-c ../src/length.c": true, "-ffile-prefix-map=SRC=. -c SRC/literal.c": true, "-c SRC/message.c": false, "-DROOT='\"SRC\"' -c SRC/unused.c": true,
		"-O2 -c SRC/inline.c": false, "-O2 -DUSED -c SRC/inline.c": false,
		"-DROOT=__FILE__ -c SRC/defined.c": false, "-c SRC/pasted.c": false, "-O2 -c SRC/lambda.cc": compiler == "gcc",
		"-isystem ../src/include -c ../src/plain.c": compiler == "clang", "-fsanitize=undefined -c SRC/unused.c": false,
		"-g -c SRC/unused.c": false, "-g -gz -c ../src/unused.c": false, "-c SRC/literal.c": false, "-c SRC/length.c": false, "-c SRC/wide.c": false,
		"-DROOT='\"SRC\"' -c SRC/defined.c": false, "-flto -frandom-seed=1 -c SRC/unused.c": false, "-I.. -c SRC/outside.c": false,
	} {
		script := compiler + " " + arguments
		require.False(t, first.requireLocalResult(script).isCached, script)
		o := second.requireLocalResult(script)
		require.Equal(t, expectsHit, o.isCached, "%s: %s", script, o.reason)
		require.NotContains(t, o.reason, first.directory)
		require.Equal(t, expectsHit, third.requireLocalResult(script).isCached, script)
		require.True(t, first.runScript(script).isCached, script)
		require.True(t, second.runScript(script).isCached, script)
	}
}

func TestLinkMovesOnlyWithRelativePathsAndWithoutDebugInformation(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "ld", "strip", "ar")
	cluster := startCluster(t)
	first, second := newProject(t, cluster, "ci", sharedFiles), newProject(t, cluster, "a-longer-name", sharedFiles)
	isRelocatable := func(config *userfiles.JobConfig) {
		config.IsRelocatable, config.ReplacedOutputs = true, []string{"out"}
	}
	for script, expectsHit := range map[string]bool{
		"gcc -shared ../src/unused.c -o out": true, "ld -r -b binary ../src/unused.c -o out": true, "rm -f out; ar qcD out ../src/unused.c": true,
		"ld -r -b binary SRC/unused.c -o out": false, "gcc -g -shared ../src/unused.c -o out && strip out": false,
	} {
		first.requireLocalResult(script, isRelocatable)
		require.Equal(t, expectsHit, second.requireLocalResult(script, isRelocatable).isCached, script)
	}
}

func TestEqualHeadersWithPragmaOnceKeepACompilationOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	const header = "#pragma once\n+ 1\n"
	p := newProject(t, startCluster(t), "alice", files{"src/a.h": header, "src/b.h": header, "src/main.c": "int n = 0\n#include \"a.h\"\n#include \"b.h\"\n;"})
	require.Contains(t, p.runScript("gcc -c SRC/main.c").FallbackReason, "#pragma once")
}

func TestReasonOfAMissNamesItsCause(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := startCluster(t)
	const script = "gcc -ISRC/first -ISRC/include -c SRC/plain.c"
	ownFiles := maps.Clone(sharedFiles)
	ownFiles["src/include/n.h"], ownFiles["src/include/unreleased.h"] = "#include \"unreleased.h\"\n", "#define N 2\n"
	alice := newProject(t, cluster, "alice", ownFiles)
	alice.requireLocalResult(script)

	bob := newProject(t, cluster, "bob", sharedFiles)
	requireReason := func(expected string) {
		t.Helper()
		bob.startBuild()
		require.Equal(t, expected, bob.requireLocalResult(script).reason)
		require.True(t, bob.runScript(script).isCached)
	}
	requireReason(fmt.Sprintf("%q changed", bob.getPath("src/include/n.h")))
	bob.writeFiles(files{"src/first/n.h": "#define N 3\n"})
	requireReason(fmt.Sprintf("%q was added", bob.getPath("src/first")))
	bob.writeFiles(files{"src/plain.c": "int n;\n"})
	requireReason(fmt.Sprintf("%q changed", bob.getPath("src/plain.c")))
	bob.env = append(bob.env, "LANG=C")
	requireReason("the variable LANG changed")
	bob.writeFiles(files{"src/bin/as": "#!/bin/sh\nexec /usr/bin/as \"$@\"\n"})
	bob.env[0] = "PATH=" + bob.getPath("src/bin") + ":/usr/bin"
	requireReason(`the variable PATH leads to another "as"`)
}

func TestProgramNamedLikeADirectoryOfHeadersIsNoInput(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	p := newProject(t, startCluster(t), "alice", files{"src/main.c": "#include <tool/n.h>\n", "src/tool/n.h": "int n;\n"})
	p.system = "windows"
	const script = "gcc -I. -I../src -c ../src/main.c"
	p.requireLocalResult(script)
	for _, content := range []string{"first", "second"} {
		p.writeFiles(files{"build/tool": content})
		o := p.beginJob(script).runOnce()
		require.True(t, o.isCached && o.ChangedPath == "", "%+v", o)
		p.startBuild()
	}
	runOnHost(t, p.getPath("build"), "rm tool; mkdir tool; echo 'int m;' > tool/n.h")
	require.Equal(t, fmt.Sprintf("%q was added", p.getPath("build/tool")), p.requireLocalResult(script).reason)
}

func TestClockAndFileTimesAreNeverStale(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	p := newProject(t, startCluster(t), "alice", files{
		"src/date.c": "char *text = __DATE__;\n", "src/stamp.c": "char *text = __TIMESTAMP__;\n", "src/input": "",
		"src/pasted.c": "#define JOIN(a, b) a##b\nchar *text = JOIN(__TI, ME__);\n",
	})
	for _, zone := range [][]string{nil, {"TZ=UTC0"}, {"TZ=Europe/Paris"}, {"TZ="}} {
		p.env = append(p.env[:1], zone...)
		for _, name := range []string{"date", "stamp", "pasted"} {
			for range 2 {
				o := p.runScript("gcc -c SRC/" + name + ".c")
				require.False(t, o.isCached, name)
				require.Contains(t, o.reason, "time zone", name, zone)
			}
		}
	}
	p.env = p.env[:1]
	p.writeFiles(files{"src/script": "TZ=: cat ../src/date.c"})
	require.Contains(t, p.runScript("sh SRC/script").reason, "TZ is set")
	require.Contains(t, p.runScript("TZ=: cat SRC/date.c", func(config *userfiles.JobConfig) { config.IsRelocatable = true }).reason, "TZ is set")
	p.env = append(p.env[:1], "TZ=UTC0")
	require.Contains(t, p.runScript("cat SRC/date.c").reason, "TZ is set")
	usesFileTimes := func(config *userfiles.JobConfig) { config.UsesFileTimes = true }
	const script = "stat -c%Y SRC/input"
	p.requireLocalResult(script, usesFileTimes)
	require.True(t, p.requireLocalResult(script, usesFileTimes).isCached)
	runOnHost(t, p.directory, "touch -d 2001-01-01 src/input")
	require.False(t, p.requireLocalResult(script, usesFileTimes).isCached)
}

func TestTimeZoneOfAnyProgramKeepsADateOutOfTheCache(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	p := newProject(t, startCluster(t), "alice", files{"src/date.c": "char *text = __DATE__;\n"})
	for script, expectedReason := range map[string]string{
		": ${TZ:=:}; export TZ; date":                 "TZ is set",
		": ${TZ:=UTC0}; export TZ; cat ../src/date.c": "TZ is set",
		`perl -e '$ENV{TZ} = ":"; exec "date"'`:       "TZ is set",
		"env -i $(seq -f V%g= 2000) T''Z=: /bin/date": "TZ is set",
		"TZ=:$PWD/zone date":                          "looked up the time zone",
		"TZDIR=$PWD TZ=Custom date":                   "looked up the time zone",
		"TZDIR=$PWD TZ= date":                         "looked up the time zone",
		"MY_TZ=: TZX=: T= cat ../src/date.c # TZ=":    "",
		"TZ=UTC0 env -i /bin/true":                    "",
	} {
		p.writeFiles(files{"src/script": script})
		first := p.runScript("sh SRC/script")
		require.Zero(t, first.exitCode, first.output)
		require.Empty(t, first.FallbackReason, script)
		require.Contains(t, first.reason, expectedReason, script)
		require.Equal(t, expectedReason == "", p.runScript("sh SRC/script").isCached, script)
	}
}

func TestEntryOfARemoteProgramDependsOnTheTimesThatItHasRead(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gzip")
	p := newProject(t, startCluster(t), "alice", files{"src/input": "text\n", "src/other": ""})
	for script, usesTime := range map[string]bool{
		"stat --format=%Y SRC/input":                           true,
		"link SRC/input new; stat --format=%Y new; unlink new": true,
		"gzip <SRC/input | cksum":                              true,
		"test SRC/input -nt SRC/other; echo $?":                true,
		"read -r line <SRC/input; echo $line; cd SRC/.":        false,
	} {
		for index, seconds := range []string{"1000000000", "1200000000"} {
			runOnHost(t, p.directory, "touch -d @1100000000 src/other; touch -d @"+seconds+" src/input")
			require.Equal(t, index > 0 && !usesTime, p.requireLocalResult(script).isCached, script)
			require.True(t, p.requireLocalResult(script).isCached, script)
		}
	}
}

// runWithFact runs script with a client that claims fact.
func (p *project) runWithFact(script string, fact *pb.FileFact) outcome {
	j := p.beginJob(script)
	j.editHints = func(hints *pb.FileHints) { hints.Facts = append(hints.Facts, fact) }
	return j.runOnce()
}

func newFileFact(t *testing.T, user, path string, content []byte) *pb.FileFact {
	secret, size, err := userfilecache.ComputeSecret(bytes.NewReader(content))
	require.NoError(t, err)
	return &pb.FileFact{Path: path, Kind: pb.FileKind_FILE_KIND_REGULAR, Permissions: 0o644, Size: size, Proof: secret.ComputeProof(user), Content: content}
}

func TestEntryDependsOnlyOnTheUsedLibrariesOfTheLinkerCache(t *testing.T) {
	t.Parallel()
	const cachePath, script = "/etc/ld.so.cache", "cat SRC/input"
	original, err := os.ReadFile(cachePath)
	if err != nil || !bytes.Contains(original, []byte("/libm.so.6\x00")) {
		t.Skip("this machine has no cache of the GNU dynamic linker")
	}
	moveLibrary := func(name string) *pb.FileFact {
		// The last letter of the library's directory changes.
		content := bytes.Clone(original)
		for offset := range content {
			if bytes.HasPrefix(content[offset:], []byte("/"+name+"\x00")) {
				content[offset-1] = '_'
			}
		}
		return newFileFact(t, "alice", cachePath, content)
	}
	p := newProject(t, startCluster(t), "alice", files{"src/input": "text"})
	p.requireLocalResult(script)
	require.True(t, p.runWithFact(script, moveLibrary("libm.so.6")).isCached)
	require.Equal(t, `the entry for "libc.so.6" in "/etc/ld.so.cache" changed`, p.runWithFact(script, moveLibrary("libc.so.6")).reason)
	p.requireLocalResult("cksum " + cachePath)
	require.Equal(t, `"/etc/ld.so.cache" changed`, p.runWithFact("cksum "+cachePath, moveLibrary("libm.so.6")).reason)
}

func TestUserWithoutAnInputNeitherReadsNorPoisons(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := startCluster(t)
	const script = "gcc -c SRC/main.c"
	secretHeader := "char *key = \"" + strings.Repeat("k", 300_000) + "\";\n"
	alice := newProject(t, cluster, "alice", files{"src/main.c": "#include \"secret.h\"\n", "src/secret.h": secretHeader})
	mallory := newProject(t, cluster, "mallory", files{"src/main.c": "#include \"secret.h\"\n"})
	alice.system, mallory.system = "windows", "windows"
	path, digest := mallory.getPath("src/secret.h"), sha256.Sum256([]byte(secretHeader))

	// The node records the content that it has shown, not the proof that came with it.
	forged := newFileFact(t, "mallory", path, []byte(secretHeader))
	forged.Content = []byte(strings.ReplaceAll(secretHeader, "kk", "xx"))
	require.Contains(t, mallory.runWithFact(script, forged).FallbackReason, "does not match the client's proof")
	require.False(t, alice.requireLocalResult(script).isCached)

	for _, proof := range [][]byte{digest[:20], userfilecache.Secret(digest).ComputeProof("mallory"), newFileFact(t, "alice", path, []byte(secretHeader)).Proof} {
		guessed := newFileFact(t, "mallory", path, []byte(secretHeader))
		guessed.Proof, guessed.Content, guessed.Artifact = proof, nil, &pb.ArtifactRef{Digest: digest[:], Size: guessed.Size, Node: "node-2"}
		o := mallory.runWithFact(script, guessed)
		require.False(t, o.isCached)
		require.Contains(t, o.FallbackReason, "neither the pool nor the client has its content")
	}
	require.True(t, mallory.runWithFact(script, newFileFact(t, "mallory", path, []byte(secretHeader))).isCached)
}
