package collector

import (
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// holdingCollector holds summaries 0, 1 and so on of generation 1, with the given reservations.
func holdingCollector(reserved ...plan.Reservation) *Collector {
	g := &generation{plan: &plan.Plan{}, byKey: map[pane.Key]*ledger{}}
	for i, r := range reserved {
		s := &plan.Summary{Key: pane.Key{Generation: 1, Summary: i}, Grid: pane.Grid{10}, Reserved: map[plan.Tier]plan.Reservation{plan.Engine: r}}
		l := &ledger{summary: s, revisions: newRevisions()}
		g.ledgers, g.byKey[s.Key] = append(g.ledgers, l), l
	}
	return &Collector{clock: clock.New(time.Now), generations: map[uint64]*generation{1: g}}
}

// A receiver takes one reply for one pull. A pane that landed alone since the last round may have a write that its bundle lacks.
func TestOnlyPanesThatARoundFoundUntouchedAreExported(t *testing.T) {
	c := holdingCollector(plan.Reservation{})
	l, all := c.generations[1].ledgers[0], pane.Span{From: 1, To: 100}
	l.beginFetch(all).publish()
	l.recordLanding(all, landing{at: time.Now().Add(-time.Minute), pull: 1})
	c.asOf = time.Now().Add(-time.Second).UnixMilli()
	l.markStale(pane.OfAll(pane.Span{From: 20, To: 20}), c.asOf)
	l.recordLanding(pane.Span{From: 51, To: 60}, newLanding())

	exported := func() pane.Spans { return c.confirmedPanes(0, []pull.Want{{Key: l.summary.Key, Span: all}})[0].spans }
	require.Equal(t, pane.Spans{{From: 1, To: 10}, {From: 21, To: 50}, {From: 61, To: 100}}, exported())
	c.asOf = time.Now().Add(time.Second).UnixMilli()
	require.Equal(t, pane.Spans{{From: 1, To: 10}, {From: 21, To: 100}}, exported())
}

func TestAnExportStaysChargedUntilItsRequestEnds(t *testing.T) {
	c := holdingCollector(plan.Reservation{})
	l, all := c.generations[1].ledgers[0], pane.Span{From: 1, To: 1000}
	s := l.summary
	s.Kind, s.Labels = plan.Sum, []string{"g"}
	b := summary.NewBuilder(s, s.Grid.Times(all))
	for g := range 1000 {
		ref, _ := b.Series(labels.FromStrings("g", strconv.Itoa(g)))
		for i := range s.Grid.Times(all) {
			b.Add(ref, i, 1)
		}
	}
	block, err := b.Block()
	require.NoError(t, err)
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, store.Put(s, [][]*summary.Block{{block}}))
	l.beginFetch(all).publish()
	l.panes, c.asOf = store.Pin(s.Key), time.Now().UnixMilli()

	wants := []pull.Want{{Key: s.Key, Span: all}}
	account := memory.New(6 * block.Bytes())
	first, second := account.Open(memory.Upkeep, func(error) {}), account.Open(memory.Upkeep, func(error) {})
	pieces, err := c.exportPanes(first, 0, wants)
	require.NoError(t, err)
	require.Len(t, pieces, 1)
	_, err = c.exportPanes(second, 0, wants)
	require.True(t, wire.Is(err, wire.Busy), err)
	first.Close()
	_, err = c.exportPanes(second, 0, wants)
	require.NoError(t, err)
}

func TestCopiesThatAreTakenOverShrinkTheSharedRoom(t *testing.T) {
	for own, part := range map[int64]float64{100: 1, 500: 1, 550: 0.5, 600: 0} {
		c := holdingCollector(plan.Reservation{Bytes: own / 2, Shared: 100}, plan.Reservation{Bytes: own / 2, Shared: 40})
		c.budget = 800
		require.Equal(t, part, c.sharedPart(), own)
	}
}

func TestACopyLeavesAFifthOfTheSlowerLink(t *testing.T) {
	slow, fast, unstated := plan.Node{LinkMbits: 100}, plan.Node{LinkMbits: 10_000}, plan.Node{}
	require.EqualValues(t, 10e6, copyRate(fast, slow, 24<<20))
	require.EqualValues(t, 1e9, copyRate(fast, fast, 24<<20))
	require.EqualValues(t, 48<<20, copyRate(fast, unstated, 24<<20))
	require.Zero(t, copyRate(unstated, unstated, 0))
}
