package aggregator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Live panes and short repairs come a few at a time. This file archives them from the cache, once a window of them is whole and has settled.

// fetched is the windows of a bundle of which agents have evaluated some panes since the archive last looked.
type fetched struct {
	plan *plan.Plan
	// wants have no spans.
	wants []pull.Want
	ends  map[int64]bool
}

// distinct returns a bundle's wants without their spans, and a key for that list.
func distinct(p *plan.Plan, bundle []pull.Want) (key string, wants []pull.Want) {
	byKey := map[string]pull.Want{}
	for _, want := range bundle {
		want.Span = pane.Span{}
		byKey[fmt.Sprint(want)] = want
	}
	keys := slices.Sorted(maps.Keys(byKey))
	for _, key := range keys {
		wants = append(wants, byKey[key])
	}
	return fmt.Sprint(p.ID, strings.Join(keys, "")), wants
}

// noteFetched has the archive look at the windows of wants.
func (s *shard) noteFetched(p *plan.Plan, wants []pull.Want) {
	bundles := s.archivable(p, wants)
	oldest := s.clock().Add(-archiveSpan).UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest = max(oldest, s.table.firstSample()) // No agent is asked for a pane before that.
	for _, bundle := range bundles {
		key, all := distinct(p, pull.Pick(wants, bundle))
		for _, want := range pull.Pick(wants, bundle) {
			for end := (pane.Grid{window}).Next(max(want.Span.From, oldest) - 1); !want.Coarse && end-window < want.Span.To; end += window {
				if s.fetched[key] == nil {
					s.fetched[key] = &fetched{p, all, map[int64]bool{}}
				}
				s.fetched[key].ends[end] = true
			}
		}
	}
}

// archiveFetched writes the fetched windows that have settled, and are whole in the cache.
func (s *shard) archiveFetched(ctx context.Context) {
	historyEnd := s.historyEnd()
	s.mu.Lock()
	due := map[string]*fetched{}
	for key, f := range s.fetched {
		due[key] = &fetched{f.plan, f.wants, maps.Clone(f.ends)}
		maps.DeleteFunc(due[key].ends, func(end int64, _ bool) bool { return end > historyEnd })
		maps.DeleteFunc(f.ends, func(end int64, _ bool) bool { return end <= historyEnd })
		if len(f.ends) == 0 {
			delete(s.fetched, key)
		}
	}
	s.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(due)) {
		for _, end := range slices.Sorted(maps.Keys(due[key].ends)) {
			s.archiveWindow(ctx, due[key], end)
		}
	}
}

func (s *shard) archiveWindow(ctx context.Context, f *fetched, end int64) {
	wants := slices.Clone(f.wants)
	for i, want := range wants {
		wants[i].Span = f.plan.Summary(want.Key).Grid.Snap(windowSpan(end))
	}
	wants = slices.DeleteFunc(wants, func(want pull.Want) bool { return want.Span.Empty() })
	if len(s.unarchived(f.plan, wants)) == 0 {
		return
	}
	// Under the shard's lock no round ends, so the cache and the archive are at the same cursor.
	s.mu.Lock()
	results, whole := s.cache.Peek(f.plan, wants)
	var at place
	s.archive.mu.Lock()
	if sh := s.archive.current(s.id, s.stamp.View); sh != nil && whole {
		at, sh.Reflects = sh.enter(f.plan, wants, pane.Spans{windowSpan(end)}, s.clock()), s.history.positions()
	}
	s.archive.mu.Unlock()
	s.mu.Unlock()
	if at.file == nil {
		return
	}
	for i, result := range results {
		// Live panes came a few at a time, each few with all the keys.
		if len(result.Blocks) > 1 {
			child := func(context.Context, *plan.Plan, []pull.Want) []pull.Result { return []pull.Result{result} }
			if joined := s.room.Gather(ctx, f.plan, wants[i:i+1], []pull.Fetch{child}, 1, mergeShard)[0]; joined.Err == nil {
				results[i] = joined
			}
		}
	}
	hold := s.account.Open(memory.Upkeep, func(error) {})
	defer hold.Close()
	s.noteWrite(s.archive.write(hold, at, wants, results))
}
