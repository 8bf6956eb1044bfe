package ninjabuild

import (
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/pattern"
	"mvdan.cc/sh/v3/syntax"

	"allstop/internal/language/ninja"
)

// listRemovalPatterns returns absolute patterns, as for path.Match, of the paths whose removal command spells out.
// It runs in directory. Words with variables or command substitutions are left out.
func listRemovalPatterns(directory, command string) (patterns []string) {
	file, err := syntax.NewParser(syntax.Variant(syntax.LangPOSIX)).Parse(strings.NewReader(command), "")
	if err != nil {
		return nil
	}
	directory = pattern.QuoteMeta(directory, 0)
	var visitNode func(syntax.Node) bool
	visitNode = func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Subshell:
			defer func(outer string) { directory = outer }(directory)
			for _, statement := range node.Stmts {
				syntax.Walk(statement, visitNode)
			}
			return false
		case *syntax.CallExpr:
			words := make([]string, len(node.Args))
			for index, word := range node.Args {
				words[index], _ = expand.Pattern(&expand.Config{NoUnset: true}, word) // A word that is not literal is empty.
			}
			if len(words) == 2 && words[0] == "cd" {
				directory = resolvePattern(directory, words[1])
			}
			for _, word := range selectRemovedArguments(words) {
				if resolved := resolvePattern(directory, word); resolved != "" && !strings.HasPrefix(word, "-") {
					patterns = append(patterns, resolved)
				}
			}
			return false
		}
		return true
	}
	syntax.Walk(file, visitNode)
	return patterns
}

// resolvePattern returns "" if the result depends on an empty argument, which is unknown.
func resolvePattern(directory, word string) string {
	if word == "" || directory == "" && !path.IsAbs(word) {
		return ""
	}
	return path.Clean(ninja.ResolvePath(directory, word))
}

func selectRemovedArguments(words []string) []string {
	if len(words) > 2 && path.Base(words[0]) == "cmake" && words[1] == "-E" {
		words = words[2:]
	}
	if len(words) < 2 {
		return nil
	}
	switch path.Base(words[0]) {
	case "rm", "rmdir", "unlink", "remove", "remove_directory":
		return words[1:]
	case "mv", "rename":
		return words[1 : len(words)-1]
	}
	return nil
}

// matchesAncestor reports whether one of patterns matches the absolute path name or one of its ancestors.
func matchesAncestor(patterns []string, name string) bool {
	for ; len(patterns) > 0 && name != path.Dir(name); name = path.Dir(name) {
		if slices.ContainsFunc(patterns, func(text string) bool {
			isMatch, _ := path.Match(text, name) // An invalid pattern matches nothing.
			return isMatch
		}) {
			return true
		}
	}
	return false
}
