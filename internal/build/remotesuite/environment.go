package remotesuite

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
)

// testVariablePattern matches the variables that reach the tests on nodes in addition to those that reach compilers: those of the
// account, shell and terminal, and the families that configure sanitizers, coverage, allocators, test frameworks and language runtimes.
var testVariablePattern = regexp.MustCompile(`^(HOME|USER|LOGNAME|SHELL|PWD|OLDPWD|SHLVL|TERM|COLORTERM|COLUMNS|LINES|` +
	`[A-Z]+SAN_(OPTIONS|SYMBOLIZER_PATH)|VALGRIND_OPTS|LLVM_PROFILE_FILE|` +
	`(LC|GCOV|MALLOC|GTEST|BOOST_TEST|CK|CMOCKA|QTEST|RUST_TEST|OMP|GOMP|KMP|GFORTRAN)_\w+|G_(DEBUG|SLICE|MESSAGES_DEBUG)|QT_(QPA_PLATFORM|FATAL_\w+)|` +
	`PYTHON[A-Z0-9]+|PYTEST_ADDOPTS|PERL5OPT|RUST_(BACKTRACE|MIN_STACK)|GO(DEBUG|RACE|TRACEBACK))$`)

// selectNodeEnvironment returns the part of the user's environment that reaches nodes, and the reason if no test can run there.
func selectNodeEnvironment(addedVariables map[string]string) (environment []string, problem string) {
	variables, problem := commandclassifier.SelectVariables(commandclassifier.Config{Environment: os.Environ(), AddedVariables: addedVariables})
	for _, entry := range os.Environ() {
		if name, value, _ := strings.Cut(entry, "="); variables[name] == "" && testVariablePattern.MatchString(name) {
			variables[name] = value
		}
	}
	return keyvalue.FormatEntries(variables), cmp.Or(problem, commandclassifier.FindToolVariableProblem(os.Environ(), variables), findLimitProblem())
}

// readOpenFileLimits returns the user's RLIMIT_NOFILE. The Go runtime has raised the soft limit, and restores it only in a child process.
func readOpenFileLimits(ctx context.Context) (softLimit, hardLimit uint64, err error) {
	output, err := exec.CommandContext(ctx, "/bin/sh", "-c", "ulimit -Sn; ulimit -Hn").Output()
	if err == nil {
		_, err = fmt.Sscan(string(output), &softLimit, &hardLimit)
	}
	return softLimit, hardLimit, err
}
