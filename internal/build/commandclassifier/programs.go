package commandclassifier

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"mvdan.cc/sh/v3/syntax"
)

// toolKind says which flags of a program need attention.
type toolKind int

const (
	noTool toolKind = iota
	// compiler covers assemblers and linkers too, whose flags a compiler passes on.
	compiler
	archiver
	indexer
	binaryUtility
)

const (
	// targetPrefix matches an optional target triple, which begins with an architecture, and the hyphen after it.
	targetPrefix = `(?:(?:x86_64|amd64|i[3-6]86|(?:aarch64|arm|thumb|mips|powerpc|ppc|riscv|s390|sparc|loongarch|wasm|hppa|microblaze)\w*|` +
		`alpha|arc|avr|bpf|csky|hexagon|ia64|m68k|msp430|nios2|or1k|rl78|rx|sh[2-4]?|xtensa)(?:-[\w.]+){0,3}?-)?`
	driverNames   = `cc|c\+\+|cpp|gcc|g\+\+|gfortran|f95|clang|clang\+\+|clang-cpp`
	versionSuffix = `(?:-?[0-9][0-9.]*)?(?:-posix|-win32)?$`
)

// toolName matches a name with an optional target before it and version after it, such as x86_64-linux-gnu-g++-12.
// Its groups are parallel to the kinds.
var toolName = regexp.MustCompile(`^` + targetPrefix + `(?:` +
	`(` + driverNames + `|clang-scan-deps|(?:llvm-)?as|ld|ld\.(?:bfd|gold|lld|mold)|lld|mold)|` +
	`(?:gcc-|llvm-)?(?:(ar)|(ranlib)|(nm|objcopy|objdump|readelf|strip|dwp))` +
	`)` + versionSuffix)

// driverName matches the compilers that start assemblers and linkers.
var driverName = regexp.MustCompile(`(?:^|-)(?:` + driverNames + `)` + versionSuffix)

// toolKinds maps a name to its toolKind. A match of toolName takes longer than the rest of a classification.
var toolKinds sync.Map

func getToolKind(name string) toolKind {
	if kind, found := toolKinds.Load(name); found {
		return kind.(toolKind)
	}
	kind := noTool
	if groups := toolName.FindStringSubmatch(name); groups != nil {
		kind = toolKind(1 + slices.IndexFunc(groups[1:], func(group string) bool { return group != "" }))
	}
	toolKinds.Store(name, kind)
	return kind
}

var (
	shellBuiltins = []string{":", "true", "false", "exit", "echo", "printf"}
	// utilities lists, for the programs that generators put around tools, the short options that use no times and remove no directory.
	utilities = map[string]string{
		"rm": "f", "mv": "f", "cp": "f", "ln": "sfn", "mkdir": "p", "touch": "", "cat": "", "cmp": "s", "cut": "dfc", "grep": "EFvq",
		"test": "efdrsnz", "[": "efdrsnz",
	}
	cmakeCommands = []string{
		"true", "echo", "rm", "remove", "rename", "copy", "copy_if_different", "make_directory", "touch", "create_symlink",
		"cmake_symlink_library", "cmake_symlink_executable", "cmake_transform_depfile", "cmake_ninja_depends",
	}
	// gnWrappers are the scripts of GN's standard toolchains. Each runs the command after its argument "--".
	gnWrappers  = []string{"gcc_link_wrapper.py", "gcc_solink_wrapper.py"}
	interpreter = regexp.MustCompile(`^(python|perl|ruby|lua|node|sh|bash|dash)[0-9.]*$`)
)

