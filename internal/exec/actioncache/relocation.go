package actioncache

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/exec/fileview"
)

// An output that does not contain a root may still depend on it, through a length, a hash or a mangled name. A result
// therefore moves only if each way in which its programs can learn of a root is known to be harmless:
//
//   - A compilation learns it from the paths of its files, for which the preprocessor is asked, and from its working
//     directory, which it writes as text if it uses it at all.
//   - Any other command must have relative paths only, and must not compile with the flags that use the working directory.
//
// The patterns below apply to the words of a command and its variables, in which the roots are marked.
var (
	// pathWordPattern matches a word of a compilation in which a root is the path of a file, or goes to the preprocessor as a
	// string. Outside a string, a component of the root could be the name of a macro.
	pathWordPattern = regexp.MustCompile(`^(-[IJB]|-i(system|quote|dirafter|nclude|macros)|--sysroot=|-f(file|debug|macro)-prefix-map=|-D\w+="[^"]*|\w*PATH=.*)?\x00`)
	// systemDirectoryPattern matches a directory of system headers, and relativeSystemPattern a relative one. GCC gives such a header
	// its absolute path without links, if that is shorter.
	systemDirectoryPattern = regexp.MustCompile(`-isystem|-idirafter|sysroot|INCLUDE_PATH=|SDKROOT=| -B`)
	relativeSystemPattern  = regexp.MustCompile(`(-isystem|-idirafter|sysroot=?| -B|INCLUDE_PATH=(\S*:)?) *[^/ =\x00]`)
	// unrelocatableLinkPattern matches a root, and the flags for debug information.
	unrelocatableLinkPattern = regexp.MustCompile(`\x00| -g([^c]|$)`)
	// linkTimeCompilerPattern matches the path of what GCC runs for objects that were compiled with -flto.
	linkTimeCompilerPattern = regexp.MustCompile(`/lto1$`)
	// flagFilePattern matches the files from which GCC and Clang take further flags.
	flagFilePattern = regexp.MustCompile(`(/specs|\.cfg)$`)
)

// markCommandLine returns the words of the command and its variables, with marked roots. It returns "" unless all of them are known to be safe.
func (a *SharedAction) markCommandLine() string {
	words := listRelocatableWords(a.request.Argv)
	if words == nil {
		return ""
	}
	words = append(words, a.listVariables()...)
	for index, word := range words {
		if words[index] = a.relocation.MarkCommand(word); strings.Contains(words[index], "\x00") && !pathWordPattern.MatchString(words[index]) {
			return ""
		}
	}
	// The key has the text before the shell's parsing, which must mark each root that a program gets.
	commandLine, keyText := strings.Join(words, " "), a.relocation.MarkCommand(a.formatCommandLine())
	if strings.Count(commandLine, "\x00") != strings.Count(keyText, "\x00") ||
		slices.ContainsFunc(a.relocation.GetRoots(), func(root string) bool { return strings.Contains(commandLine, root) }) {
		return ""
	}
	return commandLine
}

// inspectRun reports whether a run in other roots would have had the same result. If needsConfirmation is set, that holds only
// if the preprocessor expands no root.
func (a *SharedAction) inspectRun(session *fileview.Session, outputs *Outputs, result *pb.CommandResult) (isRelocatable, needsConfirmation bool) {
	if a.relocation.GetRoots() == nil || a.expandsRoots || outputs.mayDependOnRoots {
		return false, false
	}
	commandLine := a.markCommandLine()
	mayResolveHeaders := relativeSystemPattern.MatchString(commandLine) || systemDirectoryPattern.MatchString(commandLine) && session.HasUsedLinkInRoots()
	if commandLine == "" || session.HasReadFile(flagFilePattern) || mayResolveHeaders && !session.HasReadFile(clangPattern) {
		return false, false
	}
	if !a.isCompilation() && (unrelocatableLinkPattern.MatchString(commandLine) || session.HasReadFile(linkTimeCompilerPattern)) {
		return false, false
	}
	texts := [][]byte{result.Stdout, result.Stderr}
	for _, change := range outputs.Changes {
		// Only the directories of the roots move.
		if !strings.HasPrefix(a.relocation.MarkRoots(change.Path), "\x00") {
			return false, false
		}
		texts = append(texts, change.Content, []byte(change.Text))
	}
	for _, text := range texts {
		if bytes.IndexByte(text, 0) >= 0 || !session.ContainsOnlyKnownPaths(a.relocation.MarkRoots(string(text)), a.relocation) {
			return false, false
		}
	}
	return session.IsIndependentOfRoots(a.relocation), strings.Contains(commandLine, "\x00")
}

var (
	// pathBuiltins give the path of a source file after preprocessing.
	pathBuiltins = []string{"__builtin_FILE", "__builtin_source_location"}
	// signatureBuiltins do so in Clang, which names a lambda or an unnamed type by its position.
	signatureBuiltins = []string{"__PRETTY_FUNCTION__", "__FUNCSIG__", "__builtin_FUNCSIG", "__builtin_dump_struct"}
	clangPattern      = regexp.MustCompile(`/(lib)?clang[^/]*(/|$)`)
)

// listRootSources returns the texts through which preprocessed code can give a root to the compiler of session.
func (a *SharedAction) listRootSources(session *fileview.Session) []string {
	texts := slices.Concat(a.relocation.GetRoots(), pathBuiltins)
	if session.HasReadFile(clangPattern) {
		texts = append(texts, signatureBuiltins...)
	}
	return texts
}
