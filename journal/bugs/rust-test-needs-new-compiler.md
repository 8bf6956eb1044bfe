# rust-test-needs-new-compiler: `go test ./...` fails with Debian 12's rustc

Ids: rust-test-needs-new-compiler. Tier 3. Status: partly fixed (the test passes; a limit with rustc 1.63 remains)

**Found by** running the README's commands in a new clone as a user other than root.

**Symptom.** `TestNamesInRustStayWithinTheirModule` did not compile with rustc 1.63.

**Cause.** Its program used `std::hint::black_box`, which is stable since 1.66. CI has a newer compiler first on its `PATH`.

**Fix.** The program takes the addresses of its statics, without which 1.63 discards them. rustc 1.63 also gives each module its own unit, and a static of a module without functions is then an explicit error, by any path. That limit remains, so the test compiles one unit with a rustc before 1.66. The assertions are unchanged.

**Test.** That test, with rustc 1.63 and with the newer one.
