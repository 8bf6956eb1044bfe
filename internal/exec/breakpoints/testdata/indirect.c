#include <string.h>

// The C library chooses the code of strcspn for the processor.
int main(int count, char **arguments) {
  for (int index = 0; index < 5; index++) count += strcspn(arguments[0], arguments[0] + index);
}
