package raw

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func (o opened) pulseAt(t *testing.T, at int64) {
	m := pulse
	m.Position = plan.Position(at)
	_, err := o.write(t.Context(), nil, &m)
	require.NoError(t, err)
}

func (o opened) lastPulse(t *testing.T) (last int64) {
	q, err := o.Querier(0, rawclient.EndOfTime)
	require.NoError(t, err)
	defer q.Close()
	for set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__terrace_writer", pulse.Writer)); set.Next(); {
		for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
			last = it.AtT()
		}
	}
	return last
}

func TestTheStoreKnowsTheControllersPulse(t *testing.T) {
	s, now := start(t, t.TempDir()), plan.Position(time.Now().UnixMilli())
	require.NoError(t, s.Pulse(t.Context(), 0, rawclient.Verdict{Position: now}))
	markers, err := s.Markers(t.Context(), pulse.Writer, 0)
	require.NoError(t, err)
	require.Len(t, markers, 1)
}

func flip(t *testing.T, path string, at, bit int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[at] ^= 1 << bit
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

// Whatever a flipped bit takes arrived after the last pulse that is left, and the rest stays.
func TestDamageInALogIsReportedAsALoss(t *testing.T) {
	const writes = 40
	made, first := t.TempDir(), time.Now().UnixMilli()-writes*minute
	s := open(t, made)
	for i := range int64(writes) {
		if i == writes/2 { // A start begins a new segment.
			s.stop()
			s = open(t, made)
		}
		s.pulseAt(t, first+i*minute)
		s.take(t, storetest.Series("live", "h", rawclient.Sample{T: first + i*minute}))
		s.take(t, storetest.Series(fmt.Sprint("late", i), "h", rawclient.Sample{T: first - 5*hour}))
	}
	crashed := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(crashed, os.DirFS(made)))
	for i, segment := range []string{"wal/00000000", "wal/00000001", "wbl/*"} {
		t.Run(segment, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, os.CopyFS(dir, os.DirFS(crashed)))
			paths, err := filepath.Glob(filepath.Join(dir, "tsdb", segment))
			require.NoError(t, err)
			flip(t, paths[len(paths)-1], 400+i, 2)
			for range 2 {
				s := open(t, dir)
				held, last := storetest.Read(t, s, "h"), s.lastPulse(t)
				require.Less(t, last, first+(writes-1)*minute)
				require.Greater(t, last, first-hour)
				for at := first; at < last; at += minute {
					_, found := rawclient.Find(held["live"], at)
					require.True(t, found)
					require.Contains(t, held, fmt.Sprint("late", (at-first)/minute))
				}
				require.GreaterOrEqual(t, len(held["live"]), writes/2)
				s.stop()
			}
			s := open(t, dir)
			s.pulseAt(t, first+writes*minute)
			require.Equal(t, first+writes*minute, s.lastPulse(t))
		})
	}
}

func TestReadersWaitForTheLeaderAfterDamage(t *testing.T) {
	for name, at := range map[string]int{"before the first pulse": 5, "later": 400} {
		t.Run(name, func(t *testing.T) {
			dir, now := t.TempDir(), time.Now().UnixMilli()
			s := open(t, dir)
			s.take(t, storetest.Series("first", "h", rawclient.Sample{T: now - hour}))
			for i := range int64(40) {
				_, err := s.write(t.Context(), nil, new(rawclient.Verdict{Clear: true, Position: plan.Position(now - (40-i)*minute)}.Marker()))
				require.NoError(t, err)
			}
			s.stop()
			flip(t, filepath.Join(dir, "tsdb", "wal", "00000000"), at, 2)
			why, _ := (&standing{store: open(t, dir)}).doubt(t.Context())
			require.Contains(t, why, "no controller has checked it")
		})
	}
}

