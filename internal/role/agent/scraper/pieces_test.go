package scraper

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const largeSeries, largeBuckets = 70_000, 7

// largeTarget plays the loop of a target of histograms, for a scraper that does not run.
type largeTarget struct {
	*Scraper
	account *memory.Account
	log     bytes.Buffer
	refs    [largeSeries]storage.SeriesRef
	at      int64
}

func newLargeTarget(t *testing.T, writePieces series.WritePieces) *largeTarget {
	write := func(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
		return writePieces(ctx, func(visit func([]series.Series) error) error { return visit(all) })
	}
	b := newBench(t, func(int64) string { return "" })
	l := &largeTarget{account: memory.New(256 << 20), at: time.Now().UnixMilli()}
	var err error
	l.Scraper, err = New(t.Context(), Options{
		Config: b.config, Dir: t.TempDir(), BufferBytes: 1 << 30, Source: ownSource, Write: write, WritePieces: writePieces, Newest: b.newest,
		Account: l.account, Log: slog.New(slog.NewTextHandler(&l.log, nil)), Metrics: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	return l
}

func (l *largeTarget) scrape(ctx context.Context) error {
	l.at++
	a := l.collector.AppenderV2(ctx)
	for i, ref := range l.refs {
		name := labels.FromStrings("__name__", "m_bucket", "le", fmt.Sprint(i%largeBuckets), "pod", fmt.Sprint(strings.Repeat("x", 100), i/largeBuckets))
		var err error
		l.refs[i], err = a.Append(ref, name, 0, l.at, 1, nil, nil, storage.AppendV2Options{})
		if err != nil {
			_ = a.Rollback()
			return err
		}
	}
	return a.Commit()
}

// crowd has other requests take so many MiB.
func (l *largeTarget) crowd(t *testing.T, mebibytes int) {
	for range mebibytes {
		require.NoError(t, l.account.Open(memory.Upkeep, func(error) {}).Add(1<<20))
	}
}

func TestALargeScrapeIsOneChargedWrite(t *testing.T) {
	for name, taken := range map[string]int{"it fits": 0, "it does not": 140} {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			l := newLargeTarget(t, func(ctx context.Context, pieces series.Pieces) ([]series.Refusal, error) {
				defer stop()
				written := 0
				require.NoError(t, pieces(func(piece []series.Series) error {
					require.Greater(t, memory.HoldOf(ctx).Bytes(), int64(series.Bytes(piece...)))
					written += len(piece)
					return nil
				}))
				require.Equal(t, largeSeries, written)
				return nil, nil
			})
			require.NoError(t, l.scrape(ctx))
			require.Len(t, l.outbox.spool.from(0), 1, "a full spool or a crash must not leave a part")
			l.crowd(t, taken)
			_, err := l.outbox.check(ctx)
			require.NoError(t, err)
			l.outbox.run(ctx)
			require.EqualValues(t, taken<<20, l.account.Usage().Held)
		})
	}
}

func TestOnlyNewSeriesAreChargedForCachesAndARefusalIsLogged(t *testing.T) {
	l := newLargeTarget(t, nil)
	require.NoError(t, l.scrape(t.Context()))
	l.crowd(t, 150)
	require.NoError(t, l.scrape(t.Context()))
	l.crowd(t, 40)
	require.ErrorIs(t, l.scrape(t.Context()), memory.ErrShort)
	require.Contains(t, l.log.String(), "--max-memory")
}

func TestAScrapeWaitsForTheMemoryThatTheLastOnesWriteHolds(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writing := make(chan struct{})
	var l *largeTarget
	l = newLargeTarget(t, func(context.Context, series.Pieces) ([]series.Refusal, error) {
		defer stop()
		refusals := l.account.Usage().Refusals
		close(writing)
		for l.account.Usage().Refusals == refusals && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return nil, nil
	})
	require.NoError(t, l.scrape(ctx))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { l.outbox.run(ctx) })
	<-writing
	l.crowd(t, 190-int(l.account.Usage().Held>>20))
	require.NoError(t, l.scrape(ctx))
	require.NotZero(t, l.account.Usage().Refusals)
}
