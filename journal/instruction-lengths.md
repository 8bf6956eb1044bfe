# The length of an instruction

**Problem** A thread passes a trap by running a copy of the instruction. Package x86asm gave `vzeroupper` 4 to 8 bytes for 3, so the program crashed. It also lacks BMI and `endbr64`, and three callers each had their own special cases.

| Option | Verdict |
|---|---|
| More special cases | Each fixes one instruction, and the next unknown one is wrong again. |
| Step in place, with all other threads stopped | Needs no length, but stops every thread at each false condition. Not built. |
| A complete decoder, such as Zydis or Capstone | They need cgo. |
| **A table of operand forms for each opcode** | Chosen. Length and ModRM position follow from prefixes and opcode, also for a future instruction with a VEX or EVEX prefix. |

x86asm now only names the operation, and only if its length agrees. An instruction that the table marks as invalid, as APX or as different among processors is refused, and never copied.

The tests compare length, branches and operands relative to `rip` with `objdump`. Of 731,926 instructions in Debian's libc, libm, libmvec and libstdc++, none differs and 3 are refused. 40,000 random encodings after 23 prefixes agree too.

As a check of the whole follower, 226 of GoogleTest's own tests, with its death tests, were built with `g++ -O3 -march=native -fcf-protection`. With logpoints on 600 random lines and seven functions of the C library, they gave the same verdicts as without, in two runs of about 280,000 hits.
The first took 204 s and the second 116 s, after the line queries of a module had begun to share their tables; the load of the host differed too.

**Cost** of all changes to the follower since e8326789, alternating, on four cores of a host with a load average of 190 to 290. The noise exceeds any difference.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkFalseCondition`, µs | 53, 68, 78 | 203, 78, 56 |
| `BenchmarkCommand` with a breakpoint, ms | 85, 20, 15 | 38, 15, 18 |
