volatile int library_count;
static void visit(void) { library_count++; }
__attribute__((constructor)) void call_library(void) { visit(); }
