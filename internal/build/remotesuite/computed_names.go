package remotesuite

import (
	"bytes"
	"debug/elf"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A test that computes the name of a variable, or lists its environment, may read any variable. Its code shows that it can do so.

// maxScriptSize is the size of the prefix of a text file that is searched for such code.
const maxScriptSize = 1 << 20

// constantAccessPattern matches the uses of the environment that have the whole name of their variable.
var constantAccessPattern = regexp.MustCompile(strings.Join([]string{
	`(environb?|ENVIRON|ENV|[gG]etenv|process\.env)(\.(get|pop|setdefault|fetch))?\s*[\[({]\s*b?["']\w+["']\s*[\]),}]`,
	`ENV\{\w+\}|env\(\w+\)|process\.env\.\w+|["']\w+["'] (not )?in (os\.)?environ`,
	`printenv( \w+)+ *([\n;&|>)]|$)`,
}, "|"))

// computedAccessPattern matches the other uses of the environment in shells, Python, Perl, Ruby, Lua, PHP, Tcl, AWK, JavaScript and CMake.
var computedAccessPattern = regexp.MustCompile(strings.Join([]string{
	`\b(environb?|ENVIRON|[gG]etenvb?|process\.env|printenv|compgen|envsubst|expandvars)\b`,
	`%ENV|\$_ENV|\bENV[\[{.]|::env\b|\$env\(|\barray \w+ env\b|-E environment`,
	`\$\{!|\$\{\(P\)|\b(declare|typeset|local) -n\b|\beval\b.*(\\\$|'\$|\$\(|\s"?\$)`,
	"(^|[\n;&|(`\"'/]|(-c|then|else|do|if|exec|command|[!{]) )[ \t]*" +
		"(env( -0| --null| -u \\w+| \\w+=\\S*)*|set|(export|declare|typeset)( -[px]+)?)[ \t]*([\n;&|>)`\"']|\\d>|$)",
}, "|"))

// hasComputedAccess reports whether script lists its environment, or reads a variable whose name is not a constant.
func hasComputedAccess(script []byte) bool {
	return computedAccessPattern.Match(script) && computedAccessPattern.Match(constantAccessPattern.ReplaceAll(script, []byte("_;")))
}

// listComputableNames returns those of names that program may read without having them among its constants: all if it can list
// its environment, and if it calls a function like getenv, those whose parts are words of constants in any case, or that hasOptimizedLiteral finds.
func listComputableNames(program *elf.File, constants []byte, names []string) []string {
	symbols, _ := program.DynamicSymbols() // A static program has none, and always contains getenv.
	var code machineCode
	if section := program.Section(".text"); section != nil {
		code.startAddress = section.Addr
		code.content, _ = section.Data() // A truncated program does not run.
	}
	if canListEnvironment(program, symbols) || usesEnvironmentArgument(program, code, symbols) {
		return names
	}
	if len(symbols) > 0 && !slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool { return strings.Contains(strings.ToLower(symbol.Name), "getenv") }) {
		return nil
	}
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) }
	isWord := map[string]bool{}
	for word := range strings.FieldsFuncSeq(string(bytes.ToLower(constants)), isSeparator) {
		isWord[word] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		lacksPart := slices.ContainsFunc(strings.FieldsFunc(strings.ToLower(name), isSeparator), func(part string) bool { return !isWord[part] })
		return (len(name) < minFragmentSize || lacksPart) && !hasOptimizedLiteral(code.content, constants, name)
	})
}

// canListEnvironment reports whether program refers to environ or to Go's syscall.Environ. A static C program always refers to environ, and
// does not show whether only its C library uses it.
func canListEnvironment(program *elf.File, dynamicSymbols []elf.Symbol) bool {
	if slices.ContainsFunc(dynamicSymbols, func(symbol elf.Symbol) bool { return strings.TrimLeft(symbol.Name, "_") == "environ" }) {
		return true
	}
	if program.Section(".go.buildinfo") == nil {
		return program.Entry != 0 && len(dynamicSymbols) == 0
	}
	// Go's linker removes unused functions, and lists the others in one of these sections even in a stripped program.
	return slices.ContainsFunc(program.Sections, func(section *elf.Section) bool {
		if !strings.HasSuffix(section.Name, ".gopclntab") && section.Name != ".data.rel.ro" {
			return false
		}
		content, _ := section.Data() // A truncated program does not run.
		return bytes.Contains(content, []byte("syscall.Environ\x00"))
	})
}

// hasOptimizedLiteral reports whether a linker may have merged the literal name into the end of another of constants, or a compiler
// has split it into the operands of code, which have 4, 8 or 16 bytes.
func hasOptimizedLiteral(code, constants []byte, name string) bool {
	const wordSize, vectorSize = 8, 16
	operandSize := minFragmentSize
	if len(name) >= wordSize {
		operandSize = wordSize
	}
	return bytes.Contains(constants, []byte(name + "\x00")[:min(len(name)+1, vectorSize)]) || len(name) >= operandSize && bytes.Contains(code, []byte(name[:operandSize]))
}
