struct Counter {
  static int total;
  void run();
};
int Counter::total = 600;
