package samplelog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// drafted returns one draft of each of some numbered series of the team t.
func drafted(from, to, number int, at int64) []series.Series {
	all := numbered(from, to, at, alike("__name__", "job:x", "host", "h", "team", "t"))
	for i := range all {
		all[i].Labels = replica.Draft(all[i].Labels, "rule", number)
	}
	return all
}

func TestARecordedSeriesCountsOnceTowardsEachLimit(t *testing.T) {
	for name, limits := range map[string]cardinality.Limits{
		"team": {SeriesPerTeam: 3}, "source": {SeriesPerSource: 3}, "metric": {SeriesPerMetric: 3},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.limit(limits)
				w.put("a", numbered(0, 1, now()-1, alike("__name__", "job:x", "host", "h", "team", "t"))...) // An earlier release recorded this one.
				w.put("a", append(drafted(0, 3, 0, now()), drafted(0, 3, 1, now())...)...)
				number := 1
				w.inEveryForm(func() {
					time.Sleep(time.Second)
					number++
					require.Empty(w.t, w.write(drafted(0, 3, number, now())...), "a further draft")
					require.Empty(w.t, w.write(drafted(0, 3, 100+number, now()-3*hour)...), "a further draft of an old time")
					require.Len(w.t, w.write(drafted(3, 4, 0, now())...), 1, "a further series")
					require.EqualValues(w.t, 3, w.resources.Series())
				})

				time.Sleep(62 * time.Minute)
				require.Empty(w.t, w.write(drafted(3, 6, 0, now())...), "the first three have ended")
			})
		})
	}
}

func TestAReportCountsARecordedSeriesOnce(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		for number := range 3 {
			w.put("a", drafted(number, 10, number, now())...)
		}
		report := must(w.Cardinality(w.ctx, 10))
		require.EqualValues(w.t, 10, report.Series.Value)
		require.Equal(w.t, map[string]int64{"t": 10}, w.Teams())
		require.Contains(w.t, report.Pairs, cardinality.Count{Name: "__name__=job:x", Value: 10})
		require.Contains(w.t, report.Pairs, cardinality.Count{Name: "id=9", Value: 1})
	})
}

// The twin notes when each series last had a sample in any draft, or with no draft's label.
func TestTheActiveRecordedSeriesEqualARecount(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 12})
		random := rand.New(rand.NewPCG(3, 4))
		newest := map[int]int64{}
		for range 400 {
			time.Sleep(time.Duration(1+random.IntN(600)) * time.Second)
			id, at := random.IntN(12), now()-random.Int64N(2)*random.Int64N(2*hour)
			name := labels.FromStrings("__name__", "job:x", "team", "t", "id", fmt.Sprint(id))
			if random.IntN(5) > 0 {
				name = replica.Draft(name, fmt.Sprint("rule", random.IntN(2)), random.IntN(3))
			}
			w.put("a", series.Series{Labels: name, Samples: []series.Sample{{T: at}}})
			newest[id] = max(newest[id], at)
			if random.IntN(20) == 0 {
				w.must(w.Cut)
			}
			w.evictAppenders()

			// A series that returns is taken to have had its source's latest sample, so it may count for a while longer.
			var least, most int64
			for _, at := range newest {
				if at >= now()-hour {
					least++
				}
				if at >= now()-2*hour {
					most++
				}
			}
			require.GreaterOrEqual(w.t, w.Teams()["t"], least)
			require.LessOrEqual(w.t, w.Teams()["t"], most)
		}
	})
}

func TestAnExportsDraftsOfOneSeriesAreBounded(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 10})
		flood := func(rule string, at int64) (refused int) {
			var all []series.Series
			for number := range 1000 {
				name := replica.Draft(labels.FromStrings("__name__", "job:x", "team", "t"), rule, number)
				all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: at}}})
			}
			return len(w.write(all[:500]...)) + len(w.write(all[500:]...))
		}
		foreign := replica.ExportMark("key") + "rule"
		require.Equal(w.t, 1000-spareDrafts-10*draftsPerSeries-9, flood(foreign, now()))
		require.EqualValues(w.t, 10, w.Teams()["t"])
		require.Equal(w.t, 1000-10, flood(foreign+"2", now()-3*hour))
		require.Zero(w.t, flood("own", now()))
	})
}

// Sixty hosts return one by one, and each changes every sum. The store's own rules have been mended as often.
func TestAnExportsMendsAreRefusedOnlyAtALimitOnSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		const sums, mends = 100, 60
		mend := func(metric, rule string, number int) {
			var all []series.Series
			for i := range sums {
				name := replica.Draft(labels.FromStrings("__name__", metric, "team", "t", "service", fmt.Sprint(i)), rule, number)
				all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: now(), F: float64(number)}}})
			}
			require.Empty(w.t, w.write(all...))
		}
		for number := range mends {
			mend("own:x", "own", number)
		}
		for number := range mends {
			mend("job:x", replica.ExportMark("key")+"rule", number)
			if number == draftsPerSeries {
				require.EqualValues(w.t, 2*sums, w.Teams()["t"])
			}
		}
		require.Less(w.t, w.Teams()["t"], int64(2*sums+sums*mends/draftsPerSeries))
	})
}
