// Handles many signals, creates the file argv[1], and waits for its removal.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t signal_count;

static void count_signal(int number) { signal_count++; }

int main(int argc, char **argv) {
    signal(SIGUSR1, count_signal);
    for (int index = 0; index < 5000; index++) raise(SIGUSR1);
    close(creat(argv[1], 0600));
    while (access(argv[1], F_OK) == 0) {
        usleep(1000); // after the signals
    }
    printf("%d\n", signal_count);
}
