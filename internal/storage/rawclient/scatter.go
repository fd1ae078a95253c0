package rawclient

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A sender that writes straight to the store has one URL, which is mostly not that of the ring that its series belong in.

// Scatter has reads of a host or an instance ask every ring if scattered says so. It is called before the client is used.
func (r *Remote) Scatter(scattered func(plan.Source) bool) {
	for _, ring := range r.rings {
		ring.scattered = scattered
	}
}

// Misplaced returns the hosts and instances that have series since a time in another ring than their own, sorted.
func (r *Remote) Misplaced(ctx context.Context, from int64) ([]plan.Source, error) {
	found, err := each(ctx, r.rings, func(ctx context.Context, here *ring) (misplaced []plan.Source, _ error) {
		querier, matchers := &remoteQuerier{remote: here.remote, from: from, to: EndOfTime}, []*labels.Matcher(nil)
		for _, name := range plan.DefaultSourceLabels() {
			if len(matchers) > 0 {
				matchers = append(matchers, labels.MustNewMatcher(labels.MatchNotEqual, name, ""))
			}
			values, _, err := querier.LabelValues(ctx, name, nil, matchers...)
			if err != nil {
				return nil, err
			}
			for _, value := range values {
				if r.rings.of(value) != here {
					misplaced = append(misplaced, plan.Source(name+"="+value))
				}
			}
			matchers = []*labels.Matcher{equal(name, "")}
		}
		return misplaced, nil
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(found...)))), err
}
