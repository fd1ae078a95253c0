package raw

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func takeDirect(t *testing.T, l *directList, marked string) rawclient.DirectWrites {
	writes, err := l.take(plan.DefaultSourceLabels(), marked)
	require.NoError(t, err)
	return writes
}

func TestADirectWriteIsListedFromItsEndUntilItIsMarked(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	l, err := openDirectList(dir)
	require.NoError(t, err)
	send := func(host string, at int64, meanwhile func()) {
		_, err := l.noting(func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error) {
			meanwhile()
			return nil, nil
		})(t.Context(), []rawclient.Series{{Labels: labels.FromStrings("host", host), Samples: []rawclient.Sample{{T: at}}}})
		require.NoError(t, err)
	}
	const odd = "a \"b\"\n"
	send(odd, now-3_600_000, func() {
		require.Empty(t, takeDirect(t, l, "").Changed)
		crashed, err := openDirectList(dir)
		require.NoError(t, err)
		require.True(t, pane.Set(takeDirect(t, crashed, "").Changed["host="+odd]).Has(now-3_600_000))
	})
	first := takeDirect(t, l, "")
	require.Equal(t, map[plan.Source]pane.Span{"host=" + odd: {From: now - 3_600_000, To: now - 3_600_000}}, first.Changed)
	again := takeDirect(t, l, "another leader's")
	require.Equal(t, first.Changed, again.Changed)

	send(odd, now, func() {})
	second := takeDirect(t, l, again.Token)
	require.Equal(t, map[plan.Source]pane.Span{"host=" + odd: {From: now, To: now}}, second.Changed)
	require.Positive(t, l.waiting())
	require.Empty(t, takeDirect(t, l, second.Token).Changed)
	require.Zero(t, l.waiting())
}

func TestAnAddedBlockIsADirectWriteUntilTheCatalogKnows(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.Mkdir(filepath.Join(dir, "tsdb"), 0o700))
	add := func(host string) string {
		time.Sleep(2 * time.Millisecond)
		series := storage.NewListSeries(labels.FromStrings("__name__", "m", "host", host), chunks.GenerateSamples(1000, 3))
		path, err := tsdb.CreateBlock([]storage.Series{series}, filepath.Join(dir, "tsdb"), 0, log)
		require.NoError(t, err)
		return filepath.Base(path)
	}
	start := func() (own *ownBlocks, listed map[plan.Source]pane.Span) {
		own = findOwnBlocks(dir, log)
		l, err := openDirectList(t.TempDir())
		own.direct = l
		require.NoError(t, errors.Join(err, own.listAdded(t.Context())))
		return own, takeDirect(t, l, "").Changed
	}
	add("of an earlier release")
	own, _ := start()
	own.produce(nil, namedWithin, func() []string { return []string{add("own")} })
	add("added")
	want := map[plan.Source]pane.Span{"host=added": {From: 1000, To: 1003}}
	own.produce(nil, namedWithin, func() []string {
		name := add("written just before a kill")
		_, listed := start()
		require.Equal(t, want, listed)
		return []string{name}
	})

	own, listed := start()
	require.Equal(t, want, listed)
	own.adopt(time.Second)
	require.EqualValues(t, 1000, own.count(2*time.Second))
	own.adopt(time.Second)
	require.EqualValues(t, 1000, own.count(3*time.Second))
	own.adopt(2 * time.Second)
	require.Zero(t, own.count(4*time.Second))
	_, listed = start()
	require.Empty(t, listed)
}
