package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	dormantEvery, lapseEvery = 30 * time.Second, 5 * time.Minute
	// markerReaders is how many members' markers are read at once. The store's client joins such reads.
	markerReaders = 200
)

// sighted is a member's newest marker, and when that was first seen.
type sighted struct {
	position plan.Position
	at       time.Time
}

// watchSilences returns a check that follows the markers of some members, and passes on how long each has stored none.
// It goes by the monotonic clock, since positions follow the members' own clocks. A new leader starts afresh.
func (c *controller) watchSilences(watched func(*rules.State) map[string]plan.Position, act func(context.Context, rules.Silence) error) func(context.Context) error {
	var seen map[string]sighted
	return func(ctx context.Context) error {
		var known map[string]plan.Position
		if err := c.replica.peek(func(s *rules.State) { known = watched(s) }); err != nil {
			return err
		}
		names, began := slices.Sorted(maps.Keys(known)), time.Now()
		after := func(member string) plan.Position { return max(known[member], seen[member].position) }
		later, err := c.newestMarkers(ctx, names, after)
		if err != nil {
			return err
		}
		next := make(map[string]sighted, len(names))
		for i, name := range names {
			last, ok := seen[name]
			if position := max(after(name), later[i]); !ok || position != last.position {
				last = sighted{position, time.Now()}
			}
			next[name] = last
		}
		seen = next
		for _, name := range names {
			if err := act(ctx, rules.Silence{Member: name, Newest: seen[name].position, For: began.Sub(seen[name].at)}); err != nil {
				return err
			}
		}
		return nil
	}
}

func (c *controller) lull(ctx context.Context, silence rules.Silence) error {
	var unsettled []plan.Source
	if err := c.replica.peek(func(s *rules.State) { unsettled = s.Unsettled(silence) }); err != nil {
		return err
	}
	return c.changeEach(ctx, unsettled, func(ch *rules.Change, some []plan.Source) { ch.Lull(silence, some) })
}

func (c *controller) lapsing(s *rules.State) map[string]plan.Position {
	return s.Lapsing(c.reports.within(recent).Late())
}

func (c *controller) lapse(ctx context.Context, silence rules.Silence) error {
	var lapses bool
	if err := c.replica.peek(func(s *rules.State) { lapses = s.Lapses(silence) }); err != nil || !lapses {
		return err
	}
	return c.do(ctx, func(ch *rules.Change) { ch.Lapse(silence) })
}

// newestMarkers is newestMarker for each of some members.
func (c *controller) newestMarkers(ctx context.Context, members []string, after func(string) plan.Position) ([]plan.Position, error) {
	newest := make([]plan.Position, len(members))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(markerReaders)
	for i, member := range members {
		reads.Go(func() (err error) {
			newest[i], err = c.newestMarker(ctx, member, after(member))
			return err
		})
	}
	return newest, reads.Wait()
}
