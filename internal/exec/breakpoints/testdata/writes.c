// Prints the result of one large write and the checksum of its reader, which sends an ignored signal after each read.
// argv[1] selects the call.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

unsigned char buffer[1 << 19];

__attribute__((noipa)) void visit(void) {}

int main(int count, char **arguments) {
  const char *call = arguments[1];
  int ends[2];
  if (strcmp(call, "send") ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 1;
  for (unsigned index = 0; index < sizeof buffer; index++) buffer[index] = index * 2654435761u >> 24;
  if (!fork()) {
    unsigned checksum = 0;
    close(ends[1]);
    for (ssize_t size; (size = read(ends[0], buffer, 16384)) > 0; kill(getppid(), SIGWINCH)) {
      for (int index = 0; index < size; index++) checksum = checksum * 31 + buffer[index];
      visit();
    }
    return printf("%u ", checksum) < 0;
  }
  // The generic wrapper has a trap at its instruction for the call.
  long size = !strcmp(call, "syscall") ? syscall(SYS_write, ends[1], buffer, sizeof buffer)
              : !strcmp(call, "send")  ? send(ends[1], buffer, sizeof buffer, 0)
                                       : write(ends[1], buffer, sizeof buffer);
  close(ends[1]);
  while (wait(0) > 0) {}
  printf("%ld\n", size);
}
