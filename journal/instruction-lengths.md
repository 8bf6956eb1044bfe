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
