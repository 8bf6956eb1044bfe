// With -DLIBRARY this is a library, whose code uses the program's copy of last_id.
inline int allocate_id() {
  static int last_id;
  return ++last_id;  // static
}

#ifdef LIBRARY
int allocate_in_library() { return allocate_id(); }
#else
#include <stdexcept>
int allocate_in_library();
int count = 5;

struct Failure : std::runtime_error {
  Failure() : runtime_error("") {
    count++;  // incomplete
  }
};

int main() {
  Failure failure;
  allocate_id();
  return allocate_in_library() != 2;
}
#endif
