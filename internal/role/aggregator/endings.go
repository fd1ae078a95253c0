package aggregator

import (
	"context"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// This file gives silences its facts, from the roster and the raw store.

// A search for endings reads ever longer spans of the past, in milliseconds. It begins as far ahead as samples are accepted.
const searchAhead, firstSearch, longestSearch = 10 * 60_000, 20 * 60_000, 60 * 60_000

// sightings returns what a round has learned of each contributor of a view.
func sightings(v view, learned []news) []sighting {
	all := make([]sighting, len(learned))
	for i, c := range v.contributors {
		all[i] = sighting{sources: c.sourceNames(), progress: learned[i].behind, changed: learned[i].changed.Times()}
		all[i].unheardWriter = slices.ContainsFunc(c.writers, func(w *writer) bool { return !w.answered && w.resting() })
	}
	return all
}

// removedSources returns the sources whose last agents have all been removed.
func removedSources(roster *plan.Roster) map[plan.Source]bool {
	gone := map[string]bool{}
	for _, m := range roster.Members {
		if m.Removed {
			gone[m.Name] = true
		}
	}
	if len(gone) == 0 {
		return nil
	}
	removed := map[plan.Source]bool{}
	for _, e := range roster.Sources {
		// These are when the removed agents and the others last held the source.
		var goneUntil, othersUntil int64
		for _, claim := range e.Claims {
			until := claim.Released
			if until == 0 {
				until = math.MaxInt64
			}
			if gone[claim.Member] {
				goneUntil = max(goneUntil, until)
			} else if claim.Member != plan.DirectWriter {
				othersUntil = max(othersUntil, until)
			}
		}
		if goneUntil > othersUntil {
			removed[e.Source] = true
		}
	}
	return removed
}

// findEndings is silences.find. It searches backwards for the last scrape of each source that left series open.
// What a ruler has written for the source since does not end the search.
func (a *Aggregator) findEndings(ctx context.Context, sources []plan.Source, from int64) (map[plan.Source]evaluate.Ending, error) {
	ctx = schedule.With(ctx, schedule.Repair)
	endings := map[plan.Source]evaluate.Ending{}
	lately := a.now().Add(-restAfter).UnixMilli()
	to, width := a.now().UnixMilli()+searchAhead, int64(firstSearch)
	for len(sources) > 0 && to >= from {
		start := max(from, to-width+1)
		// An ending takes in the series that were still live at the last sample.
		span := pane.Span{From: start - census.BehindFor, To: to}
		found, err := inTurn(ctx, a.standIns.queue, lightRead, func() (map[plan.Source]evaluate.Ending, error) {
			return evaluate.Endings(ctx, a.standIns.raw, a.follower.Catalog().SourceLabels, sources, span)
		})
		if err != nil {
			return nil, err
		}
		stopped := map[plan.Source]bool{}
		for source, metrics := range found {
			if endings[source] == nil {
				endings[source] = evaluate.Ending{}
			}
			for metric, ending := range metrics {
				if ending.Newest >= max(start, endings[source][metric].Newest) {
					endings[source][metric] = ending
					stopped[source] = stopped[source] || ending.Open() && !ending.Recorded && ending.Unended < lately
				}
			}
		}
		sources = slices.DeleteFunc(slices.Clone(sources), func(source plan.Source) bool { return stopped[source] })
		to, width = start-1, min(2*width, longestSearch)
	}
	return endings, nil
}
