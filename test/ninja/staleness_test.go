//go:build linux

package ninja_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var (
	editSeed  = flag.Uint64("edit-seed", 1, "seed of TestRandomEditsLeaveNoStaleOutput")
	editCount = flag.Int("edit-count", 25, "number of builds in TestRandomEditsLeaveNoStaleOutput")
)

// After each edit, the outputs must equal those of running all commands in a copy of the sources. Every file
// keeps its size, and only the pool can notice a change of the compiler or of the undeclared data.
func TestRandomEditsLeaveNoStaleOutput(t *testing.T) {
	t.Parallel()
	const headerCount, unitCount = 4, 5
	random := rand.New(rand.NewPCG(*editSeed, 0))
	p := newProject(t, harness.StartCluster(t, 3), "", nil)
	compiler := filepath.Join(harness.CreateSearchableDirectory(t), "compiler")
	// Few values make earlier states recur, so that the cache has hits.
	drawText := func() string { return fmt.Sprintf("value%d\n", random.IntN(3)) }
	writeCompiler := func() {
		require.NoError(t, os.WriteFile(compiler, fmt.Appendf(nil, "#!/bin/sh\nexec cc -DVERSION=%d \"$@\"\n", random.IntN(3)), 0o755))
	}
	flags := map[int]int{}
	writeUnit := func(unit int) {
		flags[unit] += 0
		p.writeFile(fmt.Sprintf("src/%d.c", unit), fmt.Sprintf("#include <%d.h>\n#include \"%d.h\"\nVERSION FLAG\n", random.IntN(headerCount+1), random.IntN(headerCount+1)))
	}
	drawShadow := func() string {
		return fmt.Sprintf("%s/%d.h", []string{"src", "first"}[random.IntN(2)], random.IntN(headerCount+1))
	}
	edits := []func(){
		writeCompiler,
		func() { writeUnit(random.IntN(unitCount)) },
		func() { delete(flags, 1+random.IntN(unitCount)) },
		func() { flags[0] = random.IntN(3) },
		func() { p.writeFile(fmt.Sprintf("include/%d.h", random.IntN(headerCount)), drawText()) },
		func() { p.writeFile(drawShadow(), "shadow "+drawText()) },
		func() { require.NoError(t, os.RemoveAll(p.getPath(drawShadow()))) },
		func() { require.NoError(t, os.RemoveAll(p.getPath("first"))) },
		func() { p.writeFile(fmt.Sprint("data/", random.IntN(3)), drawText()) },
		func() { require.NoError(t, os.RemoveAll(p.getPath(fmt.Sprint("data/", 1+random.IntN(2))))) },
		func() { require.NoError(t, os.RemoveAll(p.getPath(fmt.Sprintf("out/%d.i", random.IntN(unitCount))))) },
		func() {
			// Only a file that its edge has created is repaired, so the first build must precede this edit.
			if _, err := os.Stat(p.getPath("out/.ninja_log")); err == nil {
				p.writeFile("out/0.i", "damaged")
			}
		},
	}
	writeCompiler()
	p.writeFile("data/0", drawText())
	p.writeFile("generate.sh", "cat ../data/* | cmp -s - $1 || cat ../data/* > $1")
	for index := range headerCount {
		p.writeFile(fmt.Sprintf("include/%d.h", index), drawText())
		writeUnit(index)
	}
	for step := range *editCount {
		for range 1 + random.IntN(2) {
			edits[random.IntN(len(edits))]()
		}
		manifest, script := runRule, ""
		var outputs []string
		addEdge := func(output, inputs, command string) {
			manifest += fmt.Sprintf("build %s: run %s\n  script = %s\n", output, inputs, command)
			script, outputs = script+command+"\n", append(outputs, output)
		}
		generated := fmt.Sprint(headerCount, ".h")
		addEdge(generated, "../generate.sh\n  restat = 1", "sh ../generate.sh "+generated)
		for unit := range unitCount {
			if value, isPresent := flags[unit]; isPresent {
				addEdge(fmt.Sprint(unit, ".i"), fmt.Sprintf("../src/%d.c || %s\n  depfile = %[1]d.d", unit, generated),
					fmt.Sprintf("%s -DFLAG=%d -I../first -I../include -I. -E -P ../src/%d.c -MD -MT %[3]d.i -MF %[3]d.d -o %[3]d.i", compiler, value, unit))
			}
		}
		units := strings.Join(outputs[1:], " ")
		addEdge("all", units, "cat "+units+" > all")
		p.writeFile("out/build.ninja", manifest)
		if random.IntN(4) == 0 {
			outputs = outputs[:2]
		}
		result := p.runNinja("--explain", outputs[len(outputs)-1])
		result.RequireSuccess(t)

		reference := exec.Command("sh", "-ec", `cp -r "$0"/* .; rm -r out; mkdir out; cd out`+"\n"+script, p.directory)
		reference.Dir = t.TempDir()
		harness.RunCommand(t, reference).RequireSuccess(t)
		t.Logf("step %d:\n%s", step, result.Stdout+result.Stderr)
		for _, output := range outputs {
			expected, err := os.ReadFile(filepath.Join(reference.Dir, "out", output))
			require.NoError(t, err)
			p.requireFile("out/"+output, string(expected))
		}
		p.requireEdges(nil, outputs...)
	}
}
