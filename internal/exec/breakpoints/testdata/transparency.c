// The argument selects a behavior that traps must not change. Each calls visit.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

enum { THREAD_COUNT = 200, SIGNAL_COUNT = 200 };
static volatile int signal_count, is_done;
static pthread_barrier_t barrier;

int visit(int value) { return value; }

static void count_signal(int number) { signal_count++; }

static long count_switches(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

static int is_trap_blocked(void) {
    sigset_t mask;
    sigprocmask(SIG_BLOCK, 0, &mask);
    return sigismember(&mask, SIGTRAP);
}

// The child is the first to load a library, which makes the follower look at the mappings again.
static int move_code(void) {
    void *page = (void *)((long)visit & -4096L), *copy = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int status = 0;
    memcpy(copy, page, 4096), mprotect(copy, 4096, PROT_READ | PROT_EXEC);
    if (mremap(copy, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, page) != page) return 2;
    if (fork()) wait(&status);
    return dlopen("libm.so.6", RTLD_NOW) ? visit(status != 0) : 3;
}

// Other memory takes the address of the vDSO, and must stay as it is.
static int replace_vdso(void) {
    char line[256], *start, *end;
    for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps) && !strstr(line, "[vdso]");) {}
    sscanf(line, "%p-%p", &start, &end), signal(SIGTRAP, count_signal), visit(0);
    sigset_t all, previous;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &previous);
    // A kernel may seal the vDSO.
    if (mmap(start, end - start, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != start) start = end;
    visit(0), sigprocmask(SIG_SETMASK, &previous, 0), raise(SIGTRAP);
    while (start < end && !*start) start++;
    return start != end || signal_count != 1;
}

static int create_untraced_child(void) {
    int status;
    visit(0);
    if (syscall(SYS_clone, CLONE_UNTRACED | SIGCHLD, 0, 0, 0, 0) == 0) _exit(visit(0));
    return wait(&status) < 0 || status != 0;
}

static int run_untraced(void *unused) { return visit(0); }

static int clone_untraced_child(void) {
    static char stack[1 << 16];
    int status;
    visit(0);
    return clone(run_untraced, stack + sizeof stack, CLONE_UNTRACED | SIGCHLD, 0) < 0 || wait(&status) < 0 || status != 0;
}

static void *toggle_mask(void *unused) {
    sigset_t all, previous;
    for (sigfillset(&all); !is_done;) pthread_sigmask(SIG_BLOCK, &all, &previous), pthread_sigmask(SIG_SETMASK, &previous, 0);
    return 0;
}

static int handle_traps(void) {
    pthread_t thread;
    signal(SIGTRAP, count_signal), pthread_create(&thread, 0, toggle_mask, 0);
    for (int index = 0; index < SIGNAL_COUNT; index++) raise(SIGTRAP);
    is_done = 1, pthread_join(thread, 0);
    return visit(signal_count != SIGNAL_COUNT);
}

static void *count_stops(void *unused) {
    pthread_barrier_wait(&barrier);
    return (void *)count_switches();
}

// Each ptrace stop is a voluntary context switch. The first thread must not stop for the creation of each other one.
static int create_threads(void) {
    pthread_t threads[THREAD_COUNT];
    void *switch_count;
    signal(SIGTRAP, count_signal), pthread_barrier_init(&barrier, 0, THREAD_COUNT);
    for (int index = 0; index < THREAD_COUNT; index++) pthread_create(threads + index, 0, count_stops, 0);
    pthread_join(threads[0], &switch_count);
    return visit((long)switch_count > THREAD_COUNT);
}

static void skip_instruction(int number, siginfo_t *information, void *context) {
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2;
    if (is_done) sigaddset(&((ucontext_t *)context)->uc_sigmask, SIGTRAP);
}

static void visit_in_handler(int number, siginfo_t *information, void *context) {
    visit(0), signal_count += is_trap_blocked(), skip_instruction(number, information, context);
}

// A signal costs two stops, and handlers that do block SIGTRAP keep that effect.
static int handle_signals(void) {
    struct sigaction action = {.sa_sigaction = skip_instruction, .sa_flags = SA_SIGINFO};
    sigaction(SIGILL, &action, 0);
    long switch_count = count_switches();
    for (int index = 0; index < SIGNAL_COUNT; index++) asm volatile("ud2");
    switch_count = count_switches() - switch_count;
    action.sa_sigaction = visit_in_handler, sigaddset(&action.sa_mask, SIGTRAP), sigaction(SIGILL, &action, 0);
    asm volatile("ud2; ud2" ::: "memory");
    is_done = 1;
    asm volatile("ud2" ::: "memory");
    visit(0);
    printf("%d %d %d\n", switch_count < 3 * SIGNAL_COUNT, signal_count, is_trap_blocked());
    return 0;
}

static void *wait_forever(void *unused) {
    for (;;) pause();
}

static int idle_in_threads(void) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, 1 << 16);
    for (int index = 0; index < 1000; index++) pthread_create(&(pthread_t){0}, &attributes, wait_forever, 0);
    for (dprintf(1, "ready\n");; usleep(1000)) visit(0);
}

static int spawn_children(void) {
    sigset_t none;
    sigemptyset(&none);
    for (dprintf(1, "ready\n");; visit(0)) {
        if (!vfork()) _exit(0);
        sigprocmask(SIG_BLOCK, &none, 0), wait(0);
    }
}

static int forbid_call(int number) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
}

// Only the second filter ends the breakpoints.
static int filter_calls(void) {
    sigset_t all, previous;
    signal(SIGTRAP, count_signal), sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &previous);
    if (forbid_call(SYS_reboot) || visit(0) || forbid_call(SYS_rt_sigaction) || visit(0)) return 2;
    sigprocmask(SIG_SETMASK, &previous, 0), raise(SIGTRAP);
    return signal_count != 1;
}

// Like all of musl, this function has no call frame information.
void block_signals(const sigset_t *set);
asm(".text; .type block_signals, @function; block_signals: mov %rdi, %rsi; xor %edi, %edi; xor %edx, %edx; mov $8, %r10d; mov $14, %eax; syscall; ret\n"
    ".size block_signals, . - block_signals");

static int block_without_frames(void) {
    sigset_t all;
    visit(0), sigfillset(&all), block_signals(&all), visit(0);
    return !is_trap_blocked();
}

static int inherit_ignored_trap(void) {
    signal(SIGTRAP, SIG_IGN);
    return visit(system("kill -TRAP $$") != 0);
}

static int block_in_generated_code(void) {
    const char code[] = "\x48\x89\xfe\x31\xff\x31\xd2\x41\xba\x08\0\0\0\xb8\x0e\0\0\0\x0f\x05\xc3"; // block_signals
    void (*copy)(const sigset_t *) = memcpy(mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, sizeof code);
    sigset_t all;
    visit(0), sigfillset(&all), copy(&all), visit(0);
    return !is_trap_blocked();
}

int main(int count, char **arguments) {
#define RUN(name) \
    if (!strcmp(arguments[1], #name)) return name();
    RUN(move_code) RUN(replace_vdso) RUN(create_untraced_child) RUN(clone_untraced_child) RUN(handle_traps) RUN(create_threads) RUN(handle_signals) RUN(idle_in_threads)
    RUN(spawn_children) RUN(inherit_ignored_trap) RUN(block_in_generated_code) RUN(filter_calls) RUN(block_without_frames)
    return visit(0);
}
