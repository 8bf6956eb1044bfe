#include <algorithm>

volatile int sink;

int main(int count, char **) {
  auto clamp = [](int value) __attribute__((noinline)) {
    int copy = value;  // separate
    sink = std::max(copy, 3);
  };
  auto store = [](int doubled) {
    sink = doubled;  // inlined
    sink = doubled + 1;
  };
  clamp(count + 4);
  store(count * 2);
}
