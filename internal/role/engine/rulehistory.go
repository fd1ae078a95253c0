package engine

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// ruleHistory implements ruler.StoreHistory.
type ruleHistory struct{ *Engine }

func (h ruleHistory) AsOf() int64 { return h.collector.AsOf() }

func (h ruleHistory) ChangesSince(ctx context.Context, since int64) (pane.Changes, int64, error) {
	return h.collector.ChangesSince(ctx, since)
}

func (h ruleHistory) PanesLate() bool { return h.collector.LivePanesLate() }

func (h ruleHistory) Losses(ctx context.Context) (ruler.Losses, error) {
	logs, err := h.raw.Losses(ctx)
	return lossesOf(logs), err
}

// lossesOf takes samples of any age to be from the epoch on, so that arithmetic on their times does not overflow.
func lossesOf(logs []header.Losses) (all ruler.Losses) {
	for _, log := range logs {
		all.Final = all.Final.Union(pane.Set(pane.Span{To: max(0, log.ForgottenBefore) - 1}))
		for _, gap := range log.Gaps {
			span := pane.Span{From: max(0, gap.From), To: gap.To}
			isGivenUp := gap.Final && !gap.IsRepair()
			all.Gaps = append(all.Gaps, ruler.Gap{ID: gap.ID, Span: span, Found: gap.Written, KeptUntil: max(gap.BackedUp, gap.WholeAt), IsGivenUp: isGivenUp})
			switch {
			case isGivenUp:
			case gap.Final: // A sample that was sent ahead of its time, and lost, is in no recorded point.
				all.Final = all.Final.Union(pane.Set(pane.Span{From: span.From, To: min(gap.To, gap.Written)}))
			case !gap.Mended:
				all.Unmended = all.Unmended.Union(pane.Set(span))
			}
		}
	}
	return all
}
