package upgrade

import (
	"context"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These tests make their input by hand. test/system/upgrade and test/system/imports upgrade the folders of real releases.

type sample struct {
	labels labels.Labels
	age    time.Duration
	value  float64
}

func load(host string, age time.Duration) sample {
	return sample{labels: labels.FromStrings("__name__", "load", "host", host), age: age}
}

func marker(writer string, age time.Duration, value float64) sample {
	return sample{labels.FromStrings("__name__", "__terrace_marker_v1", "__terrace_writer", writer), age, value}
}

func ago(age time.Duration) int64 { return time.Now().Add(-age).UnixMilli() }

// runTSDB leaves what one run of a TSDB would, in a new segment of its log.
func runTSDB(t *testing.T, dir string, samples ...sample) string {
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	var encoder record.Encoder
	for _, s := range samples {
		ref := chunks.HeadSeriesRef(s.labels.Hash() >> 1)
		require.NoError(t, log.Log(
			encoder.Series([]record.RefSeries{{Ref: ref, Labels: s.labels}}, nil),
			encoder.Samples([]record.RefSample{{Ref: ref, T: ago(s.age), V: s.value}}, nil),
		))
	}
	require.NoError(t, log.Close())
	return dir
}

func embedded(t *testing.T, samples ...sample) Folders {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/raw.format", []byte("terrace-raw 1\n"), 0o600))
	runTSDB(t, dir+"/tsdb", samples...)
	return Folders{Embedded: []string{dir}}
}

func upgradeOf(t *testing.T, from Folders, to bucket.Bucket) Upgrade {
	return Upgrade{From: from, To: to, Logs: 2, Scratch: t.TempDir(), Say: func(string) {}}
}

// contents is what the logs of a store have.
type contents struct {
	samples    map[string]int
	gaps       []pane.Span
	retentions []time.Duration
}

func contentsOf(t *testing.T, b bucket.Bucket) contents {
	stopped, err := blockimport.TakeStopped(t.Context(), b, t.TempDir())
	require.NoError(t, err)
	c := contents{samples: map[string]int{}}
	for _, log := range stopped.Logs {
		c.retentions = append(c.retentions, log.Retention())
		for _, g := range log.Objects().Applied().Gaps {
			c.gaps = append(c.gaps, pane.Span{From: g.From, To: g.To})
		}
		snapshot, err := log.Snapshot(t.Context())
		require.NoError(t, err)
		q, err := snapshot.Querier(0, math.MaxInt64)
		require.NoError(t, err)
		set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
		for set.Next() {
			samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
			require.NoError(t, err)
			c.samples[set.At().Labels().String()] = len(samples)
		}
		require.NoError(t, set.Err())
		require.NoError(t, q.Close())
	}
	require.NoError(t, stopped.Release(t.Context()))
	return c
}

func TestAfterAKillAtAnyWriteNoNodeServesUntilTheNextRunHasEnded(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		from := embedded(t, load("a", 30*time.Hour), load("a", 0), load("b", 0), load("c", 0), marker(pulseWriter, 0, 0))
		arrived := pane.Span{From: ago(time.Hour), To: ago(time.Minute)}
		lost := pane.Span{From: ago(102 * time.Hour), To: ago(-9 * time.Minute)}
		catalog := oldCatalog{queries: []plan.Query{{Expr: "sum(load)"}}}
		catalog.Catalog.SourceLabels = plan.SourceLabels{"pod", "host"}
		catalog.Catalog.Retention = (90 * 24 * time.Hour).Milliseconds()
		catalog.Catalog.Losses = []oldLoss{{Arrived: arrived, State: "lasting"}}
		want := contents{
			samples:    map[string]int{`{__name__="load", host="a"}`: 2, `{__name__="load", host="b"}`: 1, `{__name__="load", host="c"}`: 1},
			gaps:       []pane.Span{lost, lost},
			retentions: []time.Duration{90 * 24 * time.Hour, 90 * 24 * time.Hour},
		}
		kills := 0
		for allowed := int64(0); ; allowed++ {
			b := buckettest.NewMemory()
			ctx, kill := context.WithCancel(t.Context())
			var writes atomic.Int64
			u := upgradeOf(t, from, buckettest.NewFaulty(b, func(r buckettest.Request) buckettest.Fault {
				if !r.Writes() || writes.Add(1) <= allowed {
					return buckettest.Fault{}
				}
				kill()
				return buckettest.Fault{Err: buckettest.ErrInjected}
			}))
			carried := false
			u.CarryQueries = func(context.Context, *objectlog.Store, []plan.Query, uint64) error {
				carried = true
				return nil
			}
			err := u.runWith(ctx, catalog, nil)
			kill()
			ended := err == nil
			if !ended {
				kills++
				require.ErrorIs(t, Check(t.Context(), b, from.Embedded...), ErrNeeded)
				if allowed > 0 {
					require.ErrorIs(t, Check(t.Context(), b), ErrNeeded, "on another machine")
				}
				half, err := objectlog.Open(t.Context(), b)
				if err == nil {
					_, err = half.Backup(t.Context(), buckettest.NewMemory(), nil)
					require.ErrorContains(t, err, "upgrade of this store has not finished")
				}
				u.To = b
				require.NoError(t, u.runWith(t.Context(), catalog, nil))
			}
			require.NoError(t, Check(t.Context(), b, from.Embedded...))
			require.True(t, carried)
			require.Equal(t, want, contentsOf(t, b))
			store, err := objectlog.Open(t.Context(), b)
			require.NoError(t, err)
			require.Equal(t, []string{"pod", "host"}, store.Settings().SourceLabels)
			if ended {
				break
			}
		}
		require.Greater(t, kills, 20)
	})
}

