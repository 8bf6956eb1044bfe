#include "answer.h"

int get_answer() { return ANSWER; }
