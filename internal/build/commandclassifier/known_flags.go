package commandclassifier

import (
	_ "embed"
	"strings"
	"sync"
)

// knownFlagList has the flags of compilers, assemblers and linkers whose effect depends only on the command and its files.
// It omits "=VALUE", and the "no-" of -f and -m.
//
//go:embed known_flags.txt
var knownFlagList string

// knownFlagPrefixes are followed by a path, a macro, a library, a level, a builtin function or the name of a warning.
var knownFlagPrefixes = []string{
	"-I", "-L", "-l", "-U", "-O", "-W", "-B", "-T", "-J", "-o", "-z", "-xc", "-xassembler", "-MF", "-MT", "-MQ", "-fno-builtin-", "-fplugin-arg-", "-ftemplate-depth-",
	"-isystem", "-iquote", "-idirafter", "-isysroot", "-include", "-imacros",
}

var getKnownFlags = sync.OnceValue(func() map[string]bool {
	isKnown := map[string]bool{}
	for flag := range strings.FieldsSeq(knownFlagList) {
		isKnown[flag] = true
	}
	return isKnown
})

// isKnownFlag reports whether flag is known to start no program, and to read neither the machine nor the clock.
func isKnownFlag(flag string) bool {
	name, _, _ := strings.Cut(flag, "=")
	if hasAnyPrefix(name, "-fno-", "-mno-") {
		name = name[:len("-f")] + name[len("-fno-"):]
	}
	return getKnownFlags()[name] || flag == "-fno-implicit-modules" || hasAnyPrefix(flag, knownFlagPrefixes...) || hasAnyPrefix(flag, precompilationFlags...)
}
