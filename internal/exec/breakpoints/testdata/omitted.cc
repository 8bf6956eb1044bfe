// Each marked line has a name whose scope the debug information describes wrongly.
volatile int sink;
int width = 1, height = 2;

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

int main() {
  Matrix<3, 1>::run();
  Widget widget;
  draw_widget(widget);
  print_widget(widget);
  Derived().run();
}
