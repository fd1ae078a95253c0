package raw

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"
)

func TestABlockFromAClockThatWasFarAheadExpiresNoOther(t *testing.T) {
	const day = 24 * time.Hour
	dir := t.TempDir()
	block := func(from, to time.Duration) string {
		var run []chunks.Sample
		for _, offset := range []time.Duration{from, to} {
			run = append(run, chunks.GenerateSamples(int(time.Now().Add(offset).UnixMilli()), 1)...)
		}
		series := storage.NewListSeries(labels.FromStrings("__name__", "m"), run)
		path, err := tsdb.CreateBlock([]storage.Series{series}, filepath.Join(dir, "tsdb"), (100 * day).Milliseconds(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return path
	}
	old, edge, recent := block(-40*day, -37*day), block(-37*day, -34*day), block(-34*day, -day)
	block(-day, -time.Hour)
	block(365*day, 365*day+5*time.Hour)

	open(t, dir).stop()
	require.NoDirExists(t, old)
	require.DirExists(t, edge)
	require.DirExists(t, recent)
}
