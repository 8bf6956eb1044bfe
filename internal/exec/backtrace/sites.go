package backtrace

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/exec/condition"
)

var operatorPattern = regexp.MustCompile(`\boperator\b`)

// SiteQuery selects code by Symbol, by Function, or by File and Line. The undocumented fields are as in pb.Breakpoint.
type SiteQuery struct {
	// Symbol selects the first instruction of the function with exactly this name in the symbol table.
	Symbol      string
	Function    string
	File        string
	FileAliases []string
	OtherFiles  []string
	// ExcludedFiles are elements of SiteList.Files that File does not select after all.
	ExcludedFiles []string
	Line          int
	Condition     string
	LogMessage    string
	// SystemCalls replaces all other fields. It selects the amd64 instructions that may make a call with one of these numbers.
	SystemCalls []uint64
}

// removeExpressions returns the part of q that determines the addresses of its sites.
func (q SiteQuery) removeExpressions() SiteQuery {
	q.Condition, q.LogMessage = "", ""
	return q
}

// SiteList answers a SiteQuery for one module.
type SiteList struct {
	Sites []Site
	// Files has the names under which the module has code from SiteQuery.File.
	Files []string
	// Problem explains why sites may be missing although the module has the file or cannot be read.
	Problem string
}

// Site is an instruction at which a breakpoint stops.
type Site struct {
	// Address is as the ELF file counts it, and Offset is the position in that file.
	Address, Offset uint64
	// ChoiceAddress, unless 0, is that of a pointer to the chosen code of an indirect function. The site applies only if that is its own address.
	ChoiceAddress uint64
	// Code begins with the instruction.
	Code []byte
	// Frames is as pb.NativeHit.Frames.
	Frames []*pb.NativeFrame
	// Condition is nil if the query has none, or if ConditionError is set.
	Condition      *condition.Expression
	ConditionError string
	// Message is nil unless the query has a LogMessage.
	Message condition.Message
}

// matchesFile reports whether q selects the source that debug information calls name, which is clean.
func (q SiteQuery) matchesFile(name string) bool {
	if slices.Contains(q.ExcludedFiles, name) || slices.Contains(q.OtherFiles, name) {
		return false
	}
	if slices.Contains(q.FileAliases, name) {
		return true
	}
	for name = TrimWorkDirectory(name); strings.HasPrefix(name, "../"); {
		name = name[len("../"):]
	}
	return name == q.File || !path.IsAbs(q.File) && strings.HasSuffix(name, "/"+q.File) || slices.Contains(q.FileAliases, name)
}

// matchesFunction reports whether q selects the function with the demangled name. A query may omit outer scopes and template arguments.
func (q SiteQuery) matchesFunction(name string) bool {
	return slices.ContainsFunc([]string{name, removeBrackets(name)}, func(name string) bool {
		return name == q.Function || strings.HasSuffix(name, "::"+q.Function)
	})
}

// removeBrackets removes template arguments and ABI tags from the name of a function.
func removeBrackets(name string) string {
	var result []byte
	var operatorIndexes []int
	if strings.Contains(name, "operator") {
		for _, match := range operatorPattern.FindAllStringIndex(name, -1) {
			operatorIndexes = append(operatorIndexes, match[0])
		}
	}
	for index, depth := 0, 0; index < len(name); index++ {
		switch character := name[index]; {
		case depth == 0 && slices.Contains(operatorIndexes, index):
			return string(result) + name[index:]
		case character == '<' || character == '[':
			depth++
		case character == '>' || character == ']':
			depth--
		case depth == 0:
			result = append(result, character)
		}
	}
	return string(result)
}

// GetPlainName returns the name of a function without its scopes, template arguments, parameters and the suffixes of
// optimized copies. Every mangled and demangled name of the function contains it. It is empty for an operator.
func GetPlainName(function string) string {
	name := removeBrackets(strings.ReplaceAll(function, "(anonymous namespace)", ""))
	if operatorPattern.MatchString(name) {
		return ""
	}
	name = name[:strings.IndexAny(name+"(", "(. ")]
	return name[strings.LastIndexAny(name, ":~")+1:]
}
