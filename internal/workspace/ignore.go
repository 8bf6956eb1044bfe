package workspace

import (
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	gitIgnoreName     = ".gitignore"
	allstopIgnoreName = ".allstopignore"
)

// ignoreRule is one line of an ignore file, with the semantics of gitignore(5).
type ignoreRule struct {
	// prefix is the directory of the ignore file, with a trailing slash unless it is the root.
	prefix string
	// pattern matches the path below prefix if isAnchored, and otherwise the last element.
	pattern         string
	isAnchored      bool
	isNegated       bool
	isDirectoryOnly bool
	// admitsCredential is true for a negation in .allstopignore that has no wildcard.
	admitsCredential bool
}

// braceEscaper disables doublestar's alternatives, which Git does not have. Escapes stay as they are.
var braceEscaper = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, `{`, `\{`, `}`, `\}`)

// parseIgnoreFile returns the rules of the ignore file at filePath. Like Git, it skips invalid patterns.
func parseIgnoreFile(filePath, content string) []ignoreRule {
	prefix, name := path.Split(filePath)
	// PowerShell's redirection writes UTF-16. The decoder replaces invalid input, and does not fail.
	content, _, _ = transform.String(unicode.BOMOverride(transform.Nop), content)
	var rules []ignoreRule
	for line := range strings.Lines(content) {
		line = strings.TrimRight(line, "\r\n")
		pattern := strings.TrimRight(line, " ")
		if strings.HasSuffix(pattern, `\`) && pattern != line {
			pattern += " "
		}
		if strings.HasPrefix(pattern, "#") {
			continue
		}
		rule := ignoreRule{prefix: prefix}
		pattern, rule.isNegated = strings.CutPrefix(pattern, "!")
		pattern, rule.isDirectoryOnly = strings.CutSuffix(pattern, "/")
		rule.isAnchored = strings.Contains(pattern, "/")
		rule.admitsCredential = rule.isNegated && name == allstopIgnoreName && !strings.ContainsAny(pattern, "*?[")
		if strings.HasSuffix(pattern, "/**") {
			pattern += "/*" // Git matches what is inside the directory, but not the directory
		}
		rule.pattern = braceEscaper.Replace(strings.TrimPrefix(pattern, "/"))
		if rule.pattern != "" && doublestar.ValidatePattern(rule.pattern) {
			rules = append(rules, rule)
		}
	}
	return rules
}

// findRule returns the last of rules that matches entryPath, or nil. The rules come from the
// ancestors of entryPath.
func findRule(rules []ignoreRule, entryPath string, isDirectory bool) *ignoreRule {
	name := path.Base(entryPath)
	for index, rule := range slices.Backward(rules) {
		subject := name
		if rule.isAnchored {
			subject = entryPath[len(rule.prefix):]
		}
		if (isDirectory || !rule.isDirectoryOnly) && doublestar.MatchUnvalidated(rule.pattern, subject) {
			return &rules[index]
		}
	}
	return nil
}
