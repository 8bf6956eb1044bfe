// Each comment names a line at which a step ends.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

volatile long counter, is_done, alarm_count;

void *count_until_done(void *unused) {
  while (!is_done) counter++;
  return 0;
}

void count_alarm(int number) { alarm_count++; }

void spin(void) {
  for (volatile long index = 0; index < 30000000; index++) continue;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, count_until_done, 0);
  while (!counter) continue;
  sigset_t mask;
  int status = sigemptyset(&mask) + sigaddset(&mask, SIGTRAP);
  signal(SIGTRAP, count_alarm), signal(SIGALRM, count_alarm);
  long before = counter;  // start
  spin();  // spin
  int has_moved = counter != before;  // compare
  is_done = 1;  // request
  pthread_join(thread, 0);  // join
  status += system("sleep 0.01");  // system
  if (!fork()) _exit(0);  // fork
  wait(&status);  // wait
  sigprocmask(SIG_BLOCK, &mask, 0);  // mask
  ualarm(5000, 5000);  // timer
  while (alarm_count < 3) continue; ualarm(0, 0);  // signals
  sigprocmask(SIG_BLOCK, 0, &mask), printf("moved %d, child %d, blocked %d, handled %d\n", has_moved, status, sigismember(&mask, SIGTRAP), signal(SIGTRAP, SIG_DFL) == count_alarm), fflush(stdout);  // print
  exit(0);  // exit
}
