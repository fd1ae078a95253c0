package early

import (
	"os"
	"syscall"
)

const (
	// timerSlack is how many nanoseconds late the kernel may end a thread's sleep. With the usual 50 µs, the Go
	// runtime's monitor thread wakes fifty times after each request, which is a tenth of an agent's time.
	timerSlack = 2_000_000
	// ownProcessors marks a GOMAXPROCS that relax set, and the user did not.
	ownProcessors = "TERRACE_OWN_GOMAXPROCS"
)

// relax gives all threads the timer slack. A thread can set only its own, and the monitor thread is running
// already, so the program is executed again in this process. That runtime also starts with one processor,
// and not with the memory for one a core. If any step fails, the agent merely costs more.
func relax() {
	if slack, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0); errno != 0 || slack >= timerSlack {
		if os.Getenv(ownProcessors) != "" {
			_, _ = os.Unsetenv(ownProcessors), os.Unsetenv("GOMAXPROCS") // neither fails on Linux
		}
		return
	}
	// The kernel ignores the setting for a real-time thread, so it is read back: otherwise this would never end.
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, timerSlack, 0)
	slack, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	program, err := os.Executable()
	if slack != timerSlack || err != nil {
		return
	}
	env := os.Environ()
	if _, set := os.LookupEnv("GOMAXPROCS"); !set {
		env = append(env, "GOMAXPROCS=1", ownProcessors+"=1")
	}
	_ = syscall.Exec(program, os.Args, env) //nolint:gosec // it is this program, with its own arguments
}
