# review-1: a failing test passed without its variables

Ids: review-1, reports/sanitizer_options_variable, reports/ctest_custom_environment. Tier 1. Status: fixed; impossible for masked variables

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

**Fourth fix** A test also runs on the client if one of its own programs is a static C program, contains Go's `syscall.Environ`, or reads the third argument of `main`. `remotesuite/main_arguments.go` follows that register through the x86-64 code, also in a stripped program.
`TestVariableThatAProgramFindsInTheThirdArgumentOfMainChangesNoOutcome` in `test/suites`, and the tests in `remotesuite/computed_names_linux_amd64_test.go` show it.
Static test programs no longer use nodes while any variable is withheld.

**What is left, and why no complete fix exists** A node must learn nothing about a withheld value, so its run is the same for all values, and the client must decide whether the outcome depends on one. That is undecidable from the code.
A run does not show it either: an absent variable is absent for every kind of lookup, and with a placeholder in its place, each `getenv` reads all names, and each shell copies all values. A rule without errors must therefore send every variable, with the secrets, or run every test on the client.
`TestVariableWhoseNameAProgramDecodesChangesNoOutcome` shows it, as an expected failure.

**Two real suites.** From d0559017 to bc83f78b, Pixman went from 8.3–11.3 s to 9.2–11.5 s, and libarchive from 27–33 s to 17–23 s, with all tests passing ([method](../earlier-figures.md#cost-of-the-fixes-after-d0559017)).
libarchive is faster only because 668 of its 730 tests now run on the client for a variable that its test program or libcrypto may read.

**End** Fixed, and impossible for masked variables: see [tests on nodes](../tests-on-nodes.md).

**Closed.** The impossibility for masked variables was checked by an independent model: see [the review](../tests-on-nodes.md#review).
