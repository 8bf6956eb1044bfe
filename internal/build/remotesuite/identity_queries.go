package remotesuite

import (
	"bytes"
	"cmp"
	"debug/elf"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/build/testsuite"
	"allstop/internal/client/userfiles"
)

// Every shell and interpreter queries the ids of its process when it starts, so those system calls do not show whether a test depends on
// them. The test's command and own files are searched instead.

var (
	// accountFunctionNames are lowercase, and match a part of a word in any case.
	accountFunctionNames = []string{
		"getuid", "geteuid", "getresuid", "getgid", "getegid", "getresgid", "getgroups", "group_member", "getpwuid", "getgrgid", "getlogin", "cuserid",
		"process.uid", "process.euid", "process.gid", "process.egid", "process.groups", "os.userinfo", "tcl_platform(user)", "procinfo[",
		"getmyuid", "getmygid", "st_uid", "st_gid",
	}
	accountProgramNames = []string{"id", "whoami", "groups", "logname"}
	// accountVariablePattern matches the variables in which Bash, Zsh, or Perl with the module English, has the uid or gid.
	accountVariablePattern = regexp.MustCompile(`\b(E?[UG]ID|GROUPS|(REAL|EFFECTIVE)_(USER|GROUP)_ID)\b`)
	// accountVariableFragments has a lowercase part of each match of accountVariablePattern, which is slower to search for.
	accountVariableFragments = []string{"uid", "gid", "group", "_user_id"}
	// accountSyntaxByProgram has text with other meanings elsewhere, which counts only for a test that uses a file whose name begins with the key.
	accountSyntaxByProgram = map[string][]string{
		"perl": {"$<", "$>", "$(", "$)", "${<}", "${>}", "${(}", "${)}"},
		"stat": {"%u", "%g"},
		"find": {"%u", "%g", "-user", "-group", "-uid", "-gid", "-nouser", "-nogroup"},
	}
	// processStatusPattern matches the files that have the ids of a process.
	processStatusPattern = regexp.MustCompile(`/proc/[^/\s\x00]+/(status|loginuid)`)
	// runtimeLibraryPattern matches the C libraries and the sanitizers, which query the ids whether or not their program does.
	runtimeLibraryPattern = regexp.MustCompile(`^(ld[-.\d]|lib(c|pthread|rt|[atl]san|ubsan|hwasan|clang_rt)\.)`)

	// privilegedFunctionNames are like accountFunctionNames, for calls that may fail, or lead to a permission error, unless root makes them.
	privilegedFunctionNames = []string{
		"chmod", "setuid", "seteuid", "setreuid", "setresuid", "setgid", "setegid", "setregid", "setresgid", "setgroups", "initgroups", "mknod", "setpriority", "unshare",
	}
	privilegedProgramNames = []string{"setpriv", "su", "runuser", "nice", "renice", "chrt"}
)

// identityQueries says which ids of its process some code may read.
type identityQueries struct {
	readsAccount, readsParent bool
	// accountReaderNames are the keys of accountSyntaxByProgram whose syntax the code has.
	accountReaderNames []string
	// mayNeedPrivilege is set if the code may rely on a permission error, which root does not get, or on its absence.
	mayNeedPrivilege bool
	// libraryNames are the libraries that the code is linked with, except those of runtimeLibraryPattern.
	libraryNames []string
}

// parseIdentityQueries takes a script or a table of symbol names.
func parseIdentityQueries(code []byte) identityQueries {
	lowercase := bytes.ToLower(code)
	hasAny := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(lowercase, []byte(name)) })
	}
	queries := identityQueries{
		readsAccount:     hasAny(accountFunctionNames...) || hasAny(accountVariableFragments...) && accountVariablePattern.Match(code) || processStatusPattern.Match(code),
		readsParent:      hasAny("getppid"),
		mayNeedPrivilege: hasAny(privilegedFunctionNames...),
	}
	for program, syntax := range accountSyntaxByProgram {
		if hasAny(syntax...) {
			queries.accountReaderNames = append(queries.accountReaderNames, program)
		}
	}
	return queries
}

