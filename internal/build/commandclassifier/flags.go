package commandclassifier

import (
	"os"
	"path"
	"slices"
	"strings"
)

// maxResponseFileDepth ends a cycle of response files.
const maxResponseFileDepth = 8

// toolCall is one run of a program of a toolchain.
type toolCall struct {
	*analysis
	name string
	// executable may be nil.
	executable *executable
}

// IsPrecompiledFile reports whether name is that of a precompiled header or module.
func IsPrecompiledFile(name string) bool {
	return strings.HasSuffix(name, ".pch") || strings.HasSuffix(name, ".gch") || strings.HasSuffix(name, ".pcm")
}

// appendArgument appends argument, the arguments in a response file that it names, or those that it passes to another program.
func (t toolCall) appendArgument(arguments []string, argument string, depth int) (_ []string, err error) {
	var parts []string
	switch {
	case hasAnyPrefix(argument, "-Wl,", "-Wp,", "-Wa,"):
		parts = strings.Split(argument, ",")[1:]
	case !strings.HasPrefix(argument, "@"):
		return append(arguments, argument), nil
	case t.request.ResponseFile != "" && argument[1:] == t.request.ResponseFile && depth == 0:
		parts = SplitResponseFile(t.request.ResponseContent)
	default:
		content, err := os.ReadFile(t.resolvePath(argument[1:]))
		if err != nil || depth > maxResponseFileDepth {
			return nil, newLocalError(t.name, "the response file %s cannot be read", argument[1:])
		}
		parts, depth = SplitResponseFile(string(content)), depth+1
	}
	for _, part := range parts {
		if arguments, err = t.appendArgument(arguments, part, depth); err != nil {
			return nil, err
		}
	}
	return arguments, nil
}

// SplitResponseFile follows the rules of GCC: quotes group, and a backslash escapes any byte.
func SplitResponseFile(content string) (arguments []string) {
	var argument []byte
	var quote byte
	for index := 0; index < len(content); index++ {
		switch character := content[index]; {
		case character == '\\' && index+1 < len(content):
			index++
			argument = append(argument, content[index])
		case quote != 0 && character == quote:
			quote = 0
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
		case quote != 0 || character > ' ':
			argument = append(argument, character)
		case len(argument) > 0:
			arguments, argument = append(arguments, string(argument)), argument[:0]
		}
	}
	if len(argument) > 0 {
		arguments = append(arguments, string(argument))
	}
	return arguments
}

var (
	// pluginFlags load or run code that the table of tools does not cover. Its path is the rest of the argument, or the next one.
	pluginFlags = []string{
		"-fplugin=", "-fpass-plugin=", "-load", "--load-pass-plugin", "-wrapper",
		"-plugin=", "--plugin=", "--error-handling-script", "-fthinlto-distributor", "-ccc-", "--cuda-path", "--ptxas-path", "--rocm-path", "--hip-path",
		// These name files of further flags.
		"-specs", "--specs", "--config",
	}
	// linkTimeOptimizers are the linker plugins of GCC and Clang.
	linkTimeOptimizers = []string{"liblto_plugin.so", "LLVMgold.so"}
	// sharedStateFlags make concurrent commands share a directory or a server.
	sharedStateFlags = []string{
		"-fimplicit-modules", "-fmodules-cache-path", "-fmodule-mapper=|", "-fmodule-mapper==", "-fmodule-mapper=<", "-flto-incremental",
		"--thinlto-cache-dir", "-plugin-opt=cache-dir", "--plugin-opt=cache-dir", "-fproc-stat-report=", "-time=",
	}
	// clockFlags put times, measurements or random numbers into an output.
	clockFlags = []string{
		"-ftime-report", "-ftime-trace", "-fmem-report", "-fproc-stat-report", "-time", "--time-trace", "--stats", "--build-id=uuid",
		"--coverage", "-ftest-coverage", "-fprofile-arcs", "-fprofile-generate", "-coverage", "-fmodules-ts",
	}
	// precompilationFlags make Clang record or compare the modification times of headers.
	precompilationFlags = []string{
		"-include-pch", "-emit-pch", "--precompile", "-emit-module", "-fmodule-file", "-fmodule-output", "-fprebuilt-module-path", "-fmodule-header",
	}
	// headerExtensions are those of the inputs that Clang precompiles without a flag.
	headerExtensions = []string{".h", ".H", ".hh", ".hpp", ".hxx", ".cppm", ".ccm", ".cxxm", ".c++m", ".iim", ".iih"}
)

// cutFlag returns the value of the first of flags that arguments begins with.
func cutFlag(arguments, flags []string) (value string, found bool) {
	for _, flag := range flags {
		if value, found = strings.CutPrefix(arguments[0], flag); value == "" && len(arguments) > 1 {
			return arguments[1], true
		} else if found {
			return strings.TrimPrefix(value, "="), true
		}
	}
	return "", false
}

