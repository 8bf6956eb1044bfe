// Each marked line reads a name that a global variable also has.
#include "names.h"
#define NOINLINE __attribute__((noinline))

int count = 100, depth = 77, limit = 9;
volatile long sink;

struct Counted {
  NOINLINE Counted() {
    static int count = 20;
    sink = count++;  // constructor
  }
};

static inline __attribute__((always_inline)) void count_call() {
  static volatile int count = 30;
  sink = count;  // inlined
  count = count + 1;
}

struct Limited { static int limit; };
int Limited::limit = 3;

struct Derived : Widget, Limited {
  NOINLINE void read_members() {
    sink = depth + limit;  // inherited
    auto read_depth = [this]() NOINLINE {
      sink = depth;  // captured
    };
    read_depth();
  }
};

namespace inner {
int limit = 11;
NOINLINE void read_limit() {
  sink = limit;  // namespace
  [](int offset) NOINLINE {
    sink = limit + offset;  // lambda
  }(sink);
}
}  // namespace inner

struct { char tag[2], rest[3]; } header = {{'a', 'b'}, "cd"};

NOINLINE void read_enumerator() {
  enum { limit = 2 } volatile selected = limit;
  sink = selected + header.tag[sink & 1];  // enumerator
}

int main() {
  Counted first, second;
  count_call(), count_call();
  Derived().read_members();
  inner::read_limit();
  read_enumerator();
  sink = limit;  // global
}
