package agent

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// probeLife is how long a probe serves the retries of a claim.
	probeLife = 5 * time.Minute
	// claimPatience is how long a refill waits for a claim that would make it needless.
	claimPatience = 30 * time.Second
	// anyHistory is more than any plan reads, such as one that this agent has yet to see.
	anyHistory = int64(365 * 24 * time.Hour / time.Millisecond)
)

// probe is whether the raw store had samples of a source before the member wrote it.
//
// It is best made before the claim, because from the claim on readers ask for the source, and until its holding is whole
// they are answered from the raw store. It counts only if the claim is the source's first, so no member wrote in between.
type probe struct {
	// span is what a holding is to have. The probe looks further back.
	span  pane.Span
	found bool
	at    time.Time
}

// probe returns a probe of each source. The caller holds the enrolling gate.
func (a *Agent) probe(ctx context.Context, sources []plan.Source) (map[plan.Source]probe, error) {
	c := a.claims
	probes := map[plan.Source]probe{}
	var unknown []plan.Source
	c.mu.Lock()
	maps.DeleteFunc(c.probes, func(_ plan.Source, p probe) bool { return time.Since(p.at) > probeLife })
	for _, source := range sources {
		if p, ok := c.probes[source]; ok {
			probes[source] = p
		} else {
			unknown = append(unknown, source)
		}
	}
	c.mu.Unlock()
	if len(unknown) == 0 {
		return probes, nil
	}

	a.mu.Lock()
	p := probe{span: a.holdings.wanted()}
	a.mu.Unlock()
	// Only labels are asked for: a store that does not stream would otherwise gather days of samples.
	hints := storage.SelectHints{Start: a.wall.now() - anyHistory, End: p.span.To, Func: "series", Limit: 1}
	err := scan(ctx, a.opts.Raw, evaluate.Select(a.sourceLabels, unknown), hints, func(storage.Series) error {
		p.found = true
		return errEnough
	})
	if err != nil {
		return nil, fmt.Errorf("looking for its earlier samples in the raw store: %w", err)
	}
	p.at = time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, source := range unknown {
		probes[source], c.probes[source] = p, p
	}
	return probes, nil
}

// welcome acts on the probes of sources that are new to their roster. If one found nothing, which is usual,
// the source's history is complete at once. Otherwise its first marker covers all of it.
func (a *Agent) welcome(ctx context.Context, fresh []gap) error {
	probes, err := a.probe(ctx, sourcesOf(fresh))
	if err != nil {
		return err
	}
	a.claims.mu.Lock()
	defer a.claims.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(fresh) > 0 && len(fresh) == len(a.holdings.Sources) {
		a.unsynced = checkpointSamples // A crash before the first checkpoint would cost a refill of days of nothing.
	}
	for _, g := range fresh {
		p := probes[g.source]
		if !p.found {
			a.holdings.gain(g.source, g.round, p.span)
			continue
		}
		all := pane.Set(pane.Span{From: a.wall.now() - anyHistory, To: a.wall.now() + maxAhead})
		a.claims.update([]plan.Source{g.source}, func(cl *claim) { cl.Found = all })
	}
	return nil
}

// awaitsBlank reports whether a claim is under way for a source that the raw store has nothing of. The caller holds mu.
func (c *claims) awaitsBlank(source plan.Source) bool {
	p, ok := c.probes[source]
	return ok && !p.found && time.Since(p.at) < claimPatience
}