func TestWhatTheEarlierReleaseStoresAfterAnUpgradeIsNotLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, b := embedded(t, load("a", time.Minute)), buckettest.NewMemory()
		u := upgradeOf(t, from, b)
		require.NoError(t, u.runWith(t.Context(), oldCatalog{}, nil))
		other := buckettest.NewMemory()
		_, err := objectlog.OpenOrCreate(t.Context(), other, objectlog.Settings{Logs: 1})
		require.NoError(t, err)
		require.ErrorIs(t, Check(t.Context(), other, from.Embedded...), ErrNeeded, "the samples went to another store")

		runTSDB(t, from.Embedded[0]+"/tsdb", load("a", 0))
		require.ErrorIs(t, Check(t.Context(), b, from.Embedded...), ErrNeeded)
		require.NoError(t, u.runWith(t.Context(), oldCatalog{}, nil))
		require.NoError(t, Check(t.Context(), b, from.Embedded...))
		require.Equal(t, map[string]int{`{__name__="load", host="a"}`: 2}, contentsOf(t, b).samples)
	})
}

func TestAClockThatIsBehindCostsNoSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		u := upgradeOf(t, embedded(t, load("a", 0), load("a", -time.Hour)), b)
		require.ErrorContains(t, u.runWith(t.Context(), oldCatalog{}, nil), "check the clock")
		require.ErrorIs(t, Check(t.Context(), b), ErrNeeded)
		time.Sleep(time.Hour)
		require.NoError(t, u.runWith(t.Context(), oldCatalog{}, nil))
		require.Equal(t, map[string]int{`{__name__="load", host="a"}`: 2}, contentsOf(t, b).samples)
	})
}

func TestSamplesThatASalvageLeavesOutBecomeAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		u := upgradeOf(t, embedded(t, load("a", 0), load("a", -time.Hour), load("b", -2*time.Hour)), b)
		lost := pane.Span{From: ago(-time.Hour), To: ago(-2 * time.Hour)}
		u.Salvage = true
		for range 2 {
			require.NoError(t, u.runWith(t.Context(), oldCatalog{}, nil))
			require.Equal(t, []pane.Span{lost, lost}, contentsOf(t, b).gaps)
		}
	})
}