func scanIdentityQueries(file *os.File) (identityQueries, error) {
	if program, err := elf.NewFile(file); err == nil {
		return scanProgramIdentityQueries(program)
	}
	code, err := io.ReadAll(io.NewSectionReader(file, 0, maxScriptSize))
	return parseIdentityQueries(code), err
}

// scanProgramIdentityQueries searches the symbol names of program, and its constants for processStatusPattern.
func scanProgramIdentityQueries(program *elf.File) (identityQueries, error) {
	libraryNames, _ := program.ImportedLibraries() // A truncated program does not run.
	// These are the tables of a Go program, of a dynamically linked one, and of a static one.
	table := program.Section(".gopclntab")
	if len(libraryNames) > 0 || program.Entry == 0 {
		table = cmp.Or(table, program.Section(".dynstr"))
	}
	if table = cmp.Or(table, program.Section(".strtab")); table == nil {
		// A stripped static program may call anything.
		return identityQueries{readsAccount: program.Entry != 0}, nil
	}
	names, err := io.ReadAll(table.Open())
	queries := parseIdentityQueries(names)
	queries.libraryNames = slices.DeleteFunc(libraryNames, runtimeLibraryPattern.MatchString)
	if section := program.Section(".rodata"); section != nil && !queries.readsAccount {
		constants, _ := section.Data() // A truncated program does not run.
		queries.readsAccount = processStatusPattern.Match(constants)
	}
	return queries, err
}

// readIdentityQueries returns no query unless the path name is a regular file.
func (e *Executor) readIdentityQueries(name string) (queries identityQueries) {
	if stamp := filestamp.ReadStamp(name); stamp.IsRegular() {
		// A file that cannot be read has not reached a node either.
		queries, _ = e.identityQueries.ComputeValue(name, stamp, scanIdentityQueries)
	}
	return queries
}

// findIdentityDependency returns the reason to run on the client if run may depend on an id that differs on its node.
func (r *testRun) findIdentityDependency(run *testsuite.Run, verification *userfiles.Verification) string {
	// A test that has used the network cannot be repeated.
	if verification.UsedNetwork {
		return ""
	}
	usesProgram := func(program string) bool {
		return slices.ContainsFunc(verification.UsedPaths, func(name string) bool { return strings.HasPrefix(path.Base(name), program) })
	}
	usedReaderNames := slices.DeleteFunc(slices.Collect(maps.Keys(accountSyntaxByProgram)), func(program string) bool { return !usesProgram(program) })
	differs := func(queries identityQueries) bool {
		dependsOnAccount := queries.readsAccount || queries.mayNeedPrivilege && os.Geteuid() == 0 ||
			slices.ContainsFunc(queries.accountReaderNames, func(program string) bool { return slices.Contains(usedReaderNames, program) })
		return queries.readsParent || dependsOnAccount && verification.HasOtherAccount
	}
	const explanation = " may read an id of its process that differs on a node"
	if differs(parseIdentityQueries([]byte(strings.Join(r.test.Argv, " ")))) {
		return "its command" + explanation
	}
	isLinkedLibrary := map[string]bool{}
	for _, name := range verification.UsedPaths {
		var queries identityQueries
		if r.executor.withheld.isInstalled(name) {
			queries.readsAccount, queries.mayNeedPrivilege = slices.Contains(accountProgramNames, path.Base(name)), slices.Contains(privilegedProgramNames, path.Base(name))
		} else {
			queries = r.executor.readIdentityQueries(name)
		}
		if differs(queries) {
			return name + explanation
		}
		for _, library := range queries.libraryNames {
			isLinkedLibrary[path.Base(library)] = true
		}
	}
	if !verification.HasOtherAccount {
		return ""
	}
	for _, name := range verification.UsedPaths {
		if !isLinkedLibrary[path.Base(name)] {
			continue
		}
		if target, err := filepath.EvalSymlinks(name); err == nil && r.executor.readIdentityQueries(target).readsAccount {
			return name + explanation
		}
	}
	if r.test.EvaluateRun(run).Status == testsuite.StatusSkipped {
		return "it has skipped itself under the account of a node"
	}
	return ""
}
