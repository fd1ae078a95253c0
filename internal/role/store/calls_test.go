package store

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestAnAppendToManyLogsHasBothPositionsAndTheCallersIndexes(t *testing.T) {
	inWorld(t, 4, twoNodes, func(t *testing.T, w *world) {
		at, a := now(), w.agent("agent")
		first := a.write(point(w.hostIn(0), at, 1), point(w.hostIn(3), at, 1))
		require.Len(t, first.Receipts, 2)
		assert.Zero(t, first.Receipts[0].Previous)

		help := metadata.Metadata{Type: model.MetricTypeGauge, Help: "Words."}
		second := a.write(
			series.Series{Labels: labels.FromStrings("__name__", "m"), Metadata: help},
			series.Series{Labels: labels.FromStrings("host", w.hostIn(3)), Samples: []series.Sample{{T: at}}},
			point(w.hostIn(0), at, 1),
			point(w.hostIn(3), at, 2),
		)
		kinds := map[int]series.RefusalKind{}
		for _, refusal := range second.Refusals {
			kinds[refusal.Series] = refusal.Kind
			assert.Equal(t, []int64{at}, refusal.Times)
		}
		assert.Equal(t, map[int]series.RefusalKind{1: series.KindInvalid, 3: series.KindConflict}, kinds)
		require.Len(t, second.Receipts, 2)
		for i, receipt := range second.Receipts {
			assert.Equal(t, first.Receipts[i].Position, receipt.Previous)
		}
		described, err := w.admin().Metadata(t.Context(), "")
		require.NoError(t, err)
		assert.Equal(t, map[string][]metadata.Metadata{"m": {help}}, described)
	})
}

func TestARoundFindsChangesAndAnAgentFetchesWhatAnotherWrote(t *testing.T) {
	inWorld(t, 2, twoNodes, func(t *testing.T, w *world) {
		ctx, host := t.Context(), w.hostIn(1)
		own, ruler, aggregator := w.agent("own"), w.agent("ruler"), w.client(wire.Aggregator, "aggregator")
		first := own.write(point(host, now(), 1)).Receipts[0]
		late := now() - time.Hour.Milliseconds()
		second := ruler.write(point(host, late, 2)).Receipts[0]
		heads, err := aggregator.Heads(ctx)
		require.NoError(t, err)
		through := storeapi.PositionsOf(heads)
		require.Len(t, heads[1].Shards, 1)
		shards := []int{heads[1].Shards[0].ID}
		third := own.write(point(host, now(), 3)).Receipts[0]
		assert.Equal(t, second.Position, third.Previous)

		changes, err := aggregator.Headers(ctx, 1, storeapi.HeadersRequest{Shards: shards, After: first.Position, UpTo: through[1]})
		require.NoError(t, err)
		require.Len(t, changes, 1)
		assert.Equal(t, ruler.writer, changes[0].Writer)
		assert.Equal(t, late, changes[0].Written[0].Spans[0].From)
		roster, err := aggregator.Sources(ctx, 1, storeapi.SourcesRequest{Shards: shards, AtLeast: through[1]})
		require.NoError(t, err)
		assert.Equal(t, own.writer, roster.Sources[0].Hints[0])

		var view storeapi.View
		fetched, err := read(ctx, own.Queryable(storeapi.ReadOptions{Sources: []plan.Source{first.Source}, Observe: func(_ int, v storeapi.View) { view = v }}), everything)
		require.NoError(t, err)
		assert.Len(t, fetched[host], 3)
		assert.Equal(t, third.Position, view.Newest[first.Source])

		confirmed, err := aggregator.Confirm(ctx, 1, storeapi.ConfirmRequest{Through: through[1], Copies: []storeapi.Copy{
			{Source: first.Source},
			{Source: first.Source, Whole: first.Position, Newest: third.Position},
			{Source: first.Source, Whole: second.Position, Newest: second.Position},
			{Source: first.Source, Whole: third.Position, Newest: third.Position},
		}})
		require.NoError(t, err)
		assert.Equal(t, []bool{false, false, true, true}, confirmed.Usable)
	})
}

