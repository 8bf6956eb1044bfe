// Makes each system call that can return a partial count, and prints its result and a checksum of its data.
// The argument is the seed of the sizes. Each peer is slow, and sends an ignored signal after each of its calls.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LARGE_SIZE = 16 << 20, MESSAGE_COUNT = 6 };
enum Channel { PIPE, STREAM, DATAGRAM, TCP, TERMINAL };

static unsigned char buffer[LARGE_SIZE];
static int size, end;
static struct iovec vector[3];
static struct msghdr message = {.msg_iov = vector, .msg_iovlen = 3};
static struct iovec batch_vectors[MESSAGE_COUNT];
static struct mmsghdr batch[MESSAGE_COUNT];

static unsigned add_checksum(unsigned checksum, unsigned char *data, long count) {
    for (long index = 0; index < count; index++) checksum = checksum * 31 + data[index];
    return checksum;
}

static void fill_buffer(void) {
    for (int index = 0; index < size; index++) buffer[index] = index * 2654435761u >> 24;
}

static void choose_size(int minimum) {
    size = minimum + rand() % (minimum / 2);
    int split = 1 + rand() % (size - 1), part = size / MESSAGE_COUNT;
    vector[0] = (struct iovec){buffer, split}, vector[1] = (struct iovec){buffer, 0}, vector[2] = (struct iovec){buffer + split, size - split};
    for (int index = 0; index < MESSAGE_COUNT; index++) {
        batch_vectors[index] = (struct iovec){buffer + index * part, part};
        batch[index] = (struct mmsghdr){{.msg_iov = batch_vectors + index, .msg_iovlen = 1}};
    }
}

// Sets end, and returns the other end in a child process and -1 in the parent.
static int start_peer(enum Channel channel) {
    int ends[2], limit = 4096;
    if (channel == PIPE) {
        if (pipe(ends)) exit(2);
    } else if (channel == TERMINAL) {
        struct termios settings = {0};
        cfmakeraw(&settings), settings.c_cc[VMIN] = size;
        if (openpty(ends, ends + 1, 0, &settings, 0)) exit(3);
    } else if (channel == TCP) {
        struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        socklen_t length = sizeof address;
        int listener = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(listener, (void *)&address, length) || listen(listener, 1) || getsockname(listener, (void *)&address, &length)) exit(4);
        if (connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, length)) exit(5);
        ends[1] = accept(listener, 0, 0), close(listener);
    } else if (socketpair(AF_UNIX, channel == STREAM ? SOCK_STREAM : SOCK_DGRAM, 0, ends) || setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &limit, sizeof limit)) {
        exit(6);
    }
    fflush(stdout);
    int is_peer = fork() == 0;
    // A terminal discards its input when its master is closed, so that stays open.
    if (is_peer || channel != TERMINAL) close(ends[is_peer]);
    end = ends[1];
    return is_peer ? ends[0] : -1;
}

static void delay_peer(void) { usleep(1000), kill(getppid(), SIGWINCH); }

static void start_reader(enum Channel channel, int minimum) {
    choose_size(minimum), fill_buffer();
    int other = start_peer(channel);
    if (other < 0) return;
    unsigned checksum = 0;
    for (long count; delay_peer(), (count = read(other, buffer, minimum / 12)) > 0;) checksum = add_checksum(checksum, buffer, count);
    dprintf(1, "%u ", checksum), _exit(0);
}

static void start_writer(enum Channel channel) {
    choose_size(36), memset(buffer, 0, size);
    int other = start_peer(channel);
    if (other < 0) return;
    fill_buffer();
    for (int offset = 0; offset < size; offset += 6) delay_peer(), write(other, buffer + offset, size - offset < 6 ? size - offset : 6);
    _exit(0);
}

static void report_result(const char *name, long result) {
    close(end);
    while (wait(0) > 0) {}
    printf("%s: %ld of %d, %u,", name, result, size, add_checksum(0, buffer, size));
    for (int index = 0; index < MESSAGE_COUNT; index++) printf(" %u", batch[index].msg_len);
    puts("");
}

