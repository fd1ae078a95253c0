package engine

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// keptCensuses covers the rounds of the default max_lag.
	keptCensuses = 8
	// A raw answer asks the raw store about at most mostRechecked sources, for at most recheckTimeout.
	// Past either, or while recheckAtOnce others ask, the last round's count stands.
	mostRechecked, recheckAtOnce = 500, 4
	recheckTimeout               = 500 * time.Millisecond
)

// census is the sources that one round found behind at some time up to through.
type census struct {
	asOf, through int64
	behind        []pane.Progress
}

// record keeps a round's census. The caller holds the lock.
func (c *collector) record(newest census) {
	c.censuses = append(slices.Clone(c.censuses[max(0, len(c.censuses)+1-keptCensuses):]), newest)
}

// censusAt returns the last census taken by asOf, or else the oldest.
func (c *collector) censusAt(asOf int64) (found census) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, census := range c.censuses {
		if i == 0 || census.asOf <= asOf {
			found = census
		}
	}
	return found
}

var _ query.Census = (*Engine)(nil)

// SourcesBehind implements query.Census. A host that has just caught up still counts until the panes that lack
// its samples are repaired, so the census at the answer's as_of is asked as well as the newest.
func (e *Engine) SourcesBehind(selectors []pane.Selector, at, asOf int64) int {
	then, newest := e.censusAt(asOf), e.censusAt(math.MaxInt64)
	n := len(pane.Behind(newest.behind, at, selectors...))
	if then.asOf != newest.asOf {
		n = max(n, len(pane.Behind(then.behind, at, selectors...)))
	}
	return n
}

// SourcesBehindInStore implements query.Census. The last round names the suspects, and the raw store says
// which of them have caught up since.
func (e *Engine) SourcesBehindInStore(ctx context.Context, selectors []pane.Selector, at int64) int {
	last := e.censusAt(math.MaxInt64)
	suspects := pane.Behind(last.behind, at, selectors...)
	if len(suspects) == 0 || len(suspects) > mostRechecked {
		return len(suspects)
	}
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	if e.rechecks.Enter(ctx) != nil {
		return len(suspects)
	}
	defer e.rechecks.Leave()
	sources := make([]plan.Source, len(suspects))
	for i, name := range suspects {
		sources[i] = plan.Source(name)
	}
	progress, err := evaluate.Progress(ctx, e.raw, e.follower.Catalog().SourceLabels, sources, min(at, e.clock.now().UnixMilli()), selectors...)
	if err != nil {
		return len(suspects)
	}
	return len(pane.Behind(pane.Through(progress, last.through), at, nil))
}
