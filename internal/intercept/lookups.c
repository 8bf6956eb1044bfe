//go:build ignore

// This library is preloaded into compilers and linkers on x86-64 with glibc. It looks up their paths in a LookupTable, which
// table.go describes. For a prepared path it records the use in the table, and makes a system call that the seccomp filter
// allows. Any other call is intercepted as usual, so a function that is not defined here costs time, and loses no dependency.
//
// After a change, run `go generate ./internal/intercept`.

#include <asm/unistd.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <linux/limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>

// These constants equal those of table.go and preload_linux.go.
#define TABLE_PATH "/allstop/lookups"
enum { TABLE_SIZE = 2 << 20, SLOT_COUNT = 1 << 14, FLAG_BITS = 3 };
enum { ABSENT = 1, EXAMINED = 2, READ = 4 };
static const long RECORDED_FDCWD = 0x616c7370L << 32 | (uint32_t)AT_FDCWD;

// This is realpath of glibc under another name.
char *__realpath_chk(const char *path, char *resolved, size_t resolved_size);

static uint32_t *table;

static long call_kernel(long number, long first, const void *second, long third, long fourth) {
	register long r10 __asm__("r10") = fourth;
	// A later call must not find the marker of RECORDED_FDCWD in the upper half of rdi.
	__asm__ volatile("syscall; xor %%edi, %%edi" : "+a"(number), "+D"(first) : "S"(second), "d"(third), "r"(r10) : "rcx", "r11", "memory");
	if (number >= 0) return number;
	errno = -number;
	return -1;
}

__attribute__((constructor)) static void map_table(void) {
	int descriptor = call_kernel(__NR_openat, AT_FDCWD, TABLE_PATH, O_RDONLY | O_CLOEXEC, 0);
	if (descriptor < 0) return;
	void *memory = mmap(NULL, TABLE_SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
	table = memory == MAP_FAILED ? NULL : memory;
	call_kernel(__NR_close, descriptor, NULL, 0, 0);
}

static const char *get_path(uint32_t slot) { return (const char *)table + (slot >> FLAG_BITS); }

// Sets the flag `use` in the slot of `path`, and returns that slot. Returns 0 if the agent must see the call.
static uint32_t record_use(const char *path, uint32_t use) {
	char absolute_path[2 * PATH_MAX];
	if (!table || !path || !*path) return 0;
	if (*path != '/') {
		long size = call_kernel(__NR_getcwd, (long)absolute_path, (void *)PATH_MAX, 0, 0);
		if (size < 0 || strlen(path) >= PATH_MAX) return 0;
		absolute_path[size - 1] = '/';
		strcpy(absolute_path + size, path);
		path = absolute_path;
	}
	uint32_t hash = 2166136261;  // FNV-1a
	for (const char *next = path; *next; next++) hash = (hash ^ (uint8_t)*next) * 16777619;
	for (uint32_t slot; (slot = __atomic_load_n(&table[hash % SLOT_COUNT], __ATOMIC_ACQUIRE)) != 0;) {
		if (strcmp(get_path(slot), path) != 0) {
			hash++;
		} else if (__sync_bool_compare_and_swap(&table[hash % SLOT_COUNT], slot, slot | use)) {
			return slot;
		}
	}
	return 0;
}

// Makes the system call `number`, whose arguments are AT_FDCWD, `path`, `argument` and 0.
static long look_up_path(long number, const char *path, long argument, uint32_t use) {
	uint32_t slot = record_use(path, use);
	if (slot & ABSENT) {
		errno = ENOENT;
		return -1;
	}
	return call_kernel(number, slot ? RECORDED_FDCWD : AT_FDCWD, path, argument, 0);
}

// On x86-64, the optional argument `mode` is passed like a required one.
int open(const char *path, int flags, unsigned mode) {
	if (flags & ~(O_NOCTTY | O_CLOEXEC | O_LARGEFILE)) return call_kernel(__NR_openat, AT_FDCWD, path, flags, mode);
	return look_up_path(__NR_openat, path, flags, READ);
}

int stat(const char *path, void *status) { return look_up_path(__NR_newfstatat, path, (long)status, EXAMINED); }

int access(const char *path, int mode) { return look_up_path(__NR_faccessat, path, mode, EXAMINED); }

// glibc 2.33 to 2.38 call newfstatat with an empty path, which the filter cannot tell from another path.
int fstat(int descriptor, void *status) { return call_kernel(__NR_fstat, descriptor, status, 0, 0); }

// glibc calls readlink for each component of `path`. Unlike glibc, this function leaves `resolved` unchanged after ENOENT.
char *realpath(const char *path, char *resolved) {
	if (!table || !path) return __realpath_chk(path, resolved, PATH_MAX);
	if (look_up_path(__NR_faccessat, path, 0, EXAMINED) < 0 && errno == ENOENT) return NULL;
	uint32_t slot = record_use(path, EXAMINED);
	const char *target = slot ? strchr(get_path(slot), 0) + 1 : "";
	if (!*target) return __realpath_chk(path, resolved, PATH_MAX);
	return resolved ? strcpy(resolved, target) : strdup(target);
}

int open64(const char *, int, unsigned) __attribute__((alias("open")));
int stat64(const char *, void *) __attribute__((alias("stat")));
int fstat64(int, void *) __attribute__((alias("fstat")));
