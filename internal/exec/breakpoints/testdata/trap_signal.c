// argv[1] selects the action of SIGTRAP. The output describes the mask and the action after each kind of trap.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

_Atomic int visit_count, trap_count;
sigset_t trap_set;
struct sigaction initial_action;

__attribute__((noipa)) void visit(void) { visit_count++; }

int is_blocked(void) {
  sigset_t mask;
  sigprocmask(SIG_BLOCK, 0, &mask);
  return sigismember(&mask, SIGTRAP);
}

void print_state(const char *label) {
  visit();
  struct sigaction action;
  sigaction(SIGTRAP, 0, &action);
  printf("%s:%d,%d,%x,%d ", label, is_blocked(), action.sa_handler == initial_action.sa_handler, action.sa_flags, trap_count);
  fflush(stdout);
}

void count_trap(int number) { visit(), trap_count++; }
void print_in_handler(int number) { print_state("handler"); }

// repeated_until is null, or the file that ends the workers.
const char *repeated_until;

void *run_worker(void *blocks) {
  if (blocks) sigprocmask(SIG_BLOCK, &trap_set, 0);
  for (int index = 0; index < 40 || repeated_until && access(repeated_until, F_OK); index++) {
    visit();
    if (is_blocked() != !!blocks) abort();
    struct sigaction action;
    int status = 0;
    if (!blocks && !fork()) sigaction(SIGTRAP, 0, &action), _exit(action.sa_handler != initial_action.sa_handler);
    if (!blocks && (wait(&status), status)) abort();
    if (!blocks && initial_action.sa_handler != SIG_DFL) raise(SIGTRAP);
  }
  return 0;
}

int main(int count, char **arguments) {
  sigaddset(&trap_set, SIGTRAP);
  if (!strcmp(arguments[1], "handled")) signal(SIGTRAP, count_trap);
  if (!strcmp(arguments[1], "ignored")) signal(SIGTRAP, SIG_IGN);
  sigaction(SIGTRAP, 0, &initial_action);
  print_state(initial_action.sa_handler == SIG_IGN ? "ignored" : "start");
  if (!strcmp(arguments[1], "executed")) return 0;
  if (count > 3) repeated_until = arguments[2];
  if (count == 3) {
    // The breakpoint is set during this wait.
    sigprocmask(SIG_BLOCK, &trap_set, 0);
    while (access(arguments[2], F_OK)) visit(), usleep(1000);
    print_state("attached");
    sigprocmask(SIG_UNBLOCK, &trap_set, 0);
  }

  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = print_in_handler, .sa_mask = trap_set}, 0);
  raise(SIGUSR1), print_state("returned");

  pthread_t threads[4];
  for (long index = 0; index < 4; index++) pthread_create(&threads[index], 0, run_worker, (void *)(index % 2));
  for (int index = 0; index < 4; index++) pthread_join(threads[index], 0);

  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &trap_set, 0, 8), print_state("blocked");
  dlopen("libm.so.6", RTLD_NOW), prctl(PR_SET_NAME, "name"), print_state("hooks");
  if (!fork()) print_state("child"), execl(arguments[0], arguments[0], "executed", NULL);
  wait(0);

  if (initial_action.sa_handler != SIG_IGN) {
    raise(SIGTRAP), print_state("pending");
    printf("%d ", sigtimedwait(&trap_set, 0, &(struct timespec){0}));
  }
  ucontext_t context;
  getcontext(&context);
  if (print_state("context"), sigismember(&context.uc_sigmask, SIGTRAP)) sigdelset(&context.uc_sigmask, SIGTRAP), setcontext(&context);
  puts("end");
}
