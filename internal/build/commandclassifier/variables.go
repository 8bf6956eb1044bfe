package commandclassifier

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// ForwardedVariables are those of the user's environment that reach the pool: all that select or configure the understood programs.
// Others may hold secrets, or differ in every shell.
var ForwardedVariables = []string{
	"PATH", "LANG", "LANGUAGE", "LC_ALL", "LC_COLLATE", "LC_CTYPE", "LC_MESSAGES", "LC_NUMERIC", "LC_TIME", "TZ", "SOURCE_DATE_EPOCH",
	"CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH", "OBJC_INCLUDE_PATH", "OBJCPLUS_INCLUDE_PATH", "LIBRARY_PATH", "COMPILER_PATH",
	"GCC_EXEC_PREFIX", "GCC_COLORS", "GCC_URLS", "GCC_COMPARE_DEBUG", "GCC_EXTRA_DIAGNOSTIC_OUTPUT", "CLANG_NO_DEFAULT_CONFIG", "SDKROOT",
	"LD_LIBRARY_PATH", "LD_RUN_PATH", "LDEMULATION", "GNUTARGET", "COLLECT_NO_DEMANGLE", "POSIXLY_CORRECT",
	"MACOSX_DEPLOYMENT_TARGET", "IPHONEOS_DEPLOYMENT_TARGET", "TVOS_DEPLOYMENT_TARGET", "WATCHOS_DEPLOYMENT_TARGET", "ZERO_AR_DATE",
	"PKG_CONFIG_PATH", "PYTHONPATH", "PERL5LIB",
}

// UnsupportedVariables add code or flags to a compiler, or make all compilers append to one file. While one is set, no command is understood.
var UnsupportedVariables = []string{"LD_PRELOAD", "LD_AUDIT", "CCC_OVERRIDE_OPTIONS", "DEPENDENCIES_OUTPUT", "SUNPRO_DEPENDENCIES"}

// toolVariable matches the families of names that GCC, Clang, their linkers, the dynamic loader and `cd` read, now or in a later version.
var toolVariable = regexp.MustCompile(`^(GCC|CLANG|LIBCLANG|LLVM|LLD|LD|MOLD|COLLECT|CCC|CC_PRINT|CC_LOG|RC_DEBUG|RC_CC|FORCE_CLANG|SCE|NCC|XCC|CXX_MODULE|OFFLOAD_TARGET|EXPERIMENTAL_SARIF)_|` +
	`_(DEPLOYMENT_TARGET|INCLUDE_PATH)$|^(LPATH|OBJECT_MODE|AS_SECURE_LOG_FILE|INCLUDE|LIB|CL|_CL_|VCINSTALLDIR|VCToolsInstallDir|GLIBC_TUNABLES|LOCPATH|GCONV_PATH|CDPATH)$`)

// neutralToolVariable matches the names in those families that only build systems, containers and compiled programs read.
var neutralToolVariable = regexp.MustCompile(`^(GCC|CLANG|LLVM)_(VERSION|DIR|ROOT|HOME|PATH|AR|NM|RANLIB|FORMAT|TIDY|CONFIG|SYMBOLIZER_PATH|PROFILE_FILE)$|^(LD_GOLD|LIBCLANG_PATH)$`)

// clangVariable matches the families of toolVariable that GCC and GNU Binutils do not read.
var clangVariable = regexp.MustCompile(`^(CLANG|LIBCLANG|CCC|CC_PRINT|CC_LOG|RC_DEBUG|RC_CC|FORCE_CLANG|SCE|NCC|XCC)_`)

// ownDirectoryLink matches the link that leads each process to its own working directory.
var ownDirectoryLink = regexp.MustCompile(`^/+proc/+(thread-)?self/+cwd\b`)

// mayReadVariable reports whether a program of the command may read name, which toolVariable matches.
func (a *analysis) mayReadVariable(name string) bool {
	switch {
	case a.result.HasAddedProgram:
		return true
	case name == "CDPATH":
		return a.searchesDirectory
	}
	return !clangVariable.MatchString(name) || slices.ContainsFunc(a.tools, (*executable).isOfLLVM)
}

// isUnknownToolVariable reports whether a tool may read the variable name, with an effect that is not known to be the same on the pool.
func isUnknownToolVariable(name string) bool {
	return toolVariable.MatchString(name) && !neutralToolVariable.MatchString(name) && !slices.Contains(ForwardedVariables, name) && !slices.Contains(UnsupportedVariables, name)
}

// FindToolVariableProblem names a variable of environment that a tool may read, and that sentVariables lacks, or returns "".
func FindToolVariableProblem(environment []string, sentVariables map[string]string) string {
	for _, assignment := range environment {
		name, _, _ := strings.Cut(assignment, "=")
		if _, isSent := sentVariables[name]; !isSent && isUnknownToolVariable(name) {
			return name + " is set"
		}
	}
	return ""
}

// SelectVariables returns the environment of remote commands, and the reason if there can be none.
func SelectVariables(config Config) (variables map[string]string, problem string) {
	// Python's bytecode would be an undeclared output of whichever edge comes first, and an input of all others.
	variables = map[string]string{"PYTHONDONTWRITEBYTECODE": "1"}
	for _, assignment := range config.Environment {
		switch name, value, _ := strings.Cut(assignment, "="); {
		case slices.Contains(ForwardedVariables, name):
			variables[name] = value
		case slices.Contains(UnsupportedVariables, name) && value != "":
			problem = name + " is set"
		case name == "PWD" && value != config.Directory && isSameFile(ownDirectoryLink.ReplaceAllLiteralString(value, config.Directory), config.Directory):
			// Compilers write this spelling of the directory into debug information.
			variables[name] = value
		}
	}
	maps.Copy(variables, config.AddedVariables)
	return variables, problem
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
