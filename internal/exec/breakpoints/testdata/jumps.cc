// Each comment names a line at which a step ends.
#include <csetjmp>
#include <cstdlib>
#include <unistd.h>

jmp_buf target;
volatile int total;

__attribute__((noinline)) void fail(int depth, bool throws) {
  if (depth > 0) fail(depth - 1, throws), total = total + 1;  // fail
  if (throws) throw depth;
  longjmp(target, 1);
}

__attribute__((noinline)) int recurse(int depth) {
  int result = depth > 0 ? recurse(depth - 1) : 0;  // recursion
  total = total + result;  // returned
  return total + depth;
}

int main(int count, char **arguments) {
  total = recurse(3);
  total = 0;
  try {
    fail(2, true);  // throw
  } catch (int) {
    total = 1;  // caught
  }
  if (setjmp(target))  // setjmp
    execl("/bin/true", "true", nullptr);  // exec
  fail(2, false);  // longjmp
}