func TestInputThatMayNotBeWholeIsRefusedOrBecomesAGap(t *testing.T) {
	withLoss := func(loss oldLoss) func(*testing.T, *oldCatalog) Folders {
		return func(t *testing.T, c *oldCatalog) Folders {
			c.Catalog.Losses = []oldLoss{loss}
			return embedded(t, load("a", 0))
		}
	}
	// withRings makes an ingester for each ring's number that it is given. Those of a negative one stopped an hour ago.
	withRings := func(ingesters ...int) func(*testing.T, *oldCatalog) Folders {
		return func(t *testing.T, c *oldCatalog) (from Folders) {
			c.Rings = map[int]struct{ Pulse int64 }{0: {ago(time.Second)}, 1: {ago(time.Second)}}
			for _, ring := range ingesters {
				var age time.Duration
				if ring < 0 {
					ring, age = -ring, time.Hour
				}
				stamp := marker(ringWriter, 5*time.Hour, float64(ring<<ringShift+1))
				from.Cortex = append(from.Cortex, runTSDB(t, t.TempDir(), stamp, load("a", age), marker(pulseWriter, age, 0)))
			}
			return from
		}
	}
	for name, c := range map[string]struct {
		input   func(*testing.T, *oldCatalog) Folders
		refusal string
	}{
		"an open loss":                   {withLoss(oldLoss{State: "open"}), "may have lost writes"},
		"an overdue loss":                {withLoss(oldLoss{State: "overdue"}), "may have lost writes"},
		"the check of a copied folder":   {withLoss(oldLoss{State: "open", Unwatched: true, Copied: true}), "may have lost writes"},
		"the check after any start":      {withLoss(oldLoss{State: "open", Unwatched: true}), ""},
		"the loss of one replica's copy": {withLoss(oldLoss{State: "covered"}), ""},
		"two replicas of each ring":      {withRings(1, 1, 2, 2), ""},
		"a ring is missing":              {withRings(1, 1, 1), "only 0 of the ingesters' folders of Cortex's ring 1"},
		"two replicas were down":         {withRings(1, -1, -1, 2, 2, 2), "only 1 of the ingesters' folders of Cortex's ring 0"},
		"one ring's oldest blocks are missing": {func(t *testing.T, c *oldCatalog) Folders {
			const age = 30 * 24 * time.Hour
			c.OldestStamp = ago(age)
			from := withRings(1, 1, 2, 2)(t, c)
			from.Cortex = append(from.Cortex, runTSDB(t, t.TempDir(), marker(ringWriter, age, 1<<ringShift)))
			return from
		}, "the folders of ring 1 begin at"},
		"one replica, and no pulses": {func(t *testing.T, _ *oldCatalog) Folders {
			return Folders{Cortex: []string{runTSDB(t, t.TempDir(), load("a", 0))}}
		}, "only 1 of the ingesters' folders of Cortex's ring 0"},
		"the first of two rings, and no pulses": {func(t *testing.T, _ *oldCatalog) Folders {
			samples := []sample{load("a", 0), marker(ringWriter, 0, 1<<ringShift+2)}
			return Folders{Cortex: []string{runTSDB(t, t.TempDir(), samples...), runTSDB(t, t.TempDir(), samples...)}}
		}, "only 0 of the ingesters' folders of Cortex's ring 1"},
		"a bucket is missing": {func(t *testing.T, c *oldCatalog) Folders {
			from := withRings(1, 1, 2, 2)(t, c)
			writeJSON(t, from.Cortex[0]+"/thanos.shipper.json", map[string]any{"uploaded": []string{"01ARZ3NDEKTSV4RRFFQ69G5FAV"}})
			return from
		}, "in no bucket that was given"},
		"a restored catalog": {func(t *testing.T, c *oldCatalog) Folders {
			c.Catalog.Setbacks = map[int]any{0: nil}
			return embedded(t, load("a", 0))
		}, "catalog was restored"},
		"a restored store": {func(t *testing.T, c *oldCatalog) Folders {
			c.Rings = map[int]struct{ Pulse int64 }{0: {ago(time.Second)}}
			return embedded(t, load("a", 0), marker(pulseWriter, time.Minute, 0))
		}, "an old copy"},
		"a damaged log": {func(t *testing.T, _ *oldCatalog) Folders {
			from := embedded(t, load("a", 0))
			require.NoError(t, os.WriteFile(from.Embedded[0]+"/tsdb/damaged", nil, 0o600))
			return from
		}, "records were lost"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var catalog oldCatalog
				b := buckettest.NewMemory()
				u := upgradeOf(t, c.input(t, &catalog), b)
				wantGaps := 0
				if c.refusal != "" {
					require.ErrorContains(t, u.runWith(t.Context(), catalog, nil), c.refusal)
					written, err := bucket.ListAll(t.Context(), b, "")
					require.NoError(t, err)
					require.Empty(t, written)
					u.Salvage, wantGaps = true, u.Logs
				}
				require.NoError(t, u.runWith(t.Context(), catalog, nil))
				stored := contentsOf(t, b)
				require.Len(t, stored.samples, 1)
				require.Len(t, stored.gaps, wantGaps)
			})
		})
	}
}

func TestFindTakesEachCopyOfOneTenantAndNothingElse(t *testing.T) {
	dir := t.TempDir()
	create := func(paths string) {
		for path := range strings.FieldsSeq(paths) {
			require.NoError(t, os.MkdirAll(filepath.Join(dir, path), 0o750))
		}
	}
	create(`c1/etcd/member/wal c1/etcd.damaged/member/wal c2/etcd.removed/member/wal agent/samples
		ring/a/tsdb/fake/wal ring/a/compactor/fake/B/meta.json ring/a/compactor/fake/B/index ring/a/sync/fake/B/meta.json
		ring/blocks/fake/B/meta.json ring/blocks/fake/B/index`)
	found, err := Find([]string{dir, dir + "/ring"})
	require.NoError(t, err)
	require.Equal(t, Folders{Catalogs: []string{dir + "/c1/etcd"}, Cortex: []string{dir + "/ring/a/tsdb/fake", dir + "/ring/blocks/fake"}}, found)

	create("ring/a/tsdb/other/wal")
	_, err = Find([]string{dir})
	require.ErrorContains(t, err, "different tenants")
}

func FuzzCatalog(f *testing.F) {
	f.Add([]byte{0xa0})
	f.Fuzz(func(t *testing.T, body []byte) {
		head := append([]byte{1}, snappy.Encode(nil, body)...)
		head = binary.BigEndian.AppendUint32(head, durable.Checksum(head))
		catalog, _ := decodeCatalog(map[string][]byte{"head": head})
		require.Empty(t, catalog.queries, "there is no record of a generation")
	})
}
