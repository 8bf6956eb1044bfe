#define SEPARATE __attribute__((noipa, noinline))
volatile int sink, other, pass;

SEPARATE void consume(int value) { sink = value; }

SEPARATE void branch(int value) {
  if (value & 1)
    consume(1);
  else
    other = 2;
  sink = 3;  // copied
}

#define STORE_TWICE(value) sink = value; other = value

SEPARATE void branch_before_macro(int value) {
  if (value & 1)
    consume(1);
  else
    other = 2;
  STORE_TWICE(3);  // macro
}

SEPARATE void repeat(void) {
#pragma GCC unroll 3
  for (int index = 0; index < 3; index++) {
    pass = index;
    consume(index);  // unrolled
  }
  while (sink > 0) {  // loop
    consume(sink - 1);
  }
}

SEPARATE int add(int left, int right) { return left + right; }

SEPARATE __attribute__((optimize(0))) void split_call(void) {
  sink = add(  // split
      add(1, 2),
      add(3, 4));
}

SEPARATE void descend(int depth) {
  consume(0);
  sink = 4;  // entry value
}

int main(int count, char **arguments) {
  for (int value = 0; value < 4; value++) pass = value, branch(value), branch_before_macro(value);
  repeat();
  split_call();
  void (*volatile target)(int) = descend;
  void (*function)(int) = target;
  function(7);
  function = count > 1 ? function : 0;
  if (function) function(8);
  return 0;
}
