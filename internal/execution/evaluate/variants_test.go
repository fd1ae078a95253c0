package evaluate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// Prometheus fails wherever both series have two samples in the window, however far apart.
func TestAnIncreaseOfSeriesThatDifferOnlyInAUnitIsLeftToRaw(t *testing.T) {
	x := func(from, to int64, more ...string) written.Series {
		return steady(from, to, "x", append(more, "host", "a")...)
	}
	for name, c := range map[string]struct {
		series []written.Series
		// Windows of 2 hours that end from the first of these times to the second have both.
		both pane.Span
	}{
		"side by side":       {[]written.Series{x(0, 6*hour), x(0, 3*hour, "__unit__", "s")}, pane.Span{From: 0, To: 4*hour + 50*minute}},
		"an hour apart":      {[]written.Series{x(0, 2*hour), x(3*hour, 6*hour, "__unit__", "s")}, pane.Span{From: 3*hour + 10*minute, To: 3*hour + 50*minute}},
		"the plain one last": {[]written.Series{x(0, 2*hour, "__type__", "counter"), x(3*hour, 6*hour)}, pane.Span{From: 3*hour + 10*minute, To: 3*hour + 50*minute}},
		"two units":          {[]written.Series{x(0, 2*hour, "__unit__", "ms"), x(3*hour, 6*hour, "__unit__", "s")}, pane.Span{From: 3*hour + 10*minute, To: 3*hour + 50*minute}},
		"one unit":           {[]written.Series{x(0, 2*hour, "__unit__", "s", "pod", "1"), x(2*hour, 6*hour, "__unit__", "s", "pod", "2")}, pane.Span{From: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &plan.Summary{Kind: plan.Increase, Input: "x", Reach: summary.IncreaseReach(pane.DefaultGrid())}
			e := prepare(t, s)
			result := e.Panes(t.Context(), openStore(t, c.series...), hostA, []pull.Want{want(s, 0, 6*hour)})[0]
			require.Nil(t, result.Err)
			encoded, err := result.Blocks[0].MarshalBinary()
			require.NoError(t, err)
			var block summary.Block
			require.NoError(t, block.UnmarshalBinary(encoded))
			store, err := columns.Open(t.TempDir(), nil)
			require.NoError(t, err)
			require.NoError(t, store.Put(s, [][]*summary.Block{{&block}}))

			times := pane.Grid{10 * minute}.Times(pane.Span{From: start + 2*hour + 10*minute, To: start + 6*hour})
			tab, err := store.Read(plan.Read{Summary: s, Window: 2 * hour}, times)
			require.NoError(t, err)
			for _, at := range times {
				// A window that starts or ends where a series does has one sample of it, and may go either way.
				if in := c.both.Has(at - start); in || c.both.Empty() || !c.both.Has(at-start-10*minute) && !c.both.Has(at-start+10*minute) {
					require.Equal(t, in, tab.Undecided.Has(at), "at minute %d", (at-start)/minute)
				}
			}
		})
	}
}

// The host has no series on the other side, but another host may.
func TestAJoinWithDuplicatesOnItsOneSideIsLeftToRaw(t *testing.T) {
	store := openStore(t, steady(0, hour, "info", "host", "a", "version", "1"), steady(30*minute, hour, "info", "host", "a", "version", "2"))
	for _, input := range []string{`rate(x[5m]) * on (host) group_left (version) info`, `info > ignoring (version) group_right () x`, `x / on (host) info`} {
		s := &plan.Summary{Kind: plan.Sum, Input: input}
		got := read(t, s, prepare(t, s).Panes(t.Context(), store, hostA, []pull.Want{want(s, 0, hour)})[0])
		require.False(t, got.Undecided.Has(start+20*minute), input)
		require.True(t, got.Undecided.Has(start+40*minute), input)
	}
}
