#include <coroutine>

volatile int sink;

struct Generator {
  struct promise_type {
    Generator get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(int) { return {}; }
    void return_void() {}
    void unhandled_exception() {}
  };
  std::coroutine_handle<promise_type> handle;
};

Generator generate_values(int first_value) {
  for (int index = 0; index < 2; index++) {
    int value = first_value + index;
    sink = value;  // loop
    co_yield value;
  }
}

int main() {
  Generator generator = generate_values(10);
  while (!generator.handle.done()) generator.handle.resume();
  generator.handle.destroy();
}
