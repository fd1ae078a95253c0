package early

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestMain plays an agent, which reports its set-up as a new thread sees it.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "agent" {
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	go func() {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Printf("%d %d %q %q %q", slack, runtime.GOMAXPROCS(0), os.Getenv("GOMAXPROCS"), os.Getenv(ownProcessors), os.Args[1:])
		os.Exit(0)
	}()
	select {}
}

func TestAnAgentGetsSlackAndKeepsItsSettings(t *testing.T) {
	program, err := os.Executable()
	require.NoError(t, err)
	for env, want := range map[string]string{
		"HOME=/":       `2000000 1 "" "" ["agent" "--id" "a b"]`,
		"GOMAXPROCS=3": `2000000 3 "3" "" ["agent" "--id" "a b"]`,
	} {
		agent := exec.CommandContext(t.Context(), program, "agent", "--id", "a b")
		agent.Env = []string{env}
		out, err := agent.Output()
		require.NoError(t, err)
		require.Equal(t, want, string(out))
	}
}
