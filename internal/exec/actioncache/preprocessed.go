package actioncache

import (
	"bytes"
	"regexp"
	"slices"
)

// Headers often expand __FILE__ in static inline functions, most of which a source does not use.

// tokenPattern matches the literals, identifiers and brackets of preprocessed C. A number is no identifier, but counts as one.
var tokenPattern = regexp.MustCompile(`"(?:[^"\\\n]|\\.)*"|'(?:[^'\\\n]|\\.)*'|[\w$]+|[(){};=]`)

// keptTokens occur before the body of a function that a compiler may use although nothing names it, or whose name may be misread.
var keptTokens = []string{
	"used", "__used__", "retain", "__retain__", "constructor", "__constructor__", "destructor", "__destructor__", "operator", "template", "begin", "end", "=",
}

// declaration is a part of a source that ends at the top level, with a semicolon or a closing brace.
type declaration struct {
	text   []byte
	tokens [][]byte
}

// keepingFlagPattern matches the flags that make a compiler emit unused functions.
var keepingFlagPattern = regexp.MustCompile(`-fkeep-|-femit-all-decls`)

// compilesText reports whether any of texts is in a part of the preprocessed source that can affect what commandLine makes of it.
func compilesText(commandLine string, source []byte, texts []string) bool {
	hasText := func(part []byte) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(part, []byte(text)) })
	}
	// A raw string of C++ can hide brackets.
	if !hasText(source) || keepingFlagPattern.MatchString(commandLine) || bytes.Contains(source, []byte(`R"`)) && rawStringPattern.Match(source) {
		return hasText(source)
	}
	var live []declaration
	unused := map[string][]declaration{}
	for _, d := range splitDeclarations(source) {
		if name := d.findInlineName(); name != "" {
			unused[name] = append(unused[name], d)
		} else {
			live = append(live, d)
		}
	}
	for index := 0; index < len(live); index++ {
		if hasText(live[index].text) {
			return true
		}
		for _, token := range live[index].tokens {
			// An alias or an assembler statement names a function in a string.
			for name := range bytes.FieldsFuncSeq(token, isSeparator) {
				live = append(live, unused[string(name)]...)
				delete(unused, string(name))
			}
		}
	}
	return false
}

var rawStringPattern = regexp.MustCompile(`\b(u8|[uUL])?R"[^ ()\\\n"]*\(`)

func isSeparator(character rune) bool {
	return character != '_' && character != '$' && (character < '0' || character > '9') && (character|0x20 < 'a' || character|0x20 > 'z')
}

func splitDeclarations(source []byte) (declarations []declaration) {
	var tokens [][]byte
	start, depth := 0, 0
	for _, match := range tokenPattern.FindAllIndex(source, -1) {
		tokens = append(tokens, source[match[0]:match[1]])
		switch first := source[match[0]]; first {
		case '(', '{':
			depth++
		case ')', '}', ';':
			if first != ';' {
				depth--
			}
			if depth == 0 && first != ')' {
				declarations, tokens, start = append(declarations, declaration{source[start:match[1]], tokens}), nil, match[1]
			}
		}
	}
	return append(declarations, declaration{source[start:], tokens})
}

// findInlineName returns "" unless d defines a static inline function that a compiler drops if nothing names it.
func (d declaration) findInlineName() (name string) {
	var isStatic, isInline bool
	depth := 0
	for index, token := range d.tokens {
		switch word := string(token); {
		case slices.Contains(keptTokens, word):
			return ""
		case word == "{":
			// A compiler may also emit the static variables of a function that it drops.
			if !isStatic || !isInline || depth != 0 || string(d.tokens[index-1]) != ")" ||
				slices.ContainsFunc(d.tokens[index:], func(token []byte) bool { return string(token) == "static" }) {
				return ""
			}
			return name
		case word == "(":
			if depth++; depth == 1 && index > 0 {
				if previous := string(d.tokens[index-1]); previous != "__attribute__" && name == "" {
					name = previous
				} else if previous != "__attribute__" {
					return ""
				}
			}
		case word == ")":
			depth--
		case depth == 0:
			isStatic, isInline = isStatic || word == "static", isInline || word == "inline" || word == "__inline" || word == "__inline__"
		}
	}
	return ""
}
