package raw

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// stalled is a store whose reads never start, though it can estimate them.
type stalled struct {
	*rawclient.Remote
	noop storage.Querier
}

func (s stalled) Querier(int64, int64) (storage.Querier, error) { return stalledQuerier{s.noop}, nil }

type stalledQuerier struct{ storage.Querier }

func (stalledQuerier) Select(ctx context.Context, _ bool, _ *storage.SelectHints, _ ...*labels.Matcher) storage.SeriesSet {
	<-ctx.Done()
	return storage.ErrSeriesSet(ctx.Err())
}

func TestSizeOfARead(t *testing.T) {
	// Series live for uneven times, as pods do. The older samples are late, and a restart moves them to blocks.
	dir, now, random := t.TempDir(), time.Now().UnixMilli(), rand.New(rand.NewPCG(1, 2))
	all := make([]rawclient.Series, 6000)
	for i := range all {
		all[i].Labels = labels.FromStrings("__name__", "m"+strconv.Itoa(i%2), "host", "a", "i", strconv.Itoa(i))
		for age, length := int64(random.IntN(200)), 1+random.IntN(60); age >= 0 && length > 0; age, length = age-1, length-1 {
			all[i].Samples = append(all[i].Samples, rawclient.Sample{T: now - age*60_000, F: 1})
		}
	}
	store := start(t, dir)
	_, err := store.Write(t.Context(), nil, &rawclient.Marker{Writer: "w", Position: plan.Position(now)})
	require.NoError(t, err)
	refusals, err := store.Write(t.Context(), all, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
	store.stop()
	store = start(t, dir)

	for _, minutes := range []int64{5, 45, 150, 1000} {
		from := now - minutes*60_000
		var series, samples float64
		for i := 0; i < len(all); i += 2 {
			first, _ := rawclient.Find(all[i].Samples, from)
			series, samples = series+float64(min(1, len(all[i].Samples)-first)), samples+float64(len(all[i].Samples)-first)
		}
		gotSeries, gotSamples, err := store.Size(t.Context(), from, now, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m0")})
		require.NoError(t, err)
		require.LessOrEqual(t, float64(gotSamples), samples, minutes)
		require.Greater(t, float64(gotSamples), 0.5*samples, minutes)
		require.LessOrEqual(t, float64(gotSeries), series, minutes)
		require.Greater(t, float64(gotSeries), series/3, minutes)
	}

	request := query.Request{Query: "count(count_over_time(m0[1d]))", Start: now, End: now}
	for flag, limits := range map[string]query.Limits{"max-series": {RawSeries: 500}, "max-samples": {RawSamples: 20_000}} {
		_, err := query.New(nil, stalled{store.Remote, storage.NoopQuerier()}, limits, nil).Query(t.Context(), request)
		require.Equal(t, query.Unavailable, query.FailureOf(err))
		require.ErrorContains(t, err, flag)
	}
	_, err = query.New(nil, stalled{store.Remote, storage.NoopQuerier()}, query.Limits{RawSeries: 3000, Timeout: 400 * time.Millisecond}, nil).Query(t.Context(), request)
	require.NotContains(t, err.Error(), "max-", "a read within the limits is left to run")
}
