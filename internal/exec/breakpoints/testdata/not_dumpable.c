#include <sys/prctl.h>

int visit(void) { return 0; }

int main(void) { return visit() || prctl(PR_SET_DUMPABLE, 0) || visit(); }