func TestAReadAsksOnlyTheLogsThatItsMatchersAllow(t *testing.T) {
	inWorld(t, 8, twoNodes, func(t *testing.T, w *world) {
		var sent []series.Series
		for _, set := range [][]string{{"host", w.hostIn(0), "instance", "x"}, {"host", w.hostIn(1), "instance", "x"}, {"host", w.hostIn(2)}, {"instance", "x"}, {}} {
			sent = append(sent, series.Series{Labels: labels.FromStrings(append(set, "__name__", "m")...), Samples: []series.Sample{{T: now()}}})
		}
		w.agent("agent").write(sent...)
		is := func(name, value string) *labels.Matcher { return labels.MustNewMatcher(labels.MatchEqual, name, value) }
		like := func(pattern string) *labels.Matcher {
			return labels.MustNewMatcher(labels.MatchRegexp, "host", pattern)
		}
		for _, c := range []struct {
			matchers     []*labels.Matcher
			series, logs int
		}{
			{matchers: []*labels.Matcher{everything}, series: 5, logs: 8},
			{matchers: []*labels.Matcher{is("host", w.hostIn(1))}, series: 1, logs: 1},
			{matchers: []*labels.Matcher{like(w.hostIn(0) + "|" + w.hostIn(2))}, series: 2, logs: 2},
			{matchers: []*labels.Matcher{everything, like(w.hostIn(0) + "|")}, series: 3, logs: 8},
			{matchers: []*labels.Matcher{like("(?i)H" + w.hostIn(0)[1:])}, series: 1, logs: 8},
			{matchers: []*labels.Matcher{is("instance", "x")}, series: 3, logs: 8},
			{matchers: []*labels.Matcher{is("instance", "x"), is("host", "")}, series: 1, logs: 1},
			{matchers: []*labels.Matcher{everything, is("instance", ""), is("host", "")}, series: 1, logs: 1},
		} {
			before := w.net.Count(storeapi.ReadMethod)
			found, err := read(t.Context(), w.admin(), c.matchers...)
			require.NoError(t, err)
			count := 0
			for _, samples := range found {
				count += len(samples)
			}
			assert.Equal(t, c.series, count, c.matchers)
			assert.Equal(t, c.logs, w.net.Count(storeapi.ReadMethod)-before, c.matchers)
		}
	})
}

func TestAQuerierMergesLogsInOrderAndSharesOneSnapshotOfEach(t *testing.T) {
	inWorld(t, 4, twoNodes, func(t *testing.T, w *world) {
		var sent []series.Series
		var hosts []string
		for i := range 40 {
			hosts = append(hosts, fmt.Sprintf("h%02d", i))
			sent = append(sent, point(hosts[i], now(), 1))
		}
		w.agent("agent").write(sent...)
		q, err := w.admin().Querier(0, now()+60_000)
		require.NoError(t, err)
		defer q.Close()
		hostsOf := func(set storage.SeriesSet) (found []string) {
			for set.Next() {
				found = append(found, set.At().Labels().Get("host"))
			}
			require.NoError(t, set.Err())
			return found
		}
		first, second := q.Select(t.Context(), true, nil, everything), q.Select(t.Context(), true, nil, everything)
		assert.Equal(t, hosts, hostsOf(first))
		w.agent("agent").write(point("new", now(), 1))
		assert.Equal(t, hosts, hostsOf(second))

		values, _, err := q.LabelValues(t.Context(), "host", nil, everything)
		require.NoError(t, err)
		assert.Equal(t, append(slices.Clone(hosts), "new"), values)
		values, _, err = q.LabelValues(t.Context(), "host", &storage.LabelHints{Limit: 3})
		require.NoError(t, err)
		assert.Len(t, values, 3)
		names, _, err := q.LabelNames(t.Context(), nil)
		require.NoError(t, err)
		assert.Equal(t, []string{"__name__", "host"}, names)
		assert.Len(t, hostsOf(q.Select(t.Context(), false, &storage.SelectHints{End: now(), Func: "series", Limit: 2}, everything)), 2*4)
	})
}

