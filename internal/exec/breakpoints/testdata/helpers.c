// GCC puts marks of the inlined helpers outside their code, among those of one line of their caller.
volatile int sink;
__attribute__((noipa)) int consume(int value) { sink = value; return value & 1; }
static inline int is_large(int value) {
  return value > 2;
}
static int twice(int value) {
  int doubled = value * 2;
  return doubled;
}
static void check_nothing(int value) {
  (void)value;
}
#define SWAP(a, b) do { int saved = a; a = twice(b); b = saved; } while (0)
#define LOG(value) do { consume(value); check_nothing(value); consume(value); } while (0)
#define LOG_TWICE(value) consume(value); consume(twice(value)); consume(value)
#define EXPECT(condition) do { consume(0); if (!(condition)) consume(1); consume(2); } while (0)

__attribute__((noipa)) void check(int a, int b) {
  sink = 0;
  SWAP(a, b);
  LOG(a);
  LOG_TWICE(b);  // macro
  EXPECT(is_large(a));
  sink = consume(a); sink = twice(b); sink = consume(b);
  sink = a + b;
}

int main(void) { check(1, 2); }
