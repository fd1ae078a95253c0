package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestAnAnswerWarnsOfTheRecordedPointsThatItMayLack(t *testing.T) {
	w := gapped(t, true)
	w.gaps = nil
	e := New(w, w, Limits{}, nil)
	e.SetHoles(func() []Hole { return []Hole{{"c_total", pane.Span{From: 2_000_000, To: now}}} })
	for _, c := range []struct {
		query    string
		at       int64
		warnings int
	}{{rates, 2_490_000, 1}, {`{service="a"}`, 2_490_000, 1}, {rates, 1_500_000, 0}, {`other`, 2_490_000, 0}} {
		warnings, err := warningsAt(t, e, Request{Query: c.query}, c.at)
		require.NoError(t, err)
		require.Len(t, warnings, c.warnings, c)
	}
}
