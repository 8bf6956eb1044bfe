// A generated program, in which GCC copies the marked condition.
volatile int sink;
__attribute__((noipa)) int f(int x) { sink = x; return x % 3; }
static inline int h(int x) {
	return x + 1;
}
static inline int big(int x) {
	return x > 2;
}
static inline void put(int x) {
	sink = x;
}
__attribute__((noipa)) int t0(int n, int s) {
  f((n & 1));
  int i2 = 0;
  while (h(i2) < n) {
    i2++;
    s += f(s);
    if (i2 && f(i2)) {
      for (int i5 = 0; i5 < 4; i5++) {
        if (i2 > 1) {
          f(i2);
	}
	}
      sink = s;
      if (h(i2)) {
        if ((n & 1) || f(h(i2))) {
          put(f(s));
          sink = h(n);
	} else {
          s += i2;
          s ^= h(i2);
	}
        f(s);
        if ((n & 1)) { // two passes
          s += (s & 1);
	break;
	}
	} else {
        s += f(i2);
	}
	}
	}
  f(f(h(n)));
	return s;
}
int main() { t0(5, 1); t0(2, 4); }
