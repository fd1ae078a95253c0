package rawclient_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestCortexShowsADayOfSecondsThatWasSentTwice(t *testing.T) {
	t.Parallel()
	store, err := rawclient.Dial(cortextest.Start(t).Direct)
	require.NoError(t, err)
	now := time.Now().UnixMilli()
	var day []rawclient.Sample
	for i := range int64(86_000) {
		day = append(day, rawclient.Sample{T: now - 26*3_600_000 + i*1000, F: float64(i)})
	}
	day = append(day, rawclient.Sample{T: now})
	write := func(host string, samples []rawclient.Sample) {
		series := []rawclient.Series{storetest.Series("x", host, samples...)}
		refusals, err := store.WriteChecked(t.Context(), series, rawclient.Encode(series))
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	write("twice", day[len(day)-1:])
	write("twice", day)
	write("twice", day)
	require.Len(t, storetest.Read(t, store, "twice")["x"], len(day))
	storetest.RequireSame(t, map[string][]rawclient.Sample{"x": day}, storetest.Read(t, store, "twice"))
}

// This is why an agent's second sending of a long series waits.
func TestCortexsOwnAPIShowsADayOfSecondsThatWasSentAgainAfterItsBlocks(t *testing.T) {
	t.Parallel()
	ring := cortextest.Start(t)
	store, err := rawclient.Dial(ring.Direct)
	require.NoError(t, err)
	now := time.Now().UnixMilli()
	var day []rawclient.Sample
	for i := range int64(86_000) {
		day = append(day, rawclient.Sample{T: now - 26*3_600_000 + i*1000, F: float64(i)})
	}
	writeRuns(t, store, "day", []rawclient.Sample{{T: now}}, day)
	ring.Flush()
	writeRuns(t, store, "day", day)
	for base := range strings.SplitSeq(ring.Direct.URL, ",") {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, base+"/api/v1/query?query="+url.QueryEscape("count_over_time(x[26h] offset 1h)"), nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), `,"86000"]`)
	}
}

// tenASecond fills the block that is so many before the present one.
func tenASecond(back int64) (samples []rawclient.Sample) {
	from := rawclient.BlockOf(time.Now().UnixMilli()).From - back*rawclient.BlockSpan
	for i := range int64(71_990) {
		samples = append(samples, rawclient.Sample{T: from + 100*i})
	}
	return samples
}

func writeRuns(t *testing.T, store *rawclient.Remote, host string, runs ...[]rawclient.Sample) {
	for _, run := range runs {
		series := []rawclient.Series{storetest.Series("x", host, run...)}
		refusals, err := store.WriteChecked(t.Context(), series, rawclient.Encode(series))
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
}

func TestCortexShowsADenseSeriesThatWasSentTwice(t *testing.T) {
	t.Parallel()
	store, err := rawclient.Dial(cortextest.Start(t).Direct)
	require.NoError(t, err)
	// A ring's first samples are in order, however old. One chunk of late ones then overlaps them all.
	live := tenASecond(1)
	writeRuns(t, store, "live", live, []rawclient.Sample{live[0], live[len(live)-2]})
	late := tenASecond(2)
	writeRuns(t, store, "late", late, late)
	for host, want := range map[string][]rawclient.Sample{"live": live, "late": late} {
		got := storetest.Read(t, store, host)["x"]
		assert.Equal(t, len(want), len(got), host) //nolint:testifylint // Len would print them all
		assert.True(t, slices.Equal(rawclient.Times(want), rawclient.Times(got)), host)
	}
}

func TestAnIngesterAtItsLimitStillTakesTheSeriesThatItHas(t *testing.T) {
	t.Parallel()
	store, err := rawclient.Dial(cortextest.Start(t, "-ingester.instance-limits.max-series=3").Direct)
	require.NoError(t, err)
	now := time.Now().UnixMilli()
	scrape := func(n int, at int64) (all []rawclient.Series) {
		for i := range n {
			all = append(all, storetest.Series(fmt.Sprint("m", i), "web", rawclient.Sample{T: at}))
		}
		return all
	}
	refusals, err := store.Write(t.Context(), scrape(3, now-1), nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
	refusals, err = store.Write(t.Context(), scrape(5, now), nil)
	require.NoError(t, err)
	require.Equal(t, map[int][]int64{3: {now}, 4: {now}}, storetest.Refused(refusals))
	require.True(t, refusals[0].AtSeriesLimit())
	both := []rawclient.Sample{{T: now - 1}, {T: now}}
	storetest.RequireSame(t, map[string][]rawclient.Sample{"m0": both, "m1": both, "m2": both}, storetest.Read(t, store, "web"))
}
