package rawclient

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAScatteredHostIsReadFromEveryRing(t *testing.T) {
	stores := []*standard{newStandard(t), newStandard(t)}
	client := dialStandard(t, stores...)
	wrong := 1 - slices.Index(client.rings, client.rings.of("db"))
	_, err := stores[wrong].Write(t.Context(), []Series{{Labels: labels.FromStrings("__name__", "m", "host", "db"), Samples: []Sample{{T: 100}}}}, nil)
	require.NoError(t, err)
	for _, scattered := range []plan.Source{"host=other", "host=db", plan.EverySource} {
		client.Scatter((&plan.Catalog{Scattered: []plan.Source{scattered}}).IsScattered)
		q, _ := client.Querier(0, 1000)
		set := q.Select(t.Context(), true, nil, equal("host", "db"))
		require.Equal(t, scattered != "host=other", set.Next(), scattered)
		require.NoError(t, set.Err())
		require.NoError(t, q.Close())
	}
}
