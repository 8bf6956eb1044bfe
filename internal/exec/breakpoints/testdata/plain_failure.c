// It exits with 1, after an overflow if it has an argument.
int main(int count, char **arguments) {
  volatile int sum = count + 0x7ffffffe;
  return sum != 0;
}
