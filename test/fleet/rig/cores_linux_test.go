package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestAGroupOfCoresHasOneHolderAtATime(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(CoresVariable, dir)
	for _, group := range []string{"0,1", "2,3"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, group), nil, 0o600))
	}
	// With this context, a call looks at each group once.
	impatient, cancel := context.WithCancel(t.Context())
	cancel()

	first, releaseFirst, err := ReserveCores(impatient)
	require.NoError(t, err)
	second, releaseSecond, err := ReserveCores(impatient)
	require.NoError(t, err)
	require.Equal(t, []Cores{{0, 1}, {2, 3}}, []Cores{first, second})
	_, _, err = ReserveCores(impatient)
	require.ErrorIs(t, err, context.Canceled)

	require.NoError(t, releaseSecond())
	third, releaseThird, err := ReserveCores(impatient)
	require.NoError(t, err)
	require.Equal(t, second, third)
	require.NoError(t, releaseFirst())
	require.NoError(t, releaseThird())
}

func TestOnlyTheProcessThatIsSpawnedOnSomeCoresIsConfined(t *testing.T) {
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	allowed := func(cores Cores) string {
		log := filepath.Join(t.TempDir(), "log")
		child, err := cores.Spawn(exec.Command("grep", "Cpus_allowed_list", "/proc/self/status"), log)
		require.NoError(t, err)
		<-child.exited
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		return string(text)
	}

	all, one := allowed(nil), int(status.CpusAllowedList[0])
	require.Equal(t, fmt.Sprintf("Cpus_allowed_list:\t%d\n", one), allowed(Cores{one}))
	require.Equal(t, all, allowed(nil))
}