static int create_file(int length) {
    int file = memfd_create("data", 0);
    if (write(file, buffer, length) != length || lseek(file, 0, SEEK_SET)) exit(7);
    return file;
}

static long splice_buffer(void) {
    int ends[2];
    if (pipe(ends) || write(ends[1], buffer, size) != size) exit(8);
    return splice(ends[0], 0, end, 0, 1 << 20, 0);
}

static long read_low_water_mark(void) {
    setsockopt(end, SOL_SOCKET, SO_RCVLOWAT, &size, sizeof size);
    return read(end, buffer, 4096);
}

// The peer must not get SIGPIPE, so the data is consumed too.
static long peek_all(void) {
    long result = recv(end, buffer, size, MSG_WAITALL | MSG_PEEK);
    recv(end, buffer + 4096, size, MSG_WAITALL);
    return result;
}

static long copy_file(int uses_sendfile) {
    int source = create_file(size), target = create_file(0);
    long result = uses_sendfile ? sendfile(target, source, 0, size) : copy_file_range(source, 0, target, 0, size, 0);
    close(source), close(target);
    return result;
}

static long list_directory(void) {
    lseek(end, 0, SEEK_SET);
    return syscall(SYS_getdents64, end, buffer, size);
}

#define WRITE(channel, minimum, call) start_reader(channel, minimum), report_result(#channel " " #call, call)
#define READ(channel, call) start_writer(channel), report_result(#channel " " #call, call)
// These calls never wait, so they are repeated until some are interrupted.
#define REPEAT(path, minimum, count, call)                           \
    {                                                                \
        long long total = 0;                                         \
        choose_size(minimum), end = open(path, O_RDONLY);            \
        for (int index = 0; index < count; index++) total += call;   \
        close(end), printf("%s %s: %lld\n", path, #call, total);     \
    }

int main(int count, char **arguments) {
    srand(atoi(arguments[1]));
    for (enum Channel channel = PIPE; channel <= STREAM; channel++) {
        WRITE(channel, 200000, write(end, buffer, size));
        WRITE(channel, 200000, writev(end, vector, 3));
        WRITE(channel, 200000, pwritev2(end, vector, 3, -1, 0));
    }
    WRITE(STREAM, 40000, send(end, buffer, size, 0));
    WRITE(STREAM, 40000, sendmsg(end, &message, 0));
    WRITE(STREAM, 40000, sendmmsg(end, batch, MESSAGE_COUNT, 0));
    WRITE(STREAM, 40000, sendfile(end, create_file(size), 0, size));
    WRITE(STREAM, 40000, sendfile(end, create_file(size), &(off_t){5}, size));
    WRITE(STREAM, 40000, splice_buffer());
    READ(STREAM, recv(end, buffer, size, MSG_WAITALL));
    READ(STREAM, recvmsg(end, &message, MSG_WAITALL));
    READ(STREAM, read_low_water_mark());
    READ(TCP, recv(end, buffer, size, MSG_WAITALL));
    READ(TCP, peek_all());
    READ(DATAGRAM, recvmmsg(end, batch, MESSAGE_COUNT, 0, 0));
    READ(TERMINAL, read(end, buffer, 4096));
    REPEAT("/dev/zero", 8 << 20, 40, read(end, buffer, size));
    REPEAT("/dev/zero", 8 << 20, 40, preadv(end, vector, 3, 0));
    REPEAT("/dev/urandom", 1 << 20, 6, readv(end, vector, 3));
    REPEAT("/dev/urandom", 1 << 20, 6, pread(end, buffer, size, 0));
    REPEAT("/dev/null", 1 << 20, 6, syscall(SYS_getrandom, buffer, size, 0));
    REPEAT("/dev/null", 4 << 20, 8, copy_file(0));
    REPEAT("/dev/null", 4 << 20, 8, copy_file(1));
    REPEAT("/usr/include", 1 << 20, 200, list_directory());
}
