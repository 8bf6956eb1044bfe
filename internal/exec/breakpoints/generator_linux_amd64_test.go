package breakpoints_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// programHeader has the helpers of a generated program. Each statement changes checksum, which so identifies a moment of the run.
const programHeader = `#include <csetjmp>
#include <cstdlib>
#include <cstring>
#include <csignal>
unsigned checksum = 1;
jmp_buf jump_target;
struct Guard {
  unsigned value;
  ~Guard() {
    checksum += value;
  }
};
static inline __attribute__((always_inline)) unsigned mix(unsigned value) {
  checksum = checksum * 31 + value;
  return checksum >> 7;
}
int recurse(int depth) {
  if (depth == 0)
    return checksum++ % 5;
  int result = recurse(depth - 1);
  return result + depth;
}
void throw_if_odd(unsigned value) {
  Guard guard{3};
  if (value % 2)
    throw value;
  checksum += 2;
}
void jump_if_odd(unsigned value) {
  if (value % 2)
    longjmp(jump_target, 1);
  checksum += 4;
}
int compare(const void *left, const void *right) {
  checksum++;
  return *(int *)left - *(int *)right;
}
void handle_signal(int number) {
  checksum += number;
}
`

// programGenerator writes a C++ program in which function0 and its successors call only earlier functions.
type programGenerator struct {
	random *rand.Rand
	lines  []string
	// statementLines has the numbers of the lines at which a statement with the variables argument and local begins.
	statementLines []int
}

const generatedFunctionCount = 4

func generateProgram(seed uint64) *programGenerator {
	g := &programGenerator{random: rand.New(rand.NewPCG(seed, 0)), lines: strings.Split(strings.TrimSuffix(programHeader, "\n"), "\n")}
	for function := range generatedFunctionCount {
		g.addLines("unsigned function%d(unsigned argument) {\nunsigned local = argument + %d;", function, function)
		g.addBlock(function, 2, 4)
		g.addLines("return local;\n}")
	}
	g.addLines("int main() {\nsignal(SIGUSR1, handle_signal);\nfor (unsigned round = 0; round < 50; round++)\nchecksum += function%d(round);\nreturn 0;\n}", generatedFunctionCount-1)
	return g
}

func (g *programGenerator) addLines(format string, arguments ...any) {
	g.lines = append(g.lines, strings.Split(fmt.Sprintf(format, arguments...), "\n")...)
}

func (g *programGenerator) addBlock(function, nestingLimit, maxCount int) {
	for range 1 + maxCount/2 + g.random.IntN(maxCount) {
		g.statementLines = append(g.statementLines, len(g.lines)+1)
		constant := 1 + g.random.IntN(3)
		switch kind := g.random.IntN(15); {
		case kind == 0 && nestingLimit > 0:
			g.addLines("if ((local + checksum) %% 3) {")
			g.addBlock(function, nestingLimit-1, 1)
			g.addLines("} else {")
			g.addBlock(function, nestingLimit-1, 1)
			g.addLines("}")
		case kind == 1 && nestingLimit > 0:
			g.addLines("for (int index = 0; index < %d; index++) {", constant)
			g.addBlock(function, nestingLimit-1, 1)
			g.addLines("}")
		case kind == 2:
			g.addLines("for (int index = 0; index < %d; index++) local += recurse(index);", constant)
		case kind == 3:
			g.addLines("local += recurse(%d);", constant)
		case kind == 4:
			g.addLines("local ^= mix(local);")
		case kind == 5:
			g.addLines("try {\nGuard guard{local};\nthrow_if_odd(checksum);\n} catch (unsigned value) {\nlocal += value;\n}")
		case kind == 6:
			g.addLines("if (!setjmp(jump_target))\njump_if_odd(checksum);")
		case kind == 7:
			g.addLines("{ int values[300] = {%d, 2};\nqsort(values, 2, sizeof(int), compare);\nlocal += values[0]; }", constant)
		case kind == 8:
			g.addLines("raise(SIGUSR1);")
		case kind == 9:
			g.addLines("switch (checksum %% 6) {\ncase 0: local++;\ncase 1: local += 2; break;\ncase 2:\nlocal *= 3; break;\ncase 3: local--;\ncase 4: checksum++;\n}")
		case kind <= 12 && function > 0:
			g.addLines("local += function%d(local) +\nmix(%d);", g.random.IntN(function), constant)
		default:
			g.addLines("checksum = checksum * %d + local++;", 2*constant+1)
		}
	}
}
