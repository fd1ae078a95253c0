// Gives ONE process a wrong wall clock, by changing its private copy of the vDSO as a debugger would. The program and the machine's clock stay as they are.
//   skew run SECONDS PROGRAM ARGS...    skew set SECONDS PID (of a process begun by "skew run")
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
// mov eax,228; syscall; test edi,edi; jnz +7; add qword [rsi],SECONDS; ret
static unsigned char code[] = {0xb8,228,0,0,0, 0x0f,0x05, 0x85,0xff, 0x75,7, 0x48,0x81,0x06,0,0,0,0, 0xc3};
static int patch(int pid, int seconds, int first) {
	unsigned char *f = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime"), old[14];
	if (f[0] == 0xf3) f += 4;
	if (f[0] == 0xe9) f += 5 + *(int *)(f + 1);
	char path[64];
	unsigned long pair[2], at = 0;
	sprintf(path, "/proc/%d/auxv", pid);
	for (int fd = open(path, O_RDONLY); read(fd, pair, 16) == 16;)
		if (pair[0] == AT_SYSINFO_EHDR) at = pair[1] + ((unsigned long)f - getauxval(AT_SYSINFO_EHDR));
	sprintf(path, "/proc/%d/mem", pid);
	int fd = open(path, O_RDWR);
	memcpy(code + 14, &seconds, 4);
	if (!at || (!first && (pread(fd, old, 14, at) != 14 || memcmp(old, code, 14)))) return 1;
	return pwrite(fd, code, sizeof code, at) != sizeof code;
}
int main(int argc, char **argv) {
	if (argc < 4) return 2;
	if (getenv("SKEW_MONOTONIC")) memcpy(code + 7, "\xd1\xef", 2); // shr edi,1: the monotonic clock moves too, as in a long pause
	if (!strcmp(argv[1], "set")) return patch(atoi(argv[3]), atoi(argv[2]), 0);
	int me = getpid(), p[2], status;
	char c;
	if (pipe(p)) return 2;
	if (!fork()) {
		if (ptrace(PTRACE_SEIZE, me, 0, PTRACE_O_TRACEEXEC) || write(p[1], "x", 1) != 1) return 2;
		waitpid(me, &status, 0);
		if (patch(me, atoi(argv[2]), 1)) kill(me, SIGKILL);
		return ptrace(PTRACE_DETACH, me, 0, 0);
	}
	close(p[1]);
	prctl(PR_SET_TIMERSLACK, 2000000); // or an agent executes itself again, with a fresh vDSO
	if (read(p[0], &c, 1) == 1) execvp(argv[3], argv + 3);
	return 2;
}
