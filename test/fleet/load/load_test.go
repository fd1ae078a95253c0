package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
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

func TestSilentEngineLosesItsRequestsAndSlowOneKeepsThem(t *testing.T) {
	const silence = 500 * time.Millisecond
	// It takes connections and answers nothing, as a lost machine seems to on those that were open.
	lost, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer lost.Close()
	slow := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			time.Sleep(2 * silence)
		}
	}))
	defer slow.Close()

	engines := []string{"http://" + lost.Addr().String(), "http://" + lost.Addr().String() + "/too", slow.URL}
	client, log := NewClient().Balanced(engines, silence), Timings()
	defer client.Close()
	require.NoError(t, Drive(t.Context(), Config{
		Engines: engines, Client: client, PerSecond: 50, Duration: 4 * silence, Draw: Mix{fleet.Dashboard(), 5, time.Hour}.Draw,
	}, log))
	rerouted := 0
	for _, a := range log.Answers() {
		require.Equal(t, http.StatusOK, a.Status, a.Failure)
		require.Equal(t, slow.URL, a.Engine)
		rerouted += min(1, len(a.Rerouted))
	}
	require.Positive(t, rerouted)
	require.Less(t, rerouted, len(log.Answers())*6/10, "requests still go to the lost engines first")
}

func TestRunEndsOnceItsP99IsLost(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(50 * time.Millisecond) }))
	defer server.Close()
	log := Timings()
	require.NoError(t, Drive(t.Context(), Config{
		Engines: []string{server.URL}, PerSecond: 100, Duration: 20 * time.Second, GiveUp: time.Millisecond, Draw: Mix{fleet.Dashboard(), 5, time.Hour}.Draw,
	}, log))
	require.Greater(t, len(log.Answers()), 20, "1% of the planned queries must have missed")
	require.Less(t, len(log.Answers()), 1000)
}

func TestSampleKeepsEveryTailAndTotalWithinItsBudget(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	log, err := CreateSample(dir, 1<<20, time.Hour)
	require.NoError(t, err)
	var bodies []string
	for i := range 2000 {
		a := Answer{Request: Request{Total: i%10 == 0}, Status: http.StatusOK}
		noise := make([]uint64, 100)
		for j := range noise {
			noise[j] = random.Uint64()
		}
		// A label's value may look like the end of the data.
		body := fmt.Sprintf(`%s,"data":{"result":[{"metric":{"a":"b","terrace":%q}}],"x":"%v"},"infos":["i"],"terrace":{"as_of":%d}}`, Success, `,"infos":[`, noise, i)
		if i%100 == 1 {
			a.Status, body = http.StatusServiceUnavailable, fmt.Sprint("unavailable ", i)
		}
		require.NoError(t, log.Add(a, []byte(body)))
		bodies = append(bodies, body)
	}
	require.NoError(t, errors.Join(log.Save(), log.Close()))

	saved, err := OpenLog(dir)
	require.NoError(t, err)
	defer saved.Close()
	others := 0
	for i, a := range saved.Answers() {
		if a.Status == http.StatusOK {
			require.Equal(t, fmt.Sprintf(`,"infos":["i"],"terrace":{"as_of":%d}}`, i), a.Tail)
		}
		data, err := saved.Body(a.Body)
		if !a.Body.Kept() {
			require.Error(t, err)
			require.False(t, a.Total || a.Status != http.StatusOK)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, bodies[i], string(data)+a.Tail)
		if !a.Total && a.Status == http.StatusOK {
			others++
		}
	}
	require.Positive(t, others)
	require.Less(t, others, 200)
}
