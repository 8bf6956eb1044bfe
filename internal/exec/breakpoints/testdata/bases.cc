// The marked line compares pointers to classes with pointers to their base classes.
#include <cstdio>
#include <stdexcept>

struct Named { long id = 1; };
namespace events { struct Listener { long count = 2; }; }
struct Window : Named, events::Listener {};
struct Padding { long padding[3] = {}; };
struct Dialog : Padding, Window { virtual ~Dialog() {} };
template <int Depth> struct Layer : Padding, Layer<Depth - 1> {};
template <> struct Layer<0> { long value = 3; };
struct Shared : Named, virtual events::Listener {};
struct Failure : Named, std::runtime_error { Failure() : runtime_error("") {} };
struct Opaque;
typedef struct { long value; } Unnamed;

Dialog dialog;
Layer<1> layer;
Shared shared;
Failure failure;
Unnamed unnamed;
struct Wrapper : Named, Unnamed {} wrapper;
Unnamed *wrapped = &wrapper;
Dialog *dialog_pointer = &dialog, *null_dialog;
Window *window = &dialog;
const events::Listener *listener = &dialog, *null_listener, *shared_listener = &shared;
Layer<0> *inner_layer = &layer;
std::runtime_error *runtime_error = &failure;
std::exception *exception = &failure;
Opaque *opaque;
void *address = &dialog;

__attribute__((noinline)) void compare_pointers(int parameter) {
  printf("%d %d %d %d %d %d %d %d %d %d %d %d %ld\n",  // comparison
         listener == window, dialog_pointer == listener, window != &dialog, listener > window, null_dialog == null_listener, null_dialog == listener,
         inner_layer == &layer, address == dialog_pointer, address == window, opaque == opaque, &unnamed == &unnamed, runtime_error == &failure, window->count);
  asm volatile("" : : "r"(&parameter), "r"(&shared_listener), "r"(&exception), "r"(&shared), "r"(&opaque) : "memory");
}

int main(int argument_count, char **) { compare_pointers(argument_count + 6); }
