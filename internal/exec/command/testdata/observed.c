// A program that behaves the same whether or not its calls are intercepted. It exits with 0 if the check in its argument holds.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t signal_count;

static void count_signal(int number) { signal_count += number != 0; }

static void handle_without_restart(int number) {
    struct sigaction action = {.sa_handler = count_signal};
    assert(sigaction(number, &action, NULL) == 0);
}

static void start_timer(int microseconds) {
    handle_without_restart(SIGALRM);
    assert(setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL) == 0);
}

static void *use_paths(void *argument) {
    for (int index = 0; index < 100 || signal_count < 200; index++) {
        struct stat status;
        assert(stat("observed.c", &status) == 0);
        assert(close(open("observed.c", O_RDONLY)) == 0);
        assert(mkdir(argument, 0700) == 0);
        assert(rmdir(argument) == 0);
    }
    return NULL;
}

static void start_child(void) {
    if (fork() == 0) {
        usleep(200000);
        _exit(0);
    }
}

int main(int argument_count, char **arguments) {
    const char *check = arguments[argument_count - 1];
    if (strcmp(check, "timer") == 0) {
        pthread_t thread;
        start_timer(2000);
        pthread_create(&thread, NULL, use_paths, "first");
        use_paths("second");
        pthread_join(thread, NULL);
    } else if (strcmp(check, "read") == 0) {
        int descriptors[2];
        assert(pipe(descriptors) == 0);
        handle_without_restart(SIGCHLD);
        start_child();
        assert(read(descriptors[0], descriptors, 1) == -1 && errno == EINTR);
    } else if (strcmp(check, "fifo") == 0) {
        assert(mkfifo("fifo", 0600) == 0);
        start_timer(20000);
        assert(open("fifo", O_RDONLY) == -1 && errno == EINTR);
    } else if (strcmp(check, "epoll") == 0) {
        struct epoll_event event;
        start_child();
        assert(epoll_wait(epoll_create1(0), &event, 1, 400) == 0);
    } else if (strcmp(check, "pidfd") == 0) {
        for (int index = 0; index < 50; index++) {
            pid_t pid = fork();
            if (pid == 0) {
                _exit(3);
            }
            siginfo_t exit = {0};
            struct pollfd event = {.fd = syscall(SYS_pidfd_open, pid, 0), .events = POLLIN};
            assert(poll(&event, 1, -1) == 1 && close(event.fd) == 0);
            assert(waitid(P_PID, pid, &exit, WEXITED | WNOHANG) == 0 && exit.si_status == 3);
        }
    } else if (strcmp(check, "deep") == 0) {
        char name[201] = {0};
        memset(name, 'd', 200);
        for (int depth = 0; depth < 30; depth++) {
            assert(mkdir(name, 0700) == 0 && chdir(name) == 0);
        }
        assert(access("deepest", F_OK) == -1 && errno == ENOENT);
        for (int depth = 0; depth < 30; depth++) {
            assert(chdir("..") == 0 && rmdir(name) == 0);
        }
    } else {
        assert(strcmp(check, "network") == 0 && socket(AF_INET, SOCK_STREAM, 0) >= 0);
    }
    return 0;
}