// checkProgram analyses one simple command.
func (a *analysis) checkProgram(words []word) error {
	if len(words) == 0 {
		return nil
	}
	program, name, arguments := words[0].text, path.Base(words[0].text), words[1:]
	a.result.changesShell = a.result.changesShell || program == "cd" || program == "exec" || program == "exit"
	switch {
	case slices.Contains(shellBuiltins, program):
		return nil
	case program == "cd":
		return a.changeDirectory(arguments)
	case program == "exec":
		return a.checkProgram(arguments)
	}
	found := a.findExecutable(program)
	absolutePath := a.resolvePath(program)
	if found != nil {
		absolutePath = found.path
	}
	isBinary, kind := found != nil && found.isBinary, getToolKind(name)
	if isBinary && slices.Contains(compilerCaches, name) && len(arguments) > 0 && words[0].end > 0 {
		if err := a.skipCompilerCache(found, name, edit{words[0].start, words[0].end, ""}); err != nil {
			return err
		}
		return a.checkProgram(arguments)
	}
	a.result.Programs = append(a.result.Programs, absolutePath)
	switch isAdded := a.matchesPattern(program, absolutePath); {
	case kind != noTool && (isAdded || found.isKnownTool()):
		a.result.Program, a.result.HasAddedProgram = cmp.Or(a.result.Program, name), a.result.HasAddedProgram || !found.isKnownTool()
		return a.checkTool(kind, found, words)
	case isBinary && name == "env":
		return a.checkEnv(arguments)
	case isBinary && name == "sh" && len(arguments) == 2 && arguments[0].text == "-c":
		defer func(directory string) { a.workingDirectory = directory }(a.workingDirectory)
		return a.checkScript(arguments[1].text, false)
	case isAdded:
		a.addProgram(name, arguments)
	case isBinary && isUtility(name, arguments):
		return a.checkUtility(name, listTexts(arguments))
	case interpreter.MatchString(name) && len(arguments) > 0 && !strings.HasPrefix(arguments[0].text, "-"):
		return a.checkInterpretedScript(arguments)
	default:
		a.addMissingPattern(name)
	}
	return nil
}

// skipCompilerCache applies removal to the command if checkCompilerCache allows that. FindRole keeps any other cache in the command.
func (a *analysis) skipCompilerCache(cache *executable, name string, removal edit) error {
	if !a.ignoresPlacement {
		a.edits = append(a.edits, removal)
		return a.checkCompilerCache(cache, name)
	}
	a.addCache(cache, name)
	if strings.HasSuffix(name, "ccache") && a.checkCompilerCache(cache, name) == nil {
		a.edits = append(a.edits, removal)
	}
	return nil
}

// addProgram records a program that a pattern matches.
func (a *analysis) addProgram(name string, arguments []word) {
	a.result.Program, a.result.HasAddedProgram = cmp.Or(a.result.Program, name), true
	a.addArguments(listTexts(arguments)...)
}

func (a *analysis) checkUtility(name string, arguments []string) error {
	a.firstUtility = cmp.Or(a.firstUtility, name)
	if index := slices.IndexFunc(arguments, isMachineFile); index >= 0 {
		return newLocalError(name, "it uses %s", arguments[index])
	}
	if index := slices.Index(arguments, "-f"); index >= 0 && (name == "rm" || name == "cmake" && slices.Contains([]string{"rm", "remove"}, arguments[1])) {
		for _, removed := range arguments[index+1:] {
			a.addReplacedPath(removed)
		}
	}
	a.addArguments(arguments...)
	return nil
}

func listTexts(words []word) []string {
	texts := make([]string, len(words))
	for index, word := range words {
		texts[index] = word.text
	}
	return texts
}

func (a *analysis) changeDirectory(arguments []word) error {
	if len(arguments) != 1 || strings.HasPrefix(arguments[0].text, "-") {
		return newLocalError("", "cd does not have one directory as its argument")
	}
	a.addArguments(arguments[0].text)
	a.workingDirectory = a.resolvePath(arguments[0].text)
	a.searchesDirectory = a.searchesDirectory || !hasAnyPrefix(arguments[0].text+"/", "/", "./", "../")
	return nil
}

