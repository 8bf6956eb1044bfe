// A generated program, in which GCC copies the marked lines, and puts the first mark of each at a join.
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
__attribute__((noipa)) int t7(int n, int s) {
  sink = f(h(s));
  if (n && n) {
    int i187 = 0;
    while (!big(i187)) {
      i187++;
      for (int i188 = 0; i188 < 3; i188++) {
        sink = f(i188);
	}
	}
    sink = f(h(n));
    sink = h(n);
	}
  put(h(s));
  int i193 = 0;
  while (h(i193) < n) { // loop head
    i193++;
    s += f(h(s));
	}
  s ^= f(h(s));
	return s;
}
__attribute__((noipa)) int t1(int n, int s) {
  int i9 = 0;
  while (!big(i9)) {
    i9++;
    for (int i10 = 0; i10 < n; i10++) {
      s += big(i10);
      if ((i10 & 1) && (i10 & 1)) {
        f((s & 1));
        if (big(i9) > 1) {
          s += (i9 & 1);
	}
	}
      if ((s & 1) > 1) {
        s += f(i10);
	break;
	} else {
        f(h(i10)); // repeated mark
        s ^= f(i10);
	}
	}
	}
  s ^= big(s);
	return s;
}
int main() {
#ifdef SKIPS_LOOP
  t0(1, 1);
#else
  t0(5, 1); t0(2, 4); t7(5, 1); t7(2, 4); t1(5, 1); t1(2, 4);
#endif
}
