package breakpoints_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness/knownbug"
)

// listLoggedMessages returns the messages of a logpoint at marker in a run of program.
func listLoggedMessages(t *testing.T, program, file, marker, template string) []string {
	logpoint := findMarker(t, file, marker)
	logpoint.LogMessage = template
	return listMessages(newFixture(t, command.FreezerSignal).collectHits([]string{program}, logpoint)[0], 0)
}

func TestLogpointHasTheValueOfTheProgram(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ compiler, file, marker, template, expected string }{
		"unsigned remainder":   {"gcc -g -O2", "values.c", "remainder", "{bucket}", "485"},
		"enumerator in C":      {"gcc -g", "values.c", "enumerator", "{count < LIMIT} {count < mode}", "1 0"},
		"enumeration in C++":   {"g++ -g -x c++", "values.c", "enumerator", "{count < LIMIT} {count < mode}", "1 1"},
		"long chain":           {"gcc -g", "values.c", "enumerator", "{chain" + strings.Repeat(".next", 100) + ".depth}", "7"},
		"type unit":            {"g++ -g -fdebug-types-section -x c++", "values.c", "enumerator", "{chain.next->depth}", "7"},
		"DWARF 2":              {"gcc -gdwarf-2", "values.c", "enumerator", "{count} {argument_count} {chain.next->depth}", "-1 1 7"},
		"optimized DWARF 2":    {"gcc -gdwarf-2 -O2", "values.c", "enumerator", "{count} {chain.next->depth}", "-1 7"},
		"discarded constant":   {"gcc -g -O1 -fPIE -pie -fdata-sections -Wl,--gc-sections", "values.c", "enumerator", "{max_depth}", "<error: max_depth is optimized out here>"},
		"local of a coroutine": {"g++ -g -std=c++20", "coroutine.cc", "loop", "{value}", "10,11"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program := compileProgram(t, test.compiler+" "+test.file)
			assert.Equal(t, test.expected, strings.Join(listLoggedMessages(t, program, test.file, test.marker, test.template), ","))
		})
	}
}

func TestComparisonConvertsAPointerToItsBaseClass(t *testing.T) {
	t.Parallel()
	const template = "{listener == window} {dialog_pointer == listener} {window != &dialog} {listener > window} {null_dialog == null_listener} {null_dialog == listener} " +
		"{inner_layer == &layer} {address == dialog_pointer} {address == window} {opaque == opaque} {&unnamed == &unnamed} {runtime_error == &failure} {window->count}"
	for _, compiler := range []string{"g++ -g", "g++ -gdwarf-2", "g++ -g -flto", "g++ -g -fdebug-types-section", "g++ -g -O2 -gsplit-dwarf", "clang++ -g", "clang++ -g -gsimple-template-names"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			program := compileProgram(t, compiler+" bases.cc")
			output, err := exec.Command(program).Output()
			require.NoError(t, err)
			messages := listLoggedMessages(t, program, "bases.cc", "comparison", template+"|{shared_listener == &shared}|{exception == &failure}")
			require.NotEmpty(t, messages)
			parts := strings.Split(messages[0], "|")
			assert.Equal(t, strings.TrimSpace(string(output)), parts[0])
			assert.Contains(t, parts[1], "virtual or repeated base class events::Listener")
			assert.Regexp(t, "^1$|lacks the definition of std::", parts[2])
		})
	}
}

func TestNameThatAnotherModuleMayDefineIsAnError(t *testing.T) {
	t.Parallel()
	const compiler = "g++ -g -fPIC -fvisibility-inlines-hidden unique.cc "
	program := compileProgram(t, compiler+compileProgram(t, compiler+"-shared -DLIBRARY"))
	assert.Equal(t, []string{"0", "<error: a condition cannot read last_id, which a shared library exports, so that the dynamic linker chooses its address>"},
		listLoggedMessages(t, program, "unique.cc", "static", "{last_id}"))
	assert.Equal(t, []string{"<error: count may mean ::count, or belong to std::runtime_error, whose names the debug information lacks> 5"},
		listLoggedMessages(t, program, "unique.cc", "incomplete", "{count} {::count}"))
}

func TestNameWithAMisleadingScopeIsAnError(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "g++ -g -std=c++17 omitted.cc")
	assert.Contains(t, listLoggedMessages(t, program, "omitted.cc", "specialization", "{Columns}")[0], "parameter of a class template")
	assert.Equal(t, []string{"<error: height needs a qualifier, since it means ::Widget::height if this function is defined in that class> 200"},
		listLoggedMessages(t, program, "omitted.cc", "friend", "{height} {Widget::height}"))
	assert.Equal(t, []string{"2"}, listLoggedMessages(t, program, "omitted.cc", "no friend", "{height}"))
}

func TestOmittedDeclarationDoesNotExposeAnOuterName(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"g++ -g", "g++ -gdwarf-4", "g++ -g -flto", "g++ -g -fdebug-types-section", "clang++ -g"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			// The first name has its value or is an error. The others have their values.
			tests := []struct{ marker, template, first, others string }{
				{"constant", "{width} {::width}", "100", "1"}, {"own parameter", "{Extent} {::Extent}", "500", "3"},
				{"hidden constant", "{rank} {Unsized::rank}", "300", "0"}, {"hidden constant", "{this->rank} {::sink > 0}", "300", "1"},
				{"using declaration", "{depth} {config::depth} {height}", "400", "400 2"}, {"unused member", "{total} {height}", "600", "2"},
			}
			var logpoints []*pb.Breakpoint
			for index, test := range tests {
				logpoints = append(logpoints, findMarker(t, "omitted.cc", test.marker))
				logpoints[index].LogMessage = test.template
			}
			program := compileProgram(t, compiler+" -std=c++17 omitted.cc omitted_member.cc")
			for index, hits := range newFixture(t, command.FreezerSignal).collectHits([]string{program}, logpoints...) {
				assert.Regexp(t, "^("+tests[index].first+"|<error: .*>) "+tests[index].others+"$", strings.Join(listMessages(hits, index), ","), tests[index].template)
			}
		})
	}
}

func TestUsingDeclarationInATemplateHidesALocalVariable(t *testing.T) {
	t.Parallel()
	messages := listLoggedMessages(t, compileProgram(t, "g++ -g -std=c++17 omitted.cc"), "omitted.cc", "hidden local", "{depth}")
	require.Len(t, messages, 1)
	knownbug.AllowFailure(t, "omitted-declarations", true, messages[0] == "400" || strings.HasPrefix(messages[0], "<error"))
}

func TestNamesInRustStayWithinTheirModule(t *testing.T) {
	t.Parallel()
	compiler := "rustc -g"
	// An old rustc gives each module its own unit, and the statics of one without functions cannot be read.
	if version, _ := exec.Command("rustc", "--version").Output(); regexp.MustCompile(`^rustc 1\.([0-5]\d|6[0-5])\.`).Match(version) {
		compiler += " -C codegen-units=1"
	}
	program := compileProgram(t, compiler+" names.rs")
	assert.Regexp(t, `^80 200 <error: no variable LIMIT is visible here.*> <error: no variable SIZE is visible here; the program has ::names::disk::SIZE>$`,
		listLoggedMessages(t, program, "names.rs", "module", "{PORT} {disk::LIMIT} {LIMIT} {SIZE}")[0])
	assert.Regexp(t, `^70 (9|<error: level may mean .*)$`, listLoggedMessages(t, program, "names.rs", "guard", "{DEPTH} {level}")[0])
}