func (t toolCall) checkCompilerFlags(arguments []string) error {
	arguments = slices.DeleteFunc(arguments, func(argument string) bool { return argument == "" || argument == "-Xclang" || argument == "-Xlinker" })
	usesPrecompilation := t.request.HasPrecompiledInput
	t.checkTarget(t.name)
	for index, argument := range arguments {
		previous := arguments[max(index-1, 0)]
		switch {
		case strings.HasPrefix(argument, "-D"):
			t.checkDefinition(argument[2:])
		case argument[0] == '-':
			usesPrecompilation = usesPrecompilation || hasAnyPrefix(argument, precompilationFlags...) ||
				hasAnyPrefix(argument, "-x", "--language=") && strings.HasSuffix(argument, "-header")
			if err := t.checkOtherFlag(arguments, index); err != nil {
				return err
			}
		case strings.HasSuffix(argument, ".cu") || strings.HasSuffix(argument, ".hip") || previous == "-x" && (argument == "cuda" || argument == "hip"):
			return newLocalError(t.name, "it starts the compilers of a graphics processor")
		case isMachineFile(argument):
			return newLocalError(t.name, "it uses %s", argument)
		case previous == "-target":
			t.checkTarget(argument)
		case previous == "-D":
			t.checkDefinition(argument)
		case previous == "-o" || previous == "-MF":
			t.addReplacedPath(argument)
			fallthrough
		default:
			usesPrecompilation = usesPrecompilation || IsPrecompiledFile(argument) || (previous == "-x" || previous == "--language") && strings.HasSuffix(argument, "-header") ||
				slices.Contains(headerExtensions, path.Ext(argument)) && previous != "-include" && previous != "-imacros"
		}
	}
	if usesPrecompilation && (t.executable == nil || strings.Contains(t.name+t.executable.targetName, "clang")) {
		t.result.UsesFileTimes = true
	}
	return nil
}

// checkDefinition takes NAME or NAME=VALUE.
func (t toolCall) checkDefinition(definition string) {
	if _, value, _ := strings.Cut(definition, "="); containsAny(value, "__DATE__", "__TIME__", "__TIMESTAMP__") {
		t.disableCache("-D" + definition + " uses the clock")
		t.result.UsesFileTimes = t.result.UsesFileTimes || strings.Contains(value, "__TIMESTAMP__")
	}
}

func (t toolCall) checkOtherFlag(arguments []string, index int) error {
	switch flag := arguments[index]; {
	case hasAnyPrefix(flag, "-m", "--") && strings.Contains(flag, "=native"), strings.HasSuffix(flag, "-cpu") && slices.Contains(arguments, "native"):
		return newLocalError(t.name, "%s depends on the processor", flag)
	case hasAnyPrefix(flag, sharedStateFlags...), flag == "-fmodules" && !slices.Contains(arguments, "-fno-implicit-modules"):
		return newLocalError(t.name, "%s shares state between commands", flag)
	case hasAnyPrefix(flag, clockFlags...):
		t.disableCache(flag + " uses the clock")
	case strings.HasPrefix(flag, "--target="):
		t.checkTarget(flag)
	}
	plugin, found := cutFlag(arguments[index:], pluginFlags)
	if flag := arguments[index]; (flag == "-plugin" || flag == "--plugin") && index+1 < len(arguments) {
		plugin, found = arguments[index+1], true
	}
	if plugin, _, _ = strings.Cut(plugin, ","); found && !slices.Contains(linkTimeOptimizers, path.Base(plugin)) {
		t.requirePattern(plugin)
	}
	// A pattern covers the flags of the program or plugin that it names.
	if flag := arguments[index]; !found && !t.result.HasAddedProgram && !isKnownFlag(flag) && !hasAnyPrefix(flag, clockFlags...) {
		return newLocalError(t.name, "%s is not a known flag", flag)
	}
	return nil
}

// checkTarget takes text that may hold a target triple.
func (t toolCall) checkTarget(text string) {
	if containsAny(text, "mingw", "cygwin", "-windows") {
		t.disableCache("files for Windows have time stamps")
	}
}

// checkArchiverFlags refuses an archiver that would record or compare the times and owners of files.
func (t toolCall) checkArchiverFlags(kind toolKind, arguments []string) error {
	var modifiers string
	needsOperation := kind == archiver
	for index, argument := range arguments {
		if strings.HasPrefix(argument, "--") || index > 0 && arguments[index-1] == "--plugin" {
			continue
		}
		if !needsOperation && !strings.HasPrefix(argument, "-") {
			break
		}
		modifiers, needsOperation = modifiers+argument, false
	}
	isDeterministic := strings.Contains(modifiers, "D") || t.executable != nil && t.executable.writesNoTimes()
	if !isDeterministic || strings.ContainsAny(modifiers, "UuoMt") {
		return newLocalError(t.name, "%s records or compares modification times", t.name)
	}
	return nil
}

func (t toolCall) checkBinaryUtilityFlags(arguments []string) error {
	rewritesFiles := containsAny(t.name, "strip", "objcopy")
	for _, argument := range arguments {
		if rewritesFiles && (argument == "-p" || argument == "--preserve-dates" || strings.HasSuffix(argument, ".a")) {
			return newLocalError(t.name, "%s keeps or records modification times", t.name)
		}
	}
	return nil
}