func (a *analysis) checkEnv(arguments []word) error {
	for ; len(arguments) > 0 && !strings.HasPrefix(arguments[0].text, "-"); arguments = arguments[1:] {
		name, _, isAssignment := strings.Cut(arguments[0].text, "=")
		if !isAssignment {
			return a.checkProgram(arguments)
		}
		if err := a.checkAssignment(name); err != nil {
			return err
		}
		a.addAssignment(arguments[0].text)
	}
	return newLocalError("env", "env has an option or no program")
}

// checkInterpretedScript takes the arguments of an interpreter, which begin with its script.
func (a *analysis) checkInterpretedScript(words []word) error {
	script, name := words[0].text, path.Base(words[0].text)
	separator := slices.IndexFunc(words, func(argument word) bool { return argument.text == "--" })
	switch {
	case a.matchesPattern(script, a.resolvePath(script)):
		a.result.Programs = append(a.result.Programs, a.resolvePath(script))
		a.addProgram(name, words)
	case slices.Contains(gnWrappers, name) && separator >= 0:
		a.addArguments(listTexts(words[:separator])...)
		return a.checkProgram(words[separator+1:])
	default:
		a.addMissingPattern(name)
	}
	return nil
}

func isUtility(name string, arguments []word) bool {
	if name == "cmake" {
		if len(arguments) < 2 || arguments[0].text != "-E" || !slices.Contains(cmakeCommands, arguments[1].text) {
			return false
		}
		if name, arguments = arguments[1].text, arguments[2:]; name != "rm" {
			return true
		}
	}
	options, isKnown := utilities[name]
	return isKnown && !slices.ContainsFunc(arguments, func(argument word) bool {
		letters, isOption := strings.CutPrefix(argument.text, "-")
		if name == "cut" {
			// The value of the option follows its letter.
			letters = letters[:min(len(letters), 1)]
		}
		// The comparison -nt of test is refused for its t.
		return isOption && strings.Trim(letters, options) != ""
	})
}

// checkTool analyses a program of a toolchain. found is nil if the build has yet to create it.
func (a *analysis) checkTool(kind toolKind, found *executable, words []word) error {
	name := path.Base(words[0].text)
	tool := toolCall{analysis: a, name: name, executable: found}
	if found != nil && found.replacedCache != nil {
		quoted, err := syntax.Quote(found.path, syntax.LangPOSIX)
		if err != nil || words[0].end == 0 {
			return newLocalError(name, "%s is a link to a compiler cache", words[0].text)
		}
		if err := a.skipCompilerCache(found.replacedCache, found.replacedCache.targetName, edit{words[0].start, words[0].end, quoted}); err != nil {
			return err
		}
	}
	if a.tools = append(a.tools, found); a.ignoresPlacement {
		a.recordCompilation(words)
		a.result.IsCompilation = len(a.tools) == 1 && kind == compiler && slices.Contains(listTexts(words), "-c")
		return nil
	}
	arguments := make([]string, 0, len(words))
	for _, argument := range words[1:] {
		var err error
		if arguments, err = tool.appendArgument(arguments, argument.text, 0); err != nil {
			return err
		}
	}
	a.addArguments(arguments...)
	endsCommand := words[len(words)-1].end == len(strings.TrimRight(a.request.Command, " "))
	a.result.IsCompilation = len(a.tools) == 1 && kind == compiler && endsCommand && slices.Contains(arguments, "-c")
	a.result.IsArchiving = (len(a.tools) == 1 || a.result.IsArchiving) && (kind == archiver || kind == indexer)
	if _, started, isStarter := strings.Cut(name, "gcc-"); isStarter && kind != compiler {
		// gcc-ar, gcc-nm and gcc-ranlib start the tool of that name.
		if started, _, _ = strings.Cut(started, "-"); !a.findExecutable(started).isKnownTool() {
			a.requirePattern(started)
		}
	}
	switch kind {
	case compiler:
		tool.checkSubprograms(arguments)
		return tool.checkCompilerFlags(arguments)
	case archiver, indexer:
		return tool.checkArchiverFlags(kind, arguments)
	default:
		return tool.checkBinaryUtilityFlags(arguments)
	}
}