func TestANodesFlagDoesNotChangeABucketsRetention(t *testing.T) {
	inWorld(t, 2, oneNode, func(t *testing.T, w *world) {
		requireDays := func(days int64) {
			logs, err := w.admin().Status(t.Context())
			require.NoError(t, err)
			for _, log := range logs[:2] {
				require.Equal(t, days*86400, log.RetentionSeconds)
			}
		}
		w.config.Retention = 72 * time.Hour
		w.start("b")
		time.Sleep(time.Minute)
		require.Equal(t, 1, w.shares()["b"])
		requireDays(35)
		requireCode(t, wire.Invalid, w.admin().SetRetention(t.Context(), time.Hour))
		require.NoError(t, w.admin().SetRetention(t.Context(), 240*time.Hour))
		requireDays(10)
	})
}

func TestAFullStoreRefusesWritesAtOnceAndServesReads(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.agent("agent")
		a.write(point("h", now(), 1))
		w.nodes["a"].path.SetPlan(buckettest.Full)
		began := time.Now()
		_, err := a.try(t.Context(), point("h", now(), 2))
		require.ErrorContains(t, err, "no space")
		stored, err := read(t.Context(), w.admin(), everything)
		require.NoError(t, err)
		assert.Len(t, stored["h"], 1)
		assert.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestWritesAndHeadsGoOnWhileReadsHaveEveryTurn(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		ctx, cancel := context.WithTimeout(schedule.With(t.Context(), schedule.Query), time.Minute)
		defer cancel()
		for range 4 * runtime.GOMAXPROCS(0) {
			go func() {
				turn, _ := w.nodes["a"].admission.reads.Enter(ctx, schedule.Work{})
				defer turn.Leave()
				await.Sleep(ctx, 20*time.Second)
			}()
		}
		time.Sleep(time.Second)
		began := time.Now()
		w.agent("agent").write(point("h", now(), 1))
		_, err := w.admin().Heads(ctx)
		require.NoError(t, err)
		_, err = read(schedule.With(ctx, schedule.Live), w.admin(), everything)
		require.NoError(t, err)
		assert.Less(t, time.Since(began), 2*time.Second)
		_, err = read(ctx, w.admin(), everything)
		require.NoError(t, err)
		assert.Greater(t, time.Since(began), 10*time.Second, "a query's read waits its turn")
	})
}

func TestDecodingIsBoundedBeforeItAllocates(t *testing.T) {
	inWorld(t, 1, nil, func(t *testing.T, w *world) {
		w.ceiling = buildBytes + 8<<20
		w.start("a")
		a := w.agent("agent")
		// These take 18 bytes each once decompressed, and 24 more in memory.
		dense := point("h", now(), 1)
		dense.Samples = slices.Repeat(dense.Samples, 2_500_000)
		_, err := a.try(t.Context(), dense)
		requireCode(t, wire.TooLarge, err)
		_, err = a.Confirm(t.Context(), 0, storeapi.ConfirmRequest{Positions: make([]objectlog.Position, storeapi.MaxListed+1)})
		requireCode(t, wire.Invalid, err)
		a.write(point("h", now(), 1))
	})
}

func TestTheLatestDescriptionOfAnyLogComesFirst(t *testing.T) {
	inWorld(t, 3, oneNode, func(t *testing.T, w *world) {
		a := w.agent("agent")
		send := func(log int) {
			sent := point(w.hostIn(log), now(), 1)
			sent.Metadata = metadata.Metadata{Type: "gauge", Help: fmt.Sprint(log)}
			a.write(sent)
			time.Sleep(2 * time.Minute)
		}
		order := func() (helps string) {
			described, err := w.admin().Metadata(t.Context(), "m")
			require.NoError(t, err)
			for _, m := range described["m"] {
				helps += m.Help
			}
			return helps
		}
		send(0)
		send(2)
		send(1)
		assert.Equal(t, "120", order())
		w.nodes["a"].kill()
		w.start("a")
		assert.Equal(t, "120", order())
		time.Sleep(time.Hour)
		send(2)
		assert.Equal(t, "210", order())
	})
}
