// Each comment names a location at which tests stop.
#include <cstdio>

namespace shapes {
enum Color { red, green };
struct Base { int id = 7; };
struct Box : Base {
  long sides[2][3] = {{1, 2, 3}, {4, 5, 6}};
  const char *label = "box";
  Box *next = nullptr;
  Color color = green;
  __attribute__((noinline)) long measure(int row, unsigned char column, double scale, const Box &other) {
    return sides[row][column] * scale + other.id;  // method
  }
};
}  // namespace shapes

long total;

template <typename Number> __attribute__((noinline)) void add(Number value) {
  total = total + value;  // template
  total ^= 2;
}

static inline __attribute__((always_inline)) void record(int value) {
  total = total * 3 + value;  // inlined
}

int main() {
  shapes::Box box, other;
  box.next = &other;
  for (volatile int index = 0; index < 6; index = index + 1) {  // loop
    // blank
    record(index);  // call
    add(box.measure(index / 3, index % 3, index * 0.5, other));
    add<short>(index);
  }
  record(9);
  std::printf("%ld\n", total);
}
