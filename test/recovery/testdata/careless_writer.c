// Usage: careless_writer METHOD. Fills the directory "out" with one kind of write, ignores every error, and exits with 0.
#define _GNU_SOURCE
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { ROUND_COUNT = 20, BLOCK_SIZE = 65536 };
static char block[BLOCK_SIZE];
static sigjmp_buf after_store;

static void skip_store(int signal_number) { siglongjmp(after_store, signal_number); }

static void write_round(const char *method, int file, int index) {
  char name[32];
  snprintf(name, sizeof name, "out/%d", index);
  if (!strcmp(method, "write")) {
    write(file, block, BLOCK_SIZE);
  } else if (!strcmp(method, "writev")) {
    writev(file, (struct iovec[]){{block, 1}, {block, BLOCK_SIZE}}, 2);
  } else if (!strcmp(method, "stdout")) {
    fwrite(block, 1, BLOCK_SIZE, stdout);
  } else if (!strcmp(method, "fallocate")) {
    fallocate(file, 0, lseek(file, 0, SEEK_END), BLOCK_SIZE);
  } else if (!strcmp(method, "create")) {
    close(creat(name, 0644));
  } else if (!strcmp(method, "mkdir")) {
    mkdir(name, 0755);
  } else if (!strcmp(method, "rename")) {
    if (write(creat("temporary", 0644), block, BLOCK_SIZE) == BLOCK_SIZE) rename("temporary", name);
  } else if (!sigsetjmp(after_store, 1)) {
    ftruncate(file, (index + 1) * BLOCK_SIZE);
    memcpy(mmap(NULL, BLOCK_SIZE, PROT_WRITE, MAP_SHARED, file, index * BLOCK_SIZE), block, BLOCK_SIZE);
  }
}

int main(int argument_count, char **arguments) {
  signal(SIGBUS, skip_store);
  mkdir("out", 0755);
  int file = open("out/data", O_RDWR | O_CREAT, 0644);
  dup2(file, STDOUT_FILENO);
  for (int index = 0; index < ROUND_COUNT; index++) {
    memset(block, 'a' + index, BLOCK_SIZE);
    write_round(arguments[1], file, index);
    usleep(10000);
  }
  return 0;
}
