//go:build linux

package ninjaparity_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// Few values make earlier states recur, so that the cache has hits and restat edges keep their outputs.
const (
	sourceCount = 4
	valueCount  = 3
)

const restatBinding = "restat = 1"

// failureMarker in a source fails each edge that has it as its own source.
const failureMarker = "#error FAIL\n"

// edge is a build statement of a random graph. Its paths are relative to the build directory.
type edge struct {
	name string
	// outputs[0] is a file that later edges may read, unless readScript says how to read the edge.
	outputs                 []string
	inputs, orderOnlyInputs []string
	// command has $value where a change of the manifest takes effect.
	command  string
	bindings []string
	value    int
	// isScript says that the command is not a compiler's. isRemote passes such a command to --remote.
	isScript, isRemote, isPhony bool
	// readScript prints what the edge has produced, and relatedFiles are the files that it writes or reads without declaring them.
	readScript   string
	relatedFiles []string
}

// graph is a random manifest with its sources. Every dependency is declared or discovered, so Ninja's result does not depend
// on scheduling. The barrier edge waits at the gate, after all earlier edges and before all later ones.
type graph struct {
	random     *rand.Rand
	edges      []*edge
	hasBarrier bool
	// hasDyndep allows dyndep edges. Half of the graphs have none.
	hasDyndep bool
	// files has the initial content of each file of the source directory.
	files map[string]string
	// headers and objects are the outputs that compilations and links can use.
	headers, objects []string
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func formatSource(index, value int) string { return fmt.Sprintf("#define VALUE_%d %d\n", index, value) }

func newGraph(random *rand.Rand, edgeCount int) *graph {
	g := &graph{random: random, hasDyndep: random.IntN(2) == 0, files: map[string]string{"trigger": ""}}
	for index := range sourceCount {
		g.files[fmt.Sprintf("src/%d.h", index)] = formatSource(index, 0)
	}
	kinds, barrierIndex := slices.Sorted(maps.Keys(edgeKinds)), 1+random.IntN(edgeCount-1)
	kinds = slices.DeleteFunc(kinds, func(kind string) bool { return kind == "dyndep" && !g.hasDyndep })
	for index := range edgeCount {
		kind := drawElement(random, kinds)
		if index == barrierIndex {
			g.addBarrier()
			continue
		}
		e := &edge{name: fmt.Sprint(kind, index), isScript: true, isRemote: random.IntN(2) == 0}
		e.outputs = []string{drawElement(random, []string{"", "nested/directory/"}) + e.name}
		edgeKinds[kind](g, e)
		g.addEdge(e)
	}
	return g
}

func (g *graph) addEdge(e *edge) {
	if e.readScript == "" {
		e.readScript = "cat " + e.outputs[0]
	}
	if len(g.edges) > 0 && g.random.IntN(3) == 0 {
		e.orderOnlyInputs = append(e.orderOnlyInputs, drawElement(g.random, g.edges).outputs[0])
	}
	if g.hasBarrier {
		e.orderOnlyInputs = append(e.orderOnlyInputs, "barrier")
	}
	// Ninja loads a dyndep file twice, and fails, if the edge lists it twice.
	e.orderOnlyInputs = slices.DeleteFunc(e.orderOnlyInputs, func(path string) bool { return slices.Contains(e.inputs, path) })
	g.edges = append(g.edges, e)
}

func (g *graph) addBarrier() {
	e := &edge{name: "barrier", outputs: []string{"barrier"}, inputs: []string{"../trigger"}, isScript: true, isRemote: g.random.IntN(2) == 0}
	// The trigger's content changes for each build that must reach the gate, so the cache cannot answer.
	e.command = "cat ../trigger > /dev/null && " + waitAtGate + " && echo barrier > barrier"
	for _, earlier := range g.edges {
		e.orderOnlyInputs = append(e.orderOnlyInputs, earlier.outputs[0])
	}
	g.addEdge(e)
	g.hasBarrier = true
}

func (g *graph) drawSource() string { return fmt.Sprintf("../src/%d.h", g.random.IntN(sourceCount)) }

// drawInputs gives e a source and up to two earlier edges as inputs, and returns a script that prints a checksum of them and $value.
func (g *graph) drawInputs(e *edge) (printChecksum string) {
	source := g.drawSource()
	e.inputs = append(e.inputs, source)
	scripts := []string{"echo $value", "cat " + source}
	for range min(len(g.edges), g.random.IntN(3)) {
		input := drawElement(g.random, g.edges)
		if input.isPhony && slices.Contains(e.bindings, restatBinding) {
			continue // Ninja 1.11 logs the time that the phony input had before the build, and then has work again.
		}
		e.inputs, scripts = append(e.inputs, input.outputs[0]), append(scripts, input.readScript)
	}
	return "{ " + strings.Join(scripts, "; ") + "; } | cksum"
}

// edgeKinds complete an edge that has a name and one output. A command that is killed and run again gives the same result.
var edgeKinds = map[string]func(*graph, *edge){
	"plain": func(g *graph, e *edge) {
		checksum := g.drawInputs(e)
		e.command = fmt.Sprintf("echo started | tee %[1]s.log > %[1]s && ! grep -q FAIL %[2]s && %[3]s > %[1]s", e.outputs[0], e.inputs[0], checksum)
	},
	"restat": func(g *graph, e *edge) {
		e.bindings = []string{restatBinding}
		e.command = fmt.Sprintf("text=$(%s | cut -c 2 | tr 0-9 0101010101); test \"$text\" = \"$(cat %[2]s 2> /dev/null)\" || echo $text > %[2]s", g.drawInputs(e), e.outputs[0])
	},
	"header": func(g *graph, e *edge) {
		e.outputs[0] += ".h"
		e.bindings, g.headers = []string{restatBinding}, append(g.headers, e.outputs[0])
		e.command = fmt.Sprintf(`%s | sed 's/\(.\).*/enum { %s = \1 };/' > %[3]s.new; cmp -s %[3]s.new %[3]s || cp %[3]s.new %[3]s; rm %[3]s.new`, g.drawInputs(e), e.name, e.outputs[0])
	},
	"depfile": func(g *graph, e *edge) {
		source := g.drawSource()
		e.command = fmt.Sprintf("{ %s; cat %s; } > %[3]s && echo '%[3]s: %[2]s' > %[3]s.d", g.drawInputs(e), source, e.outputs[0])
		e.bindings, e.relatedFiles = []string{"depfile = " + e.outputs[0] + ".d", drawElement(g.random, []string{"deps = gcc", "deps ="})}, []string{source}
	},
	"response": func(g *graph, e *edge) {
		e.command = fmt.Sprintf("{ %s; cat %[2]s.rsp; } > %[2]s", g.drawInputs(e), e.outputs[0])
		e.bindings = []string{"rspfile = " + e.outputs[0] + ".rsp", "rspfile_content = $value " + strings.Join(e.inputs, " ")}
	},
	"directory": func(g *graph, e *edge) {
		e.command = fmt.Sprintf("rm -rf %[1]s && mkdir -p %[1]s/empty %[1]s/nested && %[2]s > %[1]s/nested/file$value && ln -s nested %[1]s/link && "+
			"touch -d @%[3]d %[1]s/old && chmod 700 %[1]s/nested", e.outputs[0], g.drawInputs(e), fixedTime.Unix())
		e.readScript = "cat " + e.outputs[0] + "/link/*"
	},
	"symlink": func(g *graph, e *edge) {
		e.outputs = []string{e.name}
		e.command = fmt.Sprintf("%s > %[2]s.target$value && rm -f %[2]s && ln -s %[2]s.target$value %[2]s", g.drawInputs(e), e.name)
	},
	"side": func(g *graph, e *edge) {
		sideOutput := drawElement(g.random, []string{"", "../src/"}) + e.name + ".side"
		e.command = fmt.Sprintf("%s > %s && touch %s", g.drawInputs(e), sideOutput, e.outputs[0])
		e.readScript, e.relatedFiles = "cat "+sideOutput, []string{sideOutput}
	},
	"inplace": func(g *graph, e *edge) {
		e.outputs = []string{"../src/" + e.name}
		g.files["src/"+e.name] = "text of the user\nchecksum\n"
		e.command = fmt.Sprintf(`sed "s/^checksum.*/checksum $(%s)/" %[2]s > %[3]s.new && mv %[3]s.new %[2]s`, g.drawInputs(e), e.outputs[0], e.name)
	},
	"modes": func(g *graph, e *edge) {
		e.outputs = append(e.outputs, e.name+".second")
		e.command = fmt.Sprintf("%s | tee %s > %s && chmod $(echo 600 755 640 | cut -d ' ' -f $(($value + 1))) %[3]s", g.drawInputs(e), e.outputs[0], e.outputs[1])
	},
	"phony": func(g *graph, e *edge) {
		e.outputs = []string{e.name}
		e.readScript, e.isPhony = strings.Replace(g.drawInputs(e), "echo $value", "true", 1), true
	},
	"dyndep":  addDyndepEdge,
	"compile": addCompilation,
	"cc":      addCompilation,
	"link": func(g *graph, e *edge) {
		if len(g.objects) == 0 {
			addCompilation(g, e)
			return
		}
		e.isScript, e.inputs = false, slices.Compact([]string{drawElement(g.random, g.objects), drawElement(g.random, g.objects)})
		e.command = fmt.Sprintf(drawElement(g.random, []string{
			": && cc -shared -Wl,-soname,library$value %[2]s -o %[1]s && :",
			"rm -f %[1]s && ar qcD %[1]s %[2]s && ranlib -D %[1]s",
			"cc -shared @%[1]s.rsp -o %[1]s",
		}), e.outputs[0], strings.Join(e.inputs, " "))
		e.bindings = []string{"rspfile = " + e.outputs[0] + ".rsp", "rspfile_content = " + strings.Join(e.inputs, " ")}
	},
}

// addCompilation includes a source header and up to one generated header, which only the depfile makes real inputs.
func addCompilation(g *graph, e *edge) {
	sourceIndex := g.random.IntN(sourceCount)
	content := fmt.Sprintf("#include \"%d.h\"\nint %s = VALUE_%[1]d * 10 + FLAG;\n", sourceIndex, e.name)
	e.relatedFiles = []string{fmt.Sprintf("../src/%d.h", sourceIndex)}
	if len(g.headers) > 0 {
		header := drawElement(g.random, g.headers)
		constant := strings.TrimSuffix(header[strings.LastIndex(header, "/")+1:], ".h")
		content += fmt.Sprintf("#include <%s>\nint %s_generated = %s;\n", header, e.name, constant)
		e.orderOnlyInputs, e.relatedFiles = []string{header}, append(e.relatedFiles, header)
	}
	g.files["src/"+e.name+".c"] = content
	e.isScript, e.outputs, e.inputs = false, []string{e.outputs[0] + ".o"}, []string{"../src/" + e.name + ".c"}
	e.command = fmt.Sprintf("cc -fPIC -I. -DFLAG=$value -MD -MF %[1]s.d -c %[2]s -o %[1]s", e.outputs[0], e.inputs[0])
	e.bindings, g.objects = []string{"depfile = " + e.outputs[0] + ".d", "deps = gcc"}, append(g.objects, e.outputs[0])
}

// addDyndepEdge adds a scanner, and makes e read the source that the scanner has selected and write an output that only it names.
func addDyndepEdge(g *graph, e *edge) {
	dyndepFile := e.name + ".dd"
	scanner := &edge{name: dyndepFile, outputs: []string{dyndepFile}, isScript: true, isRemote: g.random.IntN(2) == 0}
	scanner.command = fmt.Sprintf(`printf 'ninja_dyndep_version = 1\nbuild %s | %s.module: dyndep | ../src/%%d.h\n' $(($(%s | cut -d ' ' -f 1) %% %d)) > %[5]s.new && mv %[5]s.new %[5]s`,
		e.outputs[0], e.name, g.drawInputs(scanner), sourceCount, dyndepFile)
	g.addEdge(scanner)
	e.inputs, e.bindings = []string{dyndepFile}, []string{"dyndep = " + dyndepFile}
	e.command = fmt.Sprintf(`cat $(grep -o '[.][.]/src/.*' %s) | tee %s.module > %s`, dyndepFile, e.name, e.outputs[0])
}

func (g *graph) formatManifest() string {
	manifest := commonRules
	for _, e := range g.edges {
		paths := strings.Join(e.outputs, " ") + ": " + strings.Join(e.inputs, " ")
		if len(e.orderOnlyInputs) > 0 {
			paths += " || " + strings.Join(e.orderOnlyInputs, " ")
		}
		if e.isPhony {
			manifest += "build " + strings.Replace(paths, ":", ": phony", 1) + "\n"
			continue
		}
		command := e.command
		if e.isScript && e.isRemote {
			command = wrapScript(command)
		}
		manifest += strings.NewReplacer("$$value", fmt.Sprint(e.value), "$value", fmt.Sprint(e.value)).Replace(formatEdge(paths, command, e.bindings...))
	}
	return manifest
}
