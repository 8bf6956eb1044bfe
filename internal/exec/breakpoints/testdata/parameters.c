// At -O2, these functions have overwritten their parameters at the marked lines.
volatile int sink;

__attribute__((noipa)) void clobber(int value) { sink = value; }

__attribute__((noipa)) void leaf(int depth) {
  clobber(0);
  sink = 1;  // leaf
}

__attribute__((noipa)) void forward(int depth) {
  leaf(depth + 1);
  sink = 2;
}

__attribute__((noipa)) void increment(int count) {
  count += 2;
  sink = count;
}

__attribute__((noipa)) void pong(int round);

// A tail call enters this function again, with the return address of the first call.
__attribute__((noipa)) void ping(int round) {
  clobber(round);
  sink = 3;  // ping
  pong(0);
}

__attribute__((noipa)) void pong(int round) {
  static int is_done;
  if (!is_done++) ping(99);
}

int main(void) {
  for (int depth = 10; depth < 13; depth++) forward(depth);
  leaf(7), increment(5), ping(1);
  return 0;
}
