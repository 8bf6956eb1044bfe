package ninja

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// Depfile has the clean, distinct paths in the rules that a compiler writes for make.
type Depfile struct {
	// Outputs leaves out the targets that an earlier rule has as inputs, which -MP writes.
	Outputs, Inputs []string
}

// makeWordBytes are those that Ninja accepts in a path without an escape. Any other ends the path.
var makeWordBytes = func() *byteSet {
	set := newByteSet(wordCharacters + `+?"'&,/:.~()}{%=@[]!`)
	for member := 0x80; member < len(set); member++ {
		set[member] = true
	}
	return set
}()

// ParseDepfile skips comment lines, such as rustc's "# env-dep:NAME=VALUE".
func ParseDepfile(file, text string) (*Depfile, error) {
	depfile, isInput := &Depfile{}, make(map[string]bool, len(text)/64)
	position := Position{File: file}
	hasRule, isAfterColon, hasInputAsTarget, isContinued := false, false, false, false
	for line := range strings.Lines(text) {
		if position.Line++; !isContinued {
			if isAfterColon, hasInputAsTarget = false, false; line[0] == '#' {
				continue
			}
		}
		for line, isContinued = strings.CutSuffix(strings.TrimRight(line, "\r\n"), `\`); line != ""; {
			var word string
			word, line = cutMakeWord(line)
			word, hasColon := strings.CutSuffix(word, ":")
			if word != "" {
				word = path.Clean(word)
			}
			switch {
			case word == "":
			case isInput[word]:
				hasInputAsTarget = hasInputAsTarget || !isAfterColon
			case isAfterColon && hasInputAsTarget:
				return nil, position.NewError("inputs may not also have inputs")
			case isAfterColon:
				isInput[word], depfile.Inputs = true, append(depfile.Inputs, word)
			case !slices.Contains(depfile.Outputs, word):
				depfile.Outputs = append(depfile.Outputs, word)
			}
			hasRule, isAfterColon = hasRule || hasColon, isAfterColon || hasColon
		}
	}
	if !hasRule && len(depfile.Outputs) > 0 {
		return nil, position.NewError("expected ':' in depfile")
	}
	return depfile, nil
}

// cutMakeWord removes the escapes of the word that begins text, and drops the byte that ends it. Backslashes are literal
// unless a space, '#' or a ':' within the word follows them.
func cutMakeWord(text string) (word, rest string) {
	for {
		length := makeWordBytes.measurePrefix(text)
		word, text = word+text[:length], text[length:]
		after := strings.TrimLeft(text, `\`)
		switch count := len(text) - len(after); {
		case strings.HasPrefix(text, "$$"):
			word, text = word+"$", text[2:]
		case count == 0:
			return word, text[min(1, len(text)):]
		case after == "", after[0] == ' ' && count%2 == 0:
			return word + text[:count], after
		case after[0] == ' ':
			word, text = word+text[:count/2]+" ", after[1:]
		case after[0] == '#', after[0] == ':' && len(after) > 1 && after[1] != ' ' && after[1] != '\t':
			word, text = word+text[1:count+1], after[1:]
		default:
			word, text = word+text[:count+1], after[1:]
		}
	}
}

// ExtractIncludes separates the output of a compiler with /showIncludes into the sorted headers outside of system
// directories, and the lines to show. prefix is the value of msvc_deps_prefix.
func ExtractIncludes(output, prefix string) (headers []string, remainder []byte) {
	hasInclude := false
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(output)) {
		line = strings.TrimSuffix(line, "\n")
		lowerCase := strings.ToLower(line)
		header, isInclude := strings.CutPrefix(line, cmp.Or(prefix, "Note: including file: "))
		if header = strings.TrimLeft(header, " "); isInclude && header != "" {
			if hasInclude = true; !strings.Contains(lowerCase, "program files") && !strings.Contains(lowerCase, "microsoft visual studio") {
				headers = append(headers, path.Clean(header))
			}
		} else if isSourceName := slices.Contains([]string{".c", ".cc", ".cxx", ".cpp", ".c++"}, path.Ext(lowerCase)); hasInclude || !isSourceName {
			remainder = append(append(remainder, line...), '\n')
		}
	}
	slices.Sort(headers)
	return slices.Compact(headers), remainder
}
