package raw

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

const minute, hour = int64(60_000), int64(3600_000)

// take writes series of which the store must refuse nothing.
func (o opened) take(t *testing.T, series ...rawclient.Series) {
	t.Helper()
	refusals, err := o.write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
}

// every returns samples from one time up to another.
func every(step, from, to int64) (samples []rawclient.Sample) {
	for at := from; at <= to; at += step {
		samples = append(samples, rawclient.Sample{T: at, F: 1})
	}
	return samples
}

// addBlock puts a block of the series "added" beside a store's own.
func addBlock(t *testing.T, dir, host string, from, to int64) string {
	samples := append(chunks.GenerateSamples(int(from), 1), chunks.GenerateSamples(int(to), 1)...)
	series := storage.NewListSeries(storetest.Series("added", host).Labels, samples)
	path, err := tsdb.CreateBlock([]storage.Series{series}, filepath.Join(dir, "tsdb"), 4*(to-from), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return path
}

func TestAMergedBlockOutlivesAFailureToDeleteItsParents(t *testing.T) {
	dir, base := t.TempDir(), (time.Now().UnixMilli()/(6*hour)-4)*6*hour
	s := open(t, dir)
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: time.Now().UnixMilli()}))
	s.take(t, storetest.Series("late", "h", every(minute, base, base+12*hour)...))
	require.NoError(t, s.db.moveLate(t.Context()))
	want := storetest.Read(t, s, "h")

	obstacle := s.db.Blocks()[1].Dir() + doomedSuffix // A directory cannot be renamed over a file.
	require.NoError(t, os.WriteFile(obstacle, nil, 0o644))
	require.ErrorContains(t, s.db.compact(t.Context(), false), "obsolete block")
	blocks, err := listBlocks(s.db.Dir())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(blocks)), func(b tsdb.BlockMeta) bool { return b.Compaction.Level > 1 }))
	s.stop()
	storetest.RequireSame(t, want, storetest.Read(t, open(t, dir), "h"))
}

func TestAnAddedBlockHidesNothingInTheLog(t *testing.T) {
	for name, hours := range map[string]int{"before the first block": 1, "after some blocks": 9} {
		t.Run(name, func(t *testing.T) {
			dir, now := t.TempDir(), time.Now().UnixMilli()
			s := open(t, dir)
			want := map[string][]rawclient.Sample{"a": writeHourly(t, s, hours)}
			s.stop()
			addBlock(t, dir, "other", now-hour, now+minute)
			for range 2 {
				s = open(t, dir)
				storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
				require.Len(t, storetest.Read(t, s, "other")["added"], 2)
				require.NoError(t, s.db.compact(t.Context(), true))
				s.stop()
			}
		})
	}
}

func TestAnAddedBlockKeepsItsValues(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	addBlock(t, dir, "h", now-hour, now)
	s := open(t, dir)
	require.Len(t, s.writeOne(t, "added", time.UnixMilli(now), -1), 1)
	require.Empty(t, s.writeOne(t, "added", time.UnixMilli(now+10), 1))
	require.Empty(t, s.writeOne(t, "added", time.UnixMilli(now+20), 1))
	require.Len(t, s.writeOne(t, "added", time.UnixMilli(now+10), 2), 1)
}

func TestARestartReadsNoMoreOfTheLogThanTheHeadHad(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	writeHourly(t, s, 9)
	from := s.db.Head().MinTime()
	s.stop()
	require.GreaterOrEqual(t, open(t, dir).db.Head().MinTime(), from/(2*hour)*2*hour)
}

func TestABlockThatCannotBeReadIsNotLeftOutOfAnswers(t *testing.T) {
	s := open(t, t.TempDir())
	writeHourly(t, s, 6)
	db := s.db
	db.users.Add(1) // so that the store does not open it again
	defer db.users.Done()
	meta := filepath.Join(db.Blocks()[0].Dir(), "meta.json")
	require.NoError(t, os.Rename(meta, meta+".away"))
	require.NoError(t, db.moveLate(t.Context()))
	_, err := s.Querier(0, rawclient.EndOfTime)
	require.Error(t, err)
	require.NoError(t, os.Rename(meta+".away", meta))
}

func TestAnAddedBlockKeepsItsValuesWheneverItWasLoaded(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir)
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
	addBlock(t, dir, "h", now-hour, now-minute)
	require.NoError(t, s.db.moveLate(t.Context()))
	for range 3 {
		require.Len(t, s.writeOne(t, "added", time.UnixMilli(now-minute), -1), 1)
		s.stop()
		s = open(t, dir)
	}
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now - 1}))
	s.stop()
	require.LessOrEqual(t, open(t, dir).db.doubtful.Load(), time.Now().UnixMilli(), "a block of late samples puts no future time in doubt")
}
