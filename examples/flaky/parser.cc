#include "parser.h"

#include <cassert>

bool parse(const std::string &text) {
  char closers[kMaxDepth] = {};
  int depth = 0;
  for (char token : text) {
    if (token == '(' || token == '[') {
      if (depth > kMaxDepth) return false;
      assert(depth < kMaxDepth);
      closers[depth++] = token == '(' ? ')' : ']';
    } else if (depth == 0 || closers[--depth] != token) {
      return false;
    }
  }
  return depth == 0;
}
