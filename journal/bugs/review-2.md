# review-2: unknown programs, wrappers, variables and files of flags counted as understood

Ids: review-2, reports/linker_wrapper_environment, reports/deployment_target_variable, reports/native_flag_in_configuration_file. Tier 1. Status: fixed

**Found by** an independent model that reviewed the code, and one that replayed public bug reports of other build tools.

**Symptom.** A generator named `schema-to-cpp`, a compiler whose `ld` is a script, and Clang with `MACOSX_DEPLOYMENT_TARGET` ran on a node without the user's
environment, and gave other outputs with exit code 0. `-march=native` in a `--config` or `-specs` file was cached.

**Cause.** `toolName` took any prefix for a target triple, and any ELF file for the tool. Nothing looked at the programs that a driver starts, or at files of
flags. A variable was either listed or ignored.

**Fix.**
- A prefix must begin with an architecture. The file after all links must have a tool's name too, and contain a text of GNU, LLVM or mold (`identity.go`).
- `subprograms.go` lists every assembler, linker and part of GCC that the driver could find, through `-B`, `COMPILER_PATH`, its installation and `PATH`. Each must be a
  known tool. A `specs` or `.cfg` file there, or on the command line, needs a pattern.
- A set variable of a toolchain's families of names is forwarded, is known to be read by no tool, or keeps all commands local.

**Rejected on paper.** Asking the driver with `-###` is exact, but costs a process for each edge, and does not show which `ld` `collect2` starts. Parsing `specs`
files would allow more, but that language reads the environment and names programs. Forwarding whole families of variables could send secrets.

**Limits of the fix.** A wrapper
that is an ELF file, has a tool's name and contains a vendor's text passes as that tool.

**Test.** `internal/build/commandclassifier/toolchain_test.go`; all three of its tests for this bug fail at d0559017. The fixture of the older tests now writes a
vendor's text into its fake programs; their assertions are unchanged.

**Cost.** Toolchains that install a `specs` or `.cfg` file run locally until `.allstopremote` lists it, and their results are then not shared with other directories.
Each build reads its tools once, up to the first vendor's text. The share of the pool on the projects of `docs/ninja.md` has not been measured again.

**Flags.** They were first open families with a deny list. A flag of a compiler, assembler or linker that `known_flags.go` lacks now keeps its command local (`TestUnknownFlagsAreLocal`).
The list has GCC 12's optimizer and x86 flags, and common others. Projects with rarer flags lose the pool for those commands; their share has not been measured.
