# review-1: a failing test passed without its variables

Ids: review-1, reports/sanitizer_options_variable, reports/ctest_custom_environment. Tier 1. Status: partly fixed (a compiled program that walks the third argument of `main`, is static or written in Go and lists its environment, or takes the name from its input; an installed program that does so)

**Found by** an independent model that read the code against its dependencies, and an independent model that wrote inputs after public bug reports.

**Symptom** Tests with undefined behaviour passed, because `UBSAN_OPTIONS` of Meson or of the user, or a variable of `CTestCustom.cmake`, was missing.

**Cause** The code had a partial copy of Meson's rules, never saw the environment of `ctest`, and sent only the variables of compilers to nodes.

**Fix** Meson's own runner supplies the environment. `ctest` lists the tests from a temporary directory whose script records its variables. The families of variables that sanitizers, frameworks and runtimes read reach nodes. A test runs on the client if its command, or a file that it has used outside the system's directories, names any other variable of the user.

**Test** `TestProtocolsAndVariablesFollowMeson`, `TestScriptsOfTheProjectRunAsUnderCTest`, `TestTestsOnNodesGetTheUsersLimitsAndSanitizerOptions` and `TestVariableThatNodesLackChangesNoOutcome` in `test/suites`. The first also ran with Meson 1.12.0.

**Cost** The client reads each such file once in a suite, and of a program only its constants. A test whose library names a variable runs twice.

**Wrong guesses and failed attempts** No system call shows a `getenv`, so the search is by text.

**Second fix** The search also covers installed programs, libraries and scripts, the parts of a name such as `APP_` and `_MODE`, and the undelimited strings of Go and Rust.
In installed files it ignores suffixes, names below four characters and the variables of interactive shells. `TestVariableWithAComposedNameChangesNoOutcome`, `TestVariableOfAnInstalledProgramChangesNoOutcome` and `TestVariableInUndelimitedConstantsChangesNoOutcome` show it.
More tests now run twice, the second time on the client, such as all that load OpenSSL while `SSL_CERT_FILE` is set. Their share has not been measured.

**Third fix** `remotesuite/computed_names.go` looks for the means instead of the name. A test runs on the client if its command or one of its own scripts lists the environment or reads a variable without a constant name, or if one of its own programs refers to `environ`. For a program that calls `getenv`, the parts of a name count in any case. `TestVariableWithAComputedNameChangesNoOutcome` and `TestVariableThatACompiledProgramSelectsChangesNoOutcome` show it.
Such tests no longer use nodes while any variable is withheld. That includes programs whose runtime refers to `environ`. Their share has not been measured.

**What is left** Which names a program computes is undecidable, and shells and interpreters copy the whole environment at their start, so a watchpoint cannot tell either. An exact rule must send every variable, with the secrets, or run every test on the client.
`TestVariableThatAProgramFindsInTheThirdArgumentOfMainChangesNoOutcome` shows it, as an expected failure.
