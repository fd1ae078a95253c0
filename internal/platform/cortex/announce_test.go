package cortex

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestTheLeaderLearnsOfAStartBeforeCortexRuns(t *testing.T) {
	for _, empty := range []bool{true, false} {
		block := filepath.Join(replica(t, "b"), "a", "tsdb", "tenant", "block")
		var logged int64
		if !empty {
			run(t, filepath.Dir(block), map[string][]time.Duration{"up": {now, now + time.Second}})
			logged = (now + time.Second).Milliseconds()
			require.NoError(t, os.MkdirAll(block, 0o750))
			require.NoError(t, os.WriteFile(filepath.Join(block, "meta.json"), nil, 0o600))
		}
		number, err := port.Free()
		require.NoError(t, err)
		t.Setenv("HTTP_PORT", fmt.Sprint(number))
		s, err := readSettings(shipped, os.Environ())
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := s.prepare(ctx, time.Hour, 0, io.Discard)
			ended <- err
		}()

		address := "http://" + port.Address(number)
		store, err := rawclient.Dial(rawclient.Config{URL: address + "/prometheus", WriteURL: address + "/api/v1/push"})
		require.NoError(t, err)
		var seen rawclient.Machine
		require.Eventually(t, func() bool { seen = store.Machines(t.Context(), 0, false)[0]; return !seen.Silent }, time.Minute, 10*time.Millisecond)
		require.NotZero(t, seen.Started)
		require.True(t, seen.Unready)
		require.Equal(t, empty, seen.Empty)
		require.Equal(t, logged, seen.Logged)
		_, err = store.Markers(t.Context(), "w", 0)
		require.True(t, rawclient.Unavailable(err), "%v", err)
		require.NotErrorIs(t, err, rawclient.ErrAnswered, "so the call would go to another address")
		cancel()
		require.ErrorIs(t, <-ended, context.Canceled)
	}
}
