// argv[1] selects a scenario. Each prints the same with and without a breakpoint in visit.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ptrace.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

_Atomic long visit_count;
volatile int signal_count;
void *volatile allocation;

__attribute__((noipa)) void visit(int index) { visit_count++; }

void *run_worker(void *count) {
  for (long index = 0; index < (long)count; index++) visit(index);
  return 0;
}

void *run_until_file(void *path) {
  while (access(path, F_OK)) {
    visit(0);
    if (!fork()) visit(0), _exit(0);
    int status;
    if (wait(&status) < 0 || status) abort();
  }
  return 0;
}

void *run_forever(void *unused) {
  for (;;) pause();
}

void run_threads(void *(*run)(void *), void *argument) {
  pthread_t threads[4];
  for (int index = 0; index < 4; index++) pthread_create(&threads[index], 0, run, argument);
  for (int index = 0; index < 4; index++) pthread_join(threads[index], 0);
}

void count_signal(int number) { signal_count += number == SIGTRAP; }

int main(int count, char **arguments) {
  const char *scenario = arguments[1];
  int status = 0;
  if (!strcmp(scenario, "threads")) {
    run_threads(run_worker, (void *)50);
  } else if (!strcmp(scenario, "loop")) {
    run_worker((void *)atol(arguments[2]));
  } else if (!strcmp(scenario, "until")) {
    puts("ready"), fflush(stdout);
    run_threads(run_until_file, arguments[2]);
    return 0;
  } else if (!strcmp(scenario, "children")) {
    if (!fork()) visit(0), _exit(0);
    wait(&status);
    if (!vfork()) visit(0), execl(arguments[0], arguments[0], "loop", "1", NULL);
    wait(&status);
  } else if (!strcmp(scenario, "signals")) {
    signal(SIGTRAP, count_signal), signal(SIGALRM, count_signal);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
    for (int index = 0; index < 100; index++) {
      visit(index), raise(SIGTRAP);
      __asm__ volatile("int3");
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, 0);
    if (!fork()) usleep(20000), _exit(0);
    status = epoll_wait(epoll_create(1), &(struct epoll_event){0}, 1, 60);
  } else if (!strcmp(scenario, "library")) {
    for (int index = 0; index < 3; index++) {
      void *library = dlopen(arguments[2], RTLD_NOW);
      ((void (*)(void))dlsym(library, "call_library"))();
      dlclose(library);
    }
  } else if (!strcmp(scenario, "ptrace")) {
    int child = fork();
    if (!child) _exit(ptrace(PTRACE_TRACEME));
    wait(&status);
    if (!(child = fork())) pause();
    status |= ptrace(PTRACE_SEIZE, child, 0, 0);
    kill(child, SIGKILL), wait(0);
  } else if (!strcmp(scenario, "leak")) {
    pthread_create(&(pthread_t){0}, 0, run_forever, 0);
    for (int index = 0; index < atoi(arguments[2]); index++) allocation = malloc(8);
  }
  visit(0);
  printf("%ld %d %d\n", visit_count, signal_count, status);
  fflush(stdout);
}
