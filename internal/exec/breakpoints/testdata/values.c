// Each marked line has a value that its debug information describes indirectly.
enum { LIMIT = 10 };
enum mode { FIRST, SECOND };
const int max_depth = 40;
volatile unsigned long sink;

struct link { struct link *next; int depth; } chain = {&chain, 7};

__attribute__((noinline, noclone)) void insert_hash(unsigned long hash, unsigned long bucket_count) {
  unsigned long bucket = hash % bucket_count;
  sink = 1;  // remainder
  sink = hash + bucket_count;
}

int main(int argument_count, char **arguments) {
  volatile int count = -1;
  volatile enum mode mode = SECOND;
  volatile unsigned long hash = 0x9E3779B97F4A7C15;
  insert_hash(hash, 999 + argument_count);
  sink = count < LIMIT && mode && chain.next->depth > max_depth;  // enumerator
  return 0;
}
