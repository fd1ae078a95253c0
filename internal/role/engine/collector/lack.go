package collector

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// lack is the past panes of a strand that are to be pulled.
type lack struct {
	byLedger map[*ledger]pane.Spans
	all      pane.Spans
}

// lacking returns the panes of a strand that are this lane's to pull, for one need. The caller holds the lock.
func (l *lane) lacking(s *heldStrand, n need, stage stage) (found lack) {
	for _, b := range s.unfinished {
		for _, held := range b.ledgers {
			if n == outdated && len(held.stale) == 0 || l.isResting(held) || stage != staged && l.awaitsNewest(held) {
				continue
			}
			lacks := l.lacks(held, stage)
			switch {
			case len(lacks) == 0 && l.age >= coarse:
				held.problem[l.age] = nil // Another lane has brought the panes, and this one may never pull again.
			case n == outdated:
				lacks = lacks.Intersect(held.outdated())
			case l.age == history:
				lacks = lacks.Subtract(held.outdated())
			}
			if len(lacks) == 0 {
				continue
			}
			if found.byLedger == nil {
				found.byLedger = map[*ledger]pane.Spans{}
			}
			found.byLedger[held], found.all = lacks, found.all.Union(lacks)
		}
	}
	return found
}

// lacks returns the past panes of a summary that are this lane's to pull. The caller holds the lock.
func (l *lane) lacks(held *ledger, stage stage) pane.Spans {
	b, share := held.bundle, l.share(held)
	if held.fresh.Covers(share) {
		return nil
	}
	needed := held.needed(share)
	if len(needed) == 0 || stage != staged && b.awaitsCopy(l.through) {
		return nil
	}
	absent, firstPass := needed.Subtract(held.coarse), b.firstPassSpans(share, stage)
	if l.age == coarse {
		return absent.Intersect(firstPass)
	}
	rest := absent.Subtract(firstPass)
	// The first pass leaves the seconds after its last step. They go with the second, which spares every agent a call.
	// But once repairs have replaced all of the first pass, a summary is ready only when it is whole, and the second waits for that.
	var ends pane.Spans
	if stage != whole && b.strand.HasCoarse && len(held.coarse)+len(firstPass) > 0 {
		ends = slices.DeleteFunc(slices.Clone(rest), hasCoarseStep).Subtract(held.outdated())
	}
	if l.age == fine {
		return needed.Intersect(held.coarse).Union(ends)
	}
	return rest.Subtract(ends)
}

// outdated returns the panes that a repair brings: the stale ones, and those that a stale coarse pane stands for.
func (l *ledger) outdated() pane.Spans {
	stale := spansOf(l.stale)
	if len(stale) == 0 || !l.bundle.strand.HasCoarse {
		return stale
	}
	return stale.Union(coarseMinutes(stale))
}

// sharingMetrics returns the strand's bundles that read a metric of some lacking summary. The same writes have most likely
// made them stale too. With any other, one team's late sample would have every agent called.
func (s *heldStrand) sharingMetrics(lacking lack) []*plan.Summary {
	metrics, own, bundles := map[string]bool{}, map[int]bool{}, map[int]bool{}
	for l := range lacking.byLedger {
		own[l.summary.Key.Summary] = true
		for _, metric := range l.summary.Metrics {
			metrics[metric] = true
		}
	}
	shares := func(summary *plan.Summary) bool {
		return own[summary.Key.Summary] || slices.ContainsFunc(summary.Metrics, func(metric string) bool { return metrics[metric] })
	}
	for _, summary := range s.Summaries {
		if summary.Bundle.Number != 0 && shares(summary) {
			bundles[summary.Bundle.Number] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.Summaries), func(summary *plan.Summary) bool { return !shares(summary) && !bundles[summary.Bundle.Number] })
}
