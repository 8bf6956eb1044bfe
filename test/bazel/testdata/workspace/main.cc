#include <cstdlib>

int get_answer();

int main(int argc, char **argv) { return argc != 2 || std::atoi(argv[1]) != get_answer(); }
