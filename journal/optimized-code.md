# Breakpoints in optimized code

**Problem** The differential test against GDB covered only `-O0`. With `-Og` or `-O2`, 15 of 15 runs differed, and nobody knew whether those were defects.

**Method** The generated programs ran with `continue` alone, and then with steps, and each stop was compared by its address. The first difference of each run was examined.

| Difference from GDB 13 | Cause | End |
|---|---|---|
| A condition failed with "optimized out" in 14 of 48 runs | The parameter existed only as `DW_OP_entry_value` | Fixed: the locator scans the code for direct calls of the function, and compiles their arguments. The tracer unwinds one frame for each caller that passed the value on. |
| A condition read `argument + 2` for `argument` | GCC gives the entry of a function an empty range, since the first statements have no code. Delve's reader skips that | Fixed with an own reader of location lists |
| A function breakpoint was some instructions later | GDB skips no prologue in a unit with location lists | Fixed. At the entry no path can avoid it. |
| `finish` in an inlined call ended in the middle of a line | GDB steps to the next statement of the caller | Fixed |
| A line of a lambda was shown in a function of another file, without its variables | GCC gives a lambda no position. This was found in Protocol Buffers' tests | Fixed: `TestLineOfAnOptimizedLambdaBelongsToIt` |
| A hit names the line of its breakpoint, and GDB the last statement at that address | | Kept |
| GDB hit 150 times for one `rep stos`, and could not set conditions on 4 lines whose address begins an inlined call | Defects of GDB | Left out of the test |
| A loop on one line hits at other repetitions | Each debugger has one site for each block | Left out of the test |
| A step into Clang's code ends after the prologue, and GDB's before it | | Kept |
| 8 of 12 runs with GCC and 2 of 12 with Clang have a step at `-O2` that ends elsewhere | In most, the debuggers disagree about which of several statements at one address the thread is at | Not resolved |

An entry value is unavailable below an indirect call, a call from another module or through a procedure linkage table, and in a function with a tail call, which could have entered it again.
A trap at the function's entry would serve those too, but doubles the stops and needs a stack of values for each thread.

`TestHitsAndValuesInOptimizedCodeEqualThoseOfGDB` compares every hit of every statement, with three variables, in 12 programs and four configurations: about 107,000 values, all equal.
`TestStopsAndStepsEqualThoseOfGDB` now includes `g++ -Og`. Where a compiler has copied a statement within one block, both debuggers still stop only at the first copy.

## Protocol Buffers 3.21 at `-O1`

In the terminal, during the project's own Ninja build, four `protoc` processes hit `Parser::ParseMessageDefinition` in one stop. Steps, a condition on `descriptor_->field_count_`, and strings, vectors and maps worked,
and the four generated files that were compared equalled those of a plain run. Its GoogleTest program `lite-test` ran on a node with line and function breakpoints and a bad condition, which gave one error, and passed.
