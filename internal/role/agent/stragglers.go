package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// A foreign store cannot be told to ignore a push that has timed out. If that arrives once the store has room again, it stores
// samples that the agent was refused. So for as long as it may be on its way, their times are refilled and marked again and again.
const (
	// stragglerLife is longer than Linux goes on sending the data of a connection.
	stragglerLife  = int64(20 * time.Minute / time.Millisecond)
	stragglerEvery = 30 * time.Second
)

// stragglers is where such a push may yet store samples, and until when.
type stragglers struct {
	Spans map[plan.Source]pane.Span
	Until int64
}

// expect adds the times of a source's refused samples.
func (s *stragglers) expect(source plan.Source, span pane.Span, now int64) {
	if s.Spans == nil {
		s.Spans = map[plan.Source]pane.Span{}
	}
	if earlier, ok := s.Spans[source]; ok {
		span = pane.Set(span, earlier).Hull()
	}
	s.Spans[source], s.Until = span, now+stragglerLife
}

func (a *Agent) runStragglers(ctx context.Context) {
	for await.Sleep(ctx, stragglerEvery) {
		a.mu.Lock()
		expected, until, last := maps.Clone(a.holdings.Stragglers.Spans), a.holdings.Stragglers.Until, a.wall.now() > a.holdings.Stragglers.Until
		a.mu.Unlock()
		if len(expected) == 0 || a.copyAgain(ctx, expected) != nil {
			continue
		}
		a.mu.Lock()
		if last && a.holdings.Stragglers.Until == until {
			a.holdings.Stragglers = stragglers{}
		}
		a.mu.Unlock()
	}
}

// copyAgain has the keeper refill a span of each source, and tells readers that the samples there have changed.
// The marker follows the loss, so no pane that is built for it comes from the copy as it was. Only ctx makes it give up.
func (a *Agent) copyAgain(ctx context.Context, spans map[plan.Source]pane.Span) error {
	a.mu.Lock()
	for source, span := range spans {
		a.holdings.loseOf(source, span)
	}
	a.mu.Unlock()
	a.chores.Send()
	for {
		_, err := a.submit(ctx, &request{mark: pane.Set(slices.Collect(maps.Values(spans))...)})
		if err == nil || !await.Sleep(ctx, troublePause) {
			return err
		}
	}
}
