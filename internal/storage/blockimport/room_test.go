package blockimport

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

func TestAnImportWhoseSourcesCannotFitWritesNothing(t *testing.T) {
	dir := t.TempDir()
	for pod := range int64(6) {
		makeBlock(t, dir, "", floats(fmt.Sprintf(`up{host="%d"}`, pod), pod*day, 1), floats(`load{host="0"}`, pod*day, 1))
	}
	store, shown := newStore(t)
	var known plan.Source
	store.Room = &Room{
		Owners: map[int]string{0: "a", 1: "a", 2: "a"},
		Bytes:  map[string]int64{"a": 5 * samplelog.ImportedSourceBytes("host=0")},
		Known: func(_ context.Context, _ int, sources []plan.Source) ([]plan.Source, error) {
			return slices.DeleteFunc(slices.Clone(sources), func(s plan.Source) bool { return s != known }), nil
		},
	}
	_, err := prepare(t, Options{}, dir).Run(t.Context(), store, nil)
	require.ErrorContains(t, err, "raise its --max-memory")
	require.Empty(t, shown())

	known = "host=3"
	_, err = prepare(t, Options{}, dir).Run(t.Context(), store, nil)
	require.NoError(t, err)
	require.Len(t, shown(), 12)
}
