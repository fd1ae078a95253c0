package aggregator

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// leastPart is the least that a slice has of panes, if it gets a part of a file to itself. Each part has an entry in the index.
const leastPart = 16 << 10

// inSlices cuts large results where mergers will. The archive reads and checks whole parts, so each slice of a swath would
// otherwise cost as much as all of them. And a part that is wanted whole is sent on as it is coded.
func (a *Aggregator) inSlices(p *plan.Plan, wants []pull.Want, results []pull.Result) (parts []pull.Want, panes []pull.Result) {
	for i, want := range wants {
		ends, grid := a.puller.SliceEnds(p, want), p.Summary(want.Key).Grid
		if results[i].Bytes() < leastPart*int64(1+ends.Count(want.Span)) {
			parts, panes = append(parts, want), append(panes, results[i])
			continue
		}
		for from := want.Span.From; from <= want.Span.To; {
			part := want
			end := ends.Next(from - 1)
			part.Span = grid.Snap(pane.Span{From: from, To: min(end, want.Span.To)})
			if !part.Span.Empty() {
				parts, panes = append(parts, part), append(panes, results[i].Slice(part.Span))
			}
			from = end + 1
		}
	}
	return parts, panes
}
