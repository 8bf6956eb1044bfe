// Each marked line has a name whose scope the debug information describes wrongly.
volatile int sink;
int width = 1, height = 2, Extent = 3, depth = 4, total = 5;

template <int Rows, int Columns> struct Matrix {};
template <int Columns> struct Matrix<Columns, 1> {
  static void run() {
    sink = Columns;  // specialization
  }
};

struct Widget {
  static int height;
  friend void draw_widget(Widget &) {
    sink = height;  // friend
  }
};
int Widget::height = 200;

void print_widget(Widget &) {
  sink = height;  // no friend
}

template <class T> struct Base { static constexpr int width = 100; };
struct Derived : Base<int> {
  void run() {
    sink = width;  // constant
  }
};

template <class T> struct Array;
template <int Extent> struct Array<int[Extent]> {
  static void run() {
    sink = Extent;  // own parameter
  }
};

struct Unsized { static constexpr int rank = 0; };
template <class T> struct Sized : Unsized {
  static constexpr int rank = 300;
  void run() {
    sink = rank + Unsized::rank;  // hidden constant
  }
};

namespace config { int depth = 400; }
template <class T> void descend(T) {
  using config::depth;
  sink = depth + height;  // using declaration
}

template <class T> void shadow(T depth) {
  if (depth) {
    using config::depth;
    sink = depth;  // hidden local
  }
}

// omitted_member.cc defines the member.
struct Counter {
  static int total;
  void run() {
    sink = 0;  // unused member
  }
};

int main() {
  Array<int[500]>::run();
  Sized<int>().run();
  descend(1);
  shadow(1);
  Counter().run();
  Matrix<3, 1>::run();
  Widget widget;
  draw_widget(widget);
  print_widget(widget);
  Derived().run();
}
