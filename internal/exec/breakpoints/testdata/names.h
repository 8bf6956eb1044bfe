// Only the unit with the virtual table, widget.cc, describes the members of this class.
struct Widget {
  Widget();
  virtual ~Widget();
  int depth = 4;
};
