package remotesuite

import (
	"bytes"
	"debug/elf"
	"io"
	"os"
	"path"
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
	accountFunctionNames = []string{"getuid", "geteuid", "getresuid", "getgid", "getegid", "getresgid", "process.uid", "process.euid"}
	accountProgramNames  = []string{"id", "whoami", "groups"}
	// accountVariablePattern matches the variables in which Bash, or Perl with the module English, has the uid.
	accountVariablePattern = regexp.MustCompile(`\bE?UID\b|\$(REAL|EFFECTIVE)_USER_ID\b`)
	// perlAccountVariables have other meanings in other languages, so they count only for a test that runs Perl.
	perlAccountVariables = []string{"$<", "$>", "$(", "$)"}
)

// identityQueries says which ids of its process some code may read.
type identityQueries struct {
	readsAccount, readsAccountInPerl, readsParent bool
	// changesFileMode is set if the code may rely on a permission error, which root does not get.
	changesFileMode bool
}

// parseIdentityQueries takes a script or a table of symbol names.
func parseIdentityQueries(code []byte) identityQueries {
	lowercase := bytes.ToLower(code)
	hasName := func(name string) bool { return bytes.Contains(lowercase, []byte(name)) }
	return identityQueries{
		readsAccount:       slices.ContainsFunc(accountFunctionNames, hasName) || (hasName("uid") || hasName("_user_id")) && accountVariablePattern.Match(code),
		readsParent:        hasName("getppid"),
		readsAccountInPerl: slices.ContainsFunc(perlAccountVariables, hasName),
		changesFileMode:    hasName("chmod"),
	}
}

// scanIdentityQueries reads only the symbol names of a program.
func scanIdentityQueries(file *os.File) (identityQueries, error) {
	var content io.Reader = io.NewSectionReader(file, 0, maxScriptSize)
	if program, err := elf.NewFile(file); err == nil {
		// These are the tables of a Go program, of a dynamically linked one, and of a static one.
		for _, name := range []string{".gopclntab", ".dynstr", ".strtab"} {
			if section := program.Section(name); section != nil {
				content = section.Open()
				break
			}
		}
	}
	code, err := io.ReadAll(content)
	return parseIdentityQueries(code), err
}

// findIdentityDependency returns the reason to run on the client if run may depend on an id that differs on its node.
func (r *testRun) findIdentityDependency(run *testsuite.Run, verification *userfiles.Verification) string {
	// A test that has used the network cannot be repeated.
	if verification.UsedNetwork {
		return ""
	}
	usesPerl := slices.ContainsFunc(verification.UsedPaths, func(name string) bool { return strings.HasPrefix(path.Base(name), "perl") })
	differs := func(queries identityQueries) bool {
		dependsOnAccount := queries.readsAccount || queries.readsAccountInPerl && usesPerl || queries.changesFileMode && os.Geteuid() == 0
		return queries.readsParent || dependsOnAccount && verification.HasOtherAccount
	}
	const explanation = " may read an id of its process that differs on a node"
	if differs(parseIdentityQueries([]byte(strings.Join(r.test.Argv, " ")))) {
		return "its command" + explanation
	}
	for _, name := range verification.UsedPaths {
		var queries identityQueries
		if r.executor.withheld.isInstalled(name) {
			queries.readsAccount = slices.Contains(accountProgramNames, path.Base(name))
		} else if stamp := filestamp.ReadStamp(name); stamp.IsRegular() {
			// A file that cannot be read has not reached a node either.
			queries, _ = r.executor.identityQueries.ComputeValue(name, stamp, scanIdentityQueries)
		}
		if differs(queries) {
			return name + explanation
		}
	}
	if verification.HasOtherAccount && r.test.EvaluateRun(run).Status == testsuite.StatusSkipped {
		return "it has skipped itself under the account of a node"
	}
	return ""
}
