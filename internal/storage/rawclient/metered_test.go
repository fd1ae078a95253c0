package rawclient

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// refuser answers every request as Cortex does one that is over its limit.
type refuser struct{ requests int }

func (r *refuser) RoundTrip(request *http.Request) (*http.Response, error) {
	r.requests++
	text := "the query hit the max number of series limit (limit: 100000 series)"
	return &http.Response{StatusCode: http.StatusBadRequest, Request: request, Body: io.NopCloser(strings.NewReader(text))}, nil
}

func TestCostlyReadsAreRememberedAndPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := Dial(Config{URL: "http://a;http://b;http://c", WriteURL: "http://a;http://b;http://c"})
		require.NoError(t, err)
		store := new(refuser)
		for _, r := range client.rings {
			r.remote.client = &http.Client{Transport: store}
			r.verified.Store(new(time.Now()))
		}
		paced := client.Metered()
		queue := schedule.New(schedule.Config{Store: schedule.Resource{Cores: 2, Lanes: []schedule.Lane{{Slots: 1, Limit: time.Second}, {Slots: 1}}}}).Store
		// read returns how many requests it made, and how long it waited.
		read := func(length time.Duration, m *labels.Matcher) (int, time.Duration) {
			before, start := store.requests, time.Now()
			q, err := paced.Querier(start.Add(-length).UnixMilli(), start.UnixMilli())
			require.NoError(t, err)
			defer q.Close()
			require.NoError(t, queue.Do(t.Context(), schedule.Work{Cost: time.Second, Metered: !Narrow([]*labels.Matcher{m})}, func(ctx context.Context) {
				require.True(t, wire.Is(q.Select(ctx, false, nil, m).Err(), wire.TooLarge))
			}))
			return store.requests - before, time.Since(start)
		}
		requests := func(length time.Duration) int {
			n, _ := read(length, equal("__name__", "x"))
			return n
		}
		require.Equal(t, 1, requests(time.Hour), "one ring's refusal spares the others")
		time.Sleep(time.Minute)
		require.Zero(t, requests(time.Hour))
		require.Zero(t, requests(2*time.Hour))
		now := time.Now().UnixMilli()
		require.Error(t, paced.Refused(0, now, nil, []*labels.Matcher{equal("__name__", "x")}))
		require.NoError(t, paced.Refused(0, now, nil, []*labels.Matcher{equal("__name__", "z")}))
		require.Equal(t, 1, requests(time.Minute), "a shorter read may fit")
		time.Sleep(refusalLife + time.Second)
		require.Equal(t, 1, requests(time.Hour))

		var waited time.Duration
		for i := range 20 {
			_, waited = read(time.Hour, equal("__name__", strings.Repeat("y", i+1)))
		}
		require.Equal(t, refusalCost/2, waited)
		_, waited = read(time.Hour, equal("host", "a"))
		require.Zero(t, waited, "a read of one host never waits")
	})
}

func TestAStoreGatewaysLimitIsNoOutage(t *testing.T) {
	err := asTooLarge(&statusError{status: http.StatusInternalServerError, place: "cortex", text: "rpc error: code = Aborted desc = exceeded series limit: limit 50 violated (got 100)"})
	require.True(t, wire.Is(err, wire.TooLarge), err)
}

func TestASeriesThatIsTooLargeForGRPCIsNoOutage(t *testing.T) {
	err := asTooLarge(&statusError{status: http.StatusBadRequest, place: "cortex", text: "rpc error: code = ResourceExhausted desc = trying to send message larger than max (135583819 vs. 104857600)"})
	require.True(t, wire.Is(err, wire.TooLarge), err)
}
