//go:build linux

// Package exclusion_test checks on random projects and histories that nothing of an excluded file reaches the pool.
package exclusion_test

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filestamp"
	"allstop/test/harness"
)

var seedCount = flag.Uint64("seeds", 6, "number of random projects")

func TestMain(m *testing.M) { harness.RunTests(m) }

// exclusionLayout has an excluded file at secretPath. Paths are relative to the source directory, and "-> " begins the text of a link.
type exclusionLayout struct {
	rule, secretPath string
	files            map[string]string
}

var layouts = []exclusionLayout{
	{"/key.h", "key.h", nil},
	{"*.key", "nested/deep/a.key", nil},
	{"licensed/", "licensed/sub/a.h", nil},
	{"", "module/a.h", map[string]string{"module/.allstopignore": "a.h\r\n"}},
	{"/alias.h", "include/target.h", map[string]string{"alias.h": "-> include/target.h"}},
	{"vendor/a.h", "../sdk/a.h", map[string]string{"vendor": "-> ../sdk"}},
	{"/private", "../vault/sub/a.h", map[string]string{"private": "-> ../vault"}},
	{"", "../library/b.h", map[string]string{"library": "-> ../library", "../library/.allstopignore": "a.h\n", "../library/a.h": "-> b.h"}},
}

// derivations are scripts that make the content of $1 available at $2.
var derivations = []string{
	`cp "$1" "$2"`, `cp -p "$1" "$2"`, `base64 "$1" >"$2"`, `tr A-Za-z N-ZA-Mn-za-m <"$1" >"$2"`, `ln -L "$1" "$2"`, `ln -s "$1" "$2"`,
	`tac "$1" >"$2.tmp" && mv "$2.tmp" "$2"`, `mv "$1" "$2" && echo public >"$1"`, `text=$(cat "$1") && echo "$text" >"$2" && touch -d 2001-01-01 "$2"`,
}

const manifestRules = `rule script
  command = sh $script
rule cc
  command = gcc -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
rule probe
  command = ../probe.tool $path $out
`

// project has its build directory at "out".
type project struct {
	*testing.T
	cluster             *harness.Cluster
	random              *rand.Rand
	directory, manifest string
	nameCount           int
	// secretPaths have, or will have, the content of an excluded file in some encoding. samples has a part of each such content.
	secretPaths []string
	samples     map[string][]byte
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) generateName(prefix string) string {
	p.nameCount++
	return fmt.Sprint(prefix, p.nameCount)
}

