volatile int sink;

__attribute__((noipa)) int is_odd(int value) {
    sink = value;
    return value & 1;
}

__attribute__((noipa)) void run_loops(int count) {
    for (int pass = 0; pass < count; pass++) sink = is_odd(pass);
    int index = 0;
    for (;;) {
        if (++index > 4) // five passes
            break;
        sink = index;
    }
    while (1) {
        while (is_odd(index))
            index++;
        if (index++ > 12)
            break;
    }
}

int main() { run_loops(3); }
