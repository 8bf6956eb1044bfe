package harness

// ListenerSource is a program that runs its arguments under a seccomp filter with a listener, as WSL 2 can. The filter allows every call.
const ListenerSource = `#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
	struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
	if (geteuid() && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)) return 125;
	int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){1, &allow});
	if (listener < 0 || fcntl(listener, F_SETFD, 0)) return 125;
	execvp(arguments[1], arguments + 1);
	return 127;
}`