func TestDamageThatAReopeningFindsEndsTheRun(t *testing.T) {
	dir, first := t.TempDir(), time.Now().UnixMilli()-40*minute
	s := open(t, dir)
	for i := range int64(40) {
		s.pulseAt(t, first+i*minute)
	}
	s.stop()

	running, err := openStore(dir, defaultRetention, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	openings := 0
	err = running.run(ctx, func() {
		if openings++; openings > 1 {
			cancel()
			return
		}
		flip(t, filepath.Join(dir, "tsdb", "wal", "00000000"), 400, 2)
		running.db.logs.fail(syscall.EIO)
	})
	require.ErrorIs(t, err, ErrDamaged)
	require.Less(t, open(t, dir).lastPulse(t), first+39*minute, "the next run reports the loss")
}

func TestNoFlippedBitPassesForACrash(t *testing.T) {
	log, err := wlog.New(nil, nil, t.TempDir(), compression.Snappy)
	require.NoError(t, err)
	defer log.Close()
	random := rand.New(rand.NewPCG(1, 1))
	const records = 4
	for n := range records {
		samples := make([]record.RefSample, 1+4*(n%2))
		samples[0].V = random.Float64()
		require.NoError(t, log.Log(new(record.Encoder).Samples(samples, nil)))
	}
	data, err := os.ReadFile(wlog.SegmentName(log.Dir(), 0))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "segment")
	read := func(data []byte) (found headlog.Flaw, kept int) {
		require.NoError(t, os.WriteFile(path, data, 0o644))
		found, err := headlog.Read(path, func([]byte, bool) error { kept++; return nil })
		require.NoError(t, err)
		return found, kept
	}
	zeroed, _ := read(append(make([]byte, 20), data[20:]...))
	require.Equal(t, headlog.Damaged, zeroed)
	zeroed, _ = read(append(make([]byte, headlog.PageBytes), data...))
	require.Equal(t, headlog.Damaged, zeroed)
	_, err = headlog.Read(path, func(_ []byte, afterDamage bool) error {
		require.True(t, afterDamage, "the loss is dated by the last pulse before the zeros")
		return nil
	})
	require.NoError(t, err)
	zeroed, _ = read(make([]byte, headlog.PageBytes))
	require.Equal(t, headlog.Unfinished, zeroed, "which is damage unless the segment is the newest")
	for at := range data {
		found, _ := read(data[:at])
		require.NotEqual(t, headlog.Damaged, found, "cut at %d", at)
		for bit := range 8 {
			data[at] ^= 1 << bit
			if found, kept := read(data); kept < records {
				require.Equal(t, headlog.Damaged, found, "bit %d of byte %d", bit, at)
			}
			data[at] ^= 1 << bit
		}
	}
}

// This pins the words in which the TSDB says that it is about to cut its log.
func TestTheTSDBCutsNoLogUnnoted(t *testing.T) {
	dir, full := t.TempDir(), errors.New("no room for the note")
	segment := wlog.SegmentName(filepath.Join(dir, "wal"), 0)
	require.NoError(t, os.MkdirAll(filepath.Dir(segment), 0o777))
	require.NoError(t, os.WriteFile(segment, []byte("\x01\x00\x04 not a record"), 0o644))
	log := tsdbLog{Handler: slog.DiscardHandler, fail: func(error) {}, cutsLog: func() error { return full }}
	_, err := log.open(dir, nil, tsdbOptions(defaultRetention, 0))
	require.ErrorIs(t, err, full)
	require.FileExists(t, segment)

	// A directory opens like a file, and then fails to read.
	require.NoError(t, errors.Join(os.Remove(segment), os.Mkdir(segment, 0o777)))
	log.cutsLog = func() error { return nil }
	_, err = log.open(dir, nil, tsdbOptions(defaultRetention, 0))
	require.ErrorIs(t, err, syscall.EISDIR)
	require.FileExists(t, wlog.SegmentName(filepath.Dir(segment), 1), "the later segments stay")
}

func TestARecordThatACrashCutsAtAPagesEndIsNoDamage(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, dir, compression.None)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Log(bytes.Repeat([]byte{1}, 3*headlog.PageBytes)), log.Close()))
	require.NoError(t, os.Truncate(wlog.SegmentName(dir, 0), 2*headlog.PageBytes))
	found, err := headlog.Read(wlog.SegmentName(dir, 0), func([]byte, bool) error { return nil })
	require.NoError(t, err)
	require.Equal(t, headlog.Unfinished, found)
}
