package load

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

func TestMixHasGrafanasShapes(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 0)), time.UnixMilli(1_800_000_012_345)
	panels, steps := map[string]bool{}, map[int64]bool{}
	for range 10_000 {
		r := Mix{fleet.Dashboard(), 500, 24 * time.Hour}.Draw(random, now)
		panels[r.Panel], steps[r.Step] = true, true
		if r.Step == 0 {
			require.Equal(t, now.UnixMilli(), r.End)
		} else {
			require.Zero(t, r.Start%r.Step+r.End%r.Step)
			require.Less(t, now.UnixMilli()-r.End, r.Step)
		}

		short := Mix{fleet.Dashboard(), 500, time.Hour}.Draw(random, now)
		require.LessOrEqual(t, short.End-short.Start, time.Hour.Milliseconds())
		require.NotContains(t, short.Expr, "[21600s]")
	}
	require.Len(t, panels, len(fleet.Dashboard()))
	require.Equal(t, map[int64]bool{0: true, 15_000: true, 20_000: true, 30_000: true, 60_000: true}, steps)
}

func TestScheduleDoesNotWaitForAnswers(t *testing.T) {
	// The server answers nothing until 20 requests are waiting, which a closed loop would never reach.
	var waiting atomic.Int64
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if waiting.Add(1) == 20 {
			close(release)
		}
		<-release
		_, _ = w.Write([]byte("same"))
	}))
	defer server.Close()
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer broken.Close()

	dir := t.TempDir()
	log, err := CreateLog(dir)
	require.NoError(t, err)
	require.NoError(t, Drive(t.Context(), Config{
		Engines: []string{server.URL, broken.URL}, PerSecond: 500, Duration: 100 * time.Millisecond,
		Draw: Mix{fleet.Dashboard(), 5, time.Hour}.Draw,
	}, log))
	require.NoError(t, log.Save())
	require.NoError(t, log.Close())

	saved, err := OpenLog(dir)
	require.NoError(t, err)
	defer saved.Close()
	require.Equal(t, log.Answers(), saved.Answers())
	require.Len(t, saved.Answers(), int(waiting.Load()))
	rerouted := 0
	for _, a := range saved.Answers() {
		require.Equal(t, http.StatusOK, a.Status)
		require.Equal(t, Extent{0, 4}, a.Body, "equal bodies are stored once")
		require.LessOrEqual(t, a.Intended, a.Sent)
		rerouted += len(a.Rerouted)
	}
	require.Equal(t, len(saved.Answers())/2, rerouted)
	body, err := saved.Body(Extent{0, 4})
	require.NoError(t, err)
	require.Equal(t, "same", string(body))
}
