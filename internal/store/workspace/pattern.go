package workspace

import (
	"regexp"
	"slices"
	"strings"
)

// pattern is a compiled pattern of gitignore(5). Like Git, it matches bytes, not characters.
type pattern []token

type tokenKind int

const (
	// tokenByte matches one byte of a set.
	tokenByte tokenKind = iota
	// tokenStar matches any text without a slash.
	tokenStar
	// tokenAnyText matches any text, as the "**" of "a/**" does.
	tokenAnyText
	// tokenDirectories is "**/", which matches no text or any text that ends in a slash.
	tokenDirectories
)

type token struct {
	kind  tokenKind
	bytes byteSet
}

type byteSet [4]uint64

func (s *byteSet) addRange(first, last byte) {
	for value := int(first); value <= int(last); value++ {
		s[value/64] |= 1 << (value % 64)
	}
}

func (s *byteSet) hasByte(value byte) bool { return s[value/64]&(1<<(value%64)) != 0 }

// invertSet returns the other bytes.
func (s *byteSet) invertSet() byteSet { return byteSet{^s[0], ^s[1], ^s[2], ^s[3]} }

// removeSlash returns the set without the slash, which no wildcard for one byte matches.
func removeSlash(set byteSet) byteSet {
	set[0] &^= 1 << '/'
	return set
}

// characterClasses has the first and the last byte of each range of a class such as [:digit:].
var characterClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

var characterClassPattern = regexp.MustCompile(`^\[:([^\]]*):\]`)

// compilePattern returns nil for text that can match nothing, such as an unclosed bracket.
func compilePattern(text string) pattern {
	var compiled pattern
	// Git compares the literal start of a pattern separately, so "**" after it counts as the start.
	literalSize := strings.IndexAny(text, `*?[\`)
	for rest := text; rest != ""; {
		offset, next := len(text)-len(rest), token{}
		switch rest[0] {
		case '*':
			next.kind, rest = parseStars(rest, offset == literalSize || text[offset-1] == '/')
		case '?':
			next.bytes, rest = removeSlash(next.bytes.invertSet()), rest[1:]
		case '[':
			var isClosed bool
			if next.bytes, rest, isClosed = parseBracket(rest[1:]); !isClosed {
				return nil
			}
		default:
			if rest = strings.TrimPrefix(rest, `\`); rest == "" {
				return nil
			}
			next.bytes.addRange(rest[0], rest[0])
			rest = rest[1:]
		}
		compiled = append(compiled, next)
	}
	return compiled
}

// parseStars consumes the asterisks at the start of text.
func parseStars(text string, startsElement bool) (kind tokenKind, rest string) {
	rest = strings.TrimLeft(text, "*")
	switch {
	case len(text)-len(rest) == 1 || !startsElement:
		return tokenStar, rest
	case strings.HasPrefix(rest, "/"):
		return tokenDirectories, rest[1:]
	case rest == "" || strings.HasPrefix(rest, `\/`):
		return tokenAnyText, rest
	}
	return tokenStar, rest
}

// parseBracket consumes a bracket expression. text starts after the opening bracket.
func parseBracket(text string) (set byteSet, rest string, isValid bool) {
	isNegated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if isNegated {
		text = text[1:]
	}
	// previous is the byte at which a range may start, or 0.
	var previous byte
	for rest = text; rest != ""; {
		if rest[0] == ']' && len(rest) < len(text) {
			if isNegated {
				set = set.invertSet()
			}
			return removeSlash(set), rest[1:], true
		}
		if class := characterClassPattern.FindStringSubmatch(rest); class != nil {
			ranges, found := characterClasses[class[1]]
			if !found {
				break
			}
			for ; ranges != ""; ranges = ranges[2:] {
				set.addRange(ranges[0], ranges[1])
			}
			previous, rest = 0, rest[len(class[0]):]
			continue
		}
		isRange := previous != 0 && len(rest) > 1 && rest[0] == '-' && rest[1] != ']'
		if isRange {
			rest = rest[1:]
		}
		if rest = strings.TrimPrefix(rest, `\`); rest == "" {
			break
		}
		if isRange {
			set.addRange(previous, rest[0])
			previous = 0
		} else {
			set.addRange(rest[0], rest[0])
			previous = rest[0]
		}
		rest = rest[1:]
	}
	return set, "", false
}

// matchText takes time proportional to the product of the two lengths, whatever the number of asterisks.
func (p pattern) matchText(text string) bool {
	// Most patterns are a name or an extension, which these two loops decide.
	for ; len(p) > 0 && p[0].kind == tokenByte; p, text = p[1:], text[1:] {
		if text == "" || !p[0].bytes.hasByte(text[0]) {
			return false
		}
	}
	for ; len(p) > 0 && p[len(p)-1].kind == tokenByte; p, text = p[:len(p)-1], text[:len(text)-1] {
		if text == "" || !p[len(p)-1].bytes.hasByte(text[len(text)-1]) {
			return false
		}
	}
	// matches[size] is true if the tokens so far match text[:size].
	matches := make([]bool, len(text)+1)
	matches[0] = true
	for index := range p {
		p[index].extendMatches(matches, text)
	}
	return matches[len(text)]
}

// listSuffixes returns the suffixes of p of which one matches a non-empty text exactly if p matches prefix+text. prefix ends in a slash.
func (p pattern) listSuffixes(prefix string) (suffixes []pattern) {
	matches := make([]bool, len(prefix)+1)
	matches[0] = true
	for index := range p {
		startsAfterPrefix := matches[len(prefix)]
		p[index].extendMatches(matches, prefix)
		spansDirectories := p[index].kind == tokenAnyText || p[index].kind == tokenDirectories
		if startsAfterPrefix || spansDirectories && matches[len(prefix)] {
			suffixes = append(suffixes, p[index:])
		}
		if !slices.Contains(matches, true) {
			break
		}
	}
	return suffixes
}

func (t *token) extendMatches(matches []bool, text string) {
	if t.kind == tokenByte {
		for size := len(text); size > 0; size-- {
			matches[size] = matches[size-1] && t.bytes.hasByte(text[size-1])
		}
		matches[0] = false
		return
	}
	hasStarted := false
	for size := 1; size <= len(text); size++ {
		isSlash := text[size-1] == '/'
		hasStarted = (hasStarted || matches[size-1]) && (t.kind != tokenStar || !isSlash)
		matches[size] = matches[size] || hasStarted && (t.kind != tokenDirectories || isSlash)
	}
}
