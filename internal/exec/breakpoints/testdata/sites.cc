#include <stdexcept>
volatile int last_event;
__attribute__((noinline)) void record_event(int event) { last_event = event; }

struct Named { virtual ~Named() {} long id = 0; };
struct Listener {
  virtual void notify(int event) = 0;
  virtual int measure(int event) = 0;
  virtual Listener *find_copy(int event) = 0;
};
namespace operators {
struct Window : Named, Listener {
  void notify(int event) override { record_event(event); }
  __attribute__((noinline)) int measure(int event) override {
    for (int index = 0; index < event; index++) record_event(index * id), record_event(last_event / 3); // measure
    return last_event;
  }
  __attribute__((noinline)) Window *find_copy(int event) override {
    id += event; // copy
    return this;
  }
  template <int size> __attribute__((noinline)) void resize() {
    record_event(size); // resize
    record_event(size + 1);
  }
};
template <class Value> __attribute__((noinline)) void scale_tensor(Value value) { record_event(value); }
}

int main() {
  operators::Window window;
  Listener *volatile listener = &window;
  for (int event = 0; event < 3; event++) {
    listener->notify(event);
    listener->measure(event); // call
    listener->find_copy(event); // covariant
    window.resize<3>(), operators::scale_tensor(event);
    try {
      throw std::runtime_error("invalid");
    } catch (const std::exception &error) { // catch
      record_event(0);
    }
  }
}