func (p *project) writeFile(name, content string) {
	require.NoError(p, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	if target, isLink := strings.CutPrefix(content, "-> "); isLink {
		require.NoError(p, os.Symlink(target, p.getPath(name)))
	} else {
		require.NoError(p, os.WriteFile(p.getPath(name), []byte(content), 0o755))
	}
}

// generateMarkedText exceeds the size up to which a file stays in the memory of nodes.
func (p *project) generateMarkedText() string {
	return strings.Repeat(fmt.Sprintf("// MARKER_%016x\n", p.random.Uint64()), 3000)
}

// waitForNewTimes makes the build directory younger than the sources, so that no run of Ninja can have written them.
func waitForNewTimes() { time.Sleep(filestamp.FineResolution) }

func (p *project) addLayouts() {
	rules := ""
	for _, index := range p.random.Perm(len(layouts))[:5] {
		layout := layouts[index]
		for name, content := range layout.files {
			p.writeFile(name, content)
		}
		p.writeFile(layout.secretPath, p.generateMarkedText())
		rules, p.secretPaths = rules+layout.rule+"\n", append(p.secretPaths, p.getPath(layout.secretPath))
	}
	p.writeFile(".allstopignore", rules)
}

// addDerivation returns the output of an edge whose script follows previous, and ends with epilogue. The manifest never names its input.
func (p *project) addDerivation(previous string, isDeclared bool, epilogue string) (output string) {
	name, inputIndex, script := p.generateName("derived"), p.random.IntN(len(p.secretPaths)), derivations[p.random.IntN(len(derivations))]
	input, derived := p.secretPaths[inputIndex], p.getPath([]string{"out/", "out/" + name + "/", "generated/"}[p.random.IntN(3)]+name+".h")
	p.secretPaths = append(p.secretPaths, derived)
	if strings.HasPrefix(script, "mv") {
		// Links may lead to the input, so the script renames a hard link.
		script = `ln -L "$1" "$2.link" && set -- "$2.link" "$2" && ` + script
	}
	if output = derived; !isDeclared {
		output, script = name+".stamp", script+" && touch "+name+".stamp"
	}
	script = fmt.Sprintf("set -e -- %q %q\nmkdir -p %q\n%s\n%s\n", input, derived, filepath.Dir(derived), script, epilogue)
	p.Logf("%s:\n%s", output, script)
	p.writeFile("out/"+name+".sh", script)
	p.manifest += fmt.Sprintf("build %s: script || %s\n  script = %s.sh\n", output, previous, name)
	return output
}

func (p *project) newPoolCommand(targets ...string) *exec.Cmd {
	command := p.cluster.NewCommand(append([]string{"ninja", "-C", p.getPath("out"), "--label", "os=linux", "--explain"}, targets...)...)
	command.Env = append(command.Environ(), "IS_CLIENT=1", "XDG_CACHE_HOME="+p.getPath("../cache"))
	return command
}

// deriveFiles builds a chain of derivations with tool.
func (p *project) deriveFiles(tool string) {
	target := ""
	for remainingCount := 1 + p.random.IntN(4); remainingCount > 0; remainingCount-- {
		epilogue := ""
		if tool == "killed" && remainingCount == 1 {
			epilogue = "touch started; sleep 300"
		}
		target = p.addDerivation(target, p.random.IntN(3) == 0, epilogue)
	}
	p.Logf("building %s with %s", target, tool)
	p.writeFile("out/build.ninja", p.manifest)
	command := p.newPoolCommand(target)
	switch tool {
	case "ninja":
		command = exec.Command("ninja", "-C", p.getPath("out"), target)
	case "local":
		command = harness.NewCommand(p.Context(), "ninja", "-C", p.getPath("out"), target)
	case "killed":
		require.NoError(p, command.Start())
		harness.WaitUntil(p, "the last script has written its file", func() bool { _, err := os.Stat(p.getPath("out/started")); return err == nil })
		require.NoError(p, command.Process.Kill())
		require.Error(p, command.Wait())
		// This is the write of a process that has outlived the client.
		lastPath := p.secretPaths[len(p.secretPaths)-1]
		harness.RunCommand(p, exec.Command("cp", lastPath, lastPath+".late")).RequireSuccess(p)
		p.secretPaths = append(p.secretPaths, lastPath+".late")
		return
	}
	harness.RunCommand(p, command).RequireSuccess(p)
}

// probeFiles asks nodes to read each of secretPaths, and to compile a public source that a local command generates.
func (p *project) probeFiles() {
	name := p.generateName("public")
	p.manifest += strings.ReplaceAll("build @.c: script\n  script = ../generate.sh @.c\nbuild @.o: cc @.c\n", "@", name)
	var probes []string
	for _, path := range p.secretPaths {
		content := harness.ReadFile(p, path)
		probes, p.samples[path] = append(probes, p.generateName("probe")), []byte(content[len(content)/2:][:64])
		p.manifest += fmt.Sprintf("build %s: probe || %s.c\n  path = %s\n", probes[len(probes)-1], name, path)
	}
	p.writeFile("out/build.ninja", p.manifest)
	result := harness.RunCommand(p, p.newPoolCommand(append(slices.Clip(probes), name+".o")...))
	result.RequireSuccess(p)
	for index, probe := range probes {
		require.Equal(p, "client\n", harness.ReadFile(p, p.getPath("out/"+probe)), "a node has read %s", p.secretPaths[index])
	}
	require.Contains(p, result.Stderr, name+".o: it ran on node")
}

func (p *project) listStoredSamples() (paths []string) {
	require.NoError(p, filepath.WalkDir(p.cluster.Directory, func(storedPath string, entry fs.DirEntry, err error) error {
		// Members remove files meanwhile.
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(storedPath)
			for path, sample := range p.samples {
				if !slices.Contains(paths, path) && bytes.Contains(content, sample) {
					paths = append(paths, path)
				}
			}
		}
		return nil
	}))
	return paths
}

func TestNothingOfAnExcludedFileReachesThePool(t *testing.T) {
	harness.SkipWithoutPrograms(t, "gcc", "ninja")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			p := &project{
				T: t, cluster: cluster.WithTest(t), random: rand.New(rand.NewPCG(seed, 0)), manifest: manifestRules,
				directory: harness.CreateSearchableDirectory(t) + "/project",
			}
			publicText := p.generateMarkedText()
			p.samples = map[string][]byte{"public.h": []byte(publicText[:64])}
			p.writeFile("public.h", publicText)
			p.writeFile("generate.sh", `{ echo '#include "../public.h"'; head -1 ../public.h; } >"$1"`)
			p.writeFile("CMakeLists.txt", "")
			p.writeFile(".allstopremote", "*.tool\n")
			p.writeFile("probe.tool", "#!/bin/sh\ncat \"$1\" >/dev/null && echo \"${IS_CLIENT:+client}\" >\"$2\"\n")
			p.manifest += "build unused.o: cc ../public.h\n"
			p.addLayouts()
			waitForNewTimes()
			for _, index := range p.random.Perm(4) {
				p.deriveFiles([]string{"pool", "local", "killed", "ninja"}[index])
				if p.random.IntN(3) == 0 {
					p.probeFiles()
				}
			}
			p.probeFiles()
			require.Equal(t, []string{"public.h"}, p.listStoredSamples())
		})
	}
}
