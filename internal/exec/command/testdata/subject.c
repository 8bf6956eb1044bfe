// A program to inspect. Its argument selects what it does, and tests find lines by the comments.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define NOINLINE __attribute__((noinline))

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
volatile long counter;
char *message;
void (*volatile null_function)(void);

static inline __attribute__((always_inline)) void lock_again(void) {
    pthread_mutex_lock(&mutex); // second lock
}

NOINLINE void *lock_twice(void *argument) {
    pthread_mutex_lock(&mutex);
    lock_again(); // inlined call
    return argument;
}

NOINLINE void handle_signal(int number) {
    lock_twice(NULL);
    counter += number;
}

NOINLINE void write_to(volatile int *target) {
    *target = 1; // invalid write
}

NOINLINE long recurse(long depth) {
    counter = recurse(depth + 1);
    return depth;
}

int main(int argument_count, char **arguments) {
    const char *mode = arguments[argument_count - 1];
    message = strdup("on the heap");
    if (strcmp(mode, "deadlock") == 0) {
        pthread_t thread;
        pthread_create(&thread, NULL, lock_twice, NULL);
        pthread_join(thread, NULL); // join
    } else if (strcmp(mode, "handler") == 0) {
        signal(SIGUSR1, handle_signal);
        raise(SIGUSR1); // raise
    } else if (strcmp(mode, "write") == 0) {
        write_to((int *)counter); // call of write_to
    } else if (strcmp(mode, "call") == 0) {
        null_function(); // null call
    } else if (strcmp(mode, "recurse") == 0) {
        recurse(0);
    }
    for (struct timespec now;; counter++) {
        clock_gettime(CLOCK_MONOTONIC, &now);
    }
}
