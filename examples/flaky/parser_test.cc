#include <random>

#include "parser.h"

// Parses one random text. About one in 40 is nested too deeply.
int main() {
  std::random_device random;
  std::string text;
  int depth = 0;
  for (; random() % 3 != 0; depth++) text = random() % 2 ? "(" + text + ")" : "[" + text + "]";
  return parse(text) == (depth <= kMaxDepth) ? 0 : 1;
}
