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
// The patterns below apply to a command line in which the roots are marked.
var (
	// pathWordPattern matches a word of a compilation in which a root is the path of a file, or goes to the preprocessor.
	pathWordPattern = regexp.MustCompile(`^["']?(-[IJB]|-i(system|quote|dirafter|nclude|macros)|--sysroot=|-f(file|debug|macro)-prefix-map=|-D.*|\w*PATH=.*)?["'\\]*\x00`)
	// relativeSystemPattern matches a relative directory of system headers. GCC makes their paths absolute if that is shorter.
	relativeSystemPattern = regexp.MustCompile(`(-isystem|-idirafter|-iwithprefix|sysroot=?|INCLUDE_PATH=) *[^/ =\x00]`)
	// opaqueFlagPattern matches the flags that hash, shorten or match paths, and those behind which any flag may hide.
	opaqueFlagPattern = regexp.MustCompile(`-gsplit-dwarf|-f(canon|lto|profile|sanitize|instrument|xray)|-f[\w-]*(path|coverage|plugin)|--coverage|` +
		`--warning-suppression|-Xclang|-mllvm|-specs|--config|[ ,"']@`)
	// unrelocatableLinkPattern matches a root, and the flags for debug information.
	unrelocatableLinkPattern = regexp.MustCompile(`\x00|[ ,"']-?-g([^c]|$)`)
	// linkTimeCompilerPattern matches the path of what GCC runs for objects that were compiled with -flto.
	linkTimeCompilerPattern = regexp.MustCompile(`/lto1$`)
)

// inspectRun reports whether a run in other roots would have had the same result. If needsConfirmation is set, that holds only
// if the preprocessor expands no root.
func (a *SharedAction) inspectRun(session *fileview.Session, outputs *Outputs, result *pb.CommandResult) (isRelocatable, needsConfirmation bool) {
	commandLine := a.relocation.MarkCommand(a.formatCommandLine())
	if a.relocation.GetRoots() == nil || a.expandsRoots || outputs.mayDependOnRoots || opaqueFlagPattern.MatchString(commandLine) ||
		relativeSystemPattern.MatchString(commandLine) && !session.HasReadFile(clangPattern) {
		return false, false
	}
	if !a.isCompilation() && (unrelocatableLinkPattern.MatchString(commandLine) || session.HasReadFile(linkTimeCompilerPattern)) {
		return false, false
	}
	for word := range strings.FieldsSeq(commandLine) {
		if strings.Contains(word, "\x00") && !pathWordPattern.MatchString(word) {
			return false, false
		}
	}
	texts := [][]byte{result.Stdout}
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
