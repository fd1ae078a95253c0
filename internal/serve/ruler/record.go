package ruler

import (
	"cmp"
	"context"
	"maps"

	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// record adds a recording rule's result to a batch.
func (g *group) record(ctx context.Context, r *rule, out *batch) error {
	if !out.hasOpenSeries {
		out.hasOpenSeries = true
		g.findOpenSeries(ctx, out)
		out.sent, out.sentErr = g.ruler.readSent(ctx, g.definition, g.specs, pane.Span{From: out.at.UnixMilli(), To: out.at.UnixMilli()})
	}
	if out.sentErr != nil {
		return out.sentErr
	}
	// Just after an edit, the time may still be an earlier version's.
	v, isCovered := g.lineage.byID[r.spec.id].versionAt(out.at.UnixMilli())
	if !isCovered {
		g.ruler.setOutcome(r, nil)
		return nil
	}
	version := rules.NewRecordingRule(v.spec.Record, v.spec.expr, v.spec.labels)
	samples, err := version.Eval(ctx, 0, out.at, g.ruler.asker(v.group, v.spec, g.writesBefore), nil, v.group.Limit)
	if err != nil {
		return err
	}
	samples, yielded := out.sent.yield(r, samples, out.at.UnixMilli())
	out.add(r, samples, cmp.Or(yielded, g.ruler.clashOf(g.key, r.spec.id)))
	return nil
}

// openSeriesShare is the part of an engine's memory that has the series which its recording rules must end.
const openSeriesShare = 8

// fitOpenSeries has the group's recording rules forget their open series if there is no room for them. Mends then end those.
func (g *group) fitOpenSeries() {
	const entryBytes = 80
	for _, r := range g.rules {
		if r.alerting != nil {
			continue
		}
		var bytes int64
		for key := range r.written {
			bytes += entryBytes + 2*int64(len(key))
		}
		if r.allowance.cover(bytes) != nil {
			r.written, bytes = seriesSet{}, 0
		}
		r.allowance.set(bytes)
	}
}

// findOpenSeries learns what other engines have left open of the group's rules, and ends the series of the rules that
// they replace at this time. If the store fails, a mend or the lookback ends those series.
func (g *group) findOpenSeries(ctx context.Context, out *batch) {
	at := out.at.UnixMilli()
	q := draftQuery{span: pane.Span{From: at, To: at}, lookback: g.lineage.lookback()}
	var takenOver []*rule
	for _, r := range g.rules {
		if r.takenOver && r.alerting == nil {
			r.takenOver = false
			takenOver = append(takenOver, r)
			q.add(g.lineage.byID[r.spec.id], nil)
		}
	}
	replaced := g.replacedAt(at)
	for _, gone := range replaced {
		q.add(gone, gone.rivals())
	}
	if len(q.ids) == 0 {
		return
	}
	ctx, release := g.ruler.charged(ctx)
	defer release()
	all, err := g.ruler.readDrafts(ctx, q)
	if err != nil {
		return
	}
	for _, r := range takenOver {
		maps.Copy(r.written, all.of(r.spec.id).openBefore(at))
	}
	for _, gone := range replaced {
		out.endOthers(gone.id, all.of(gone.id).openBefore(at), all.goingOn(at, gone.rivals()))
	}
}

// replacedAt returns the removed rules whose series end with the group's points for a time.
func (g *group) replacedAt(at int64) (replaced []*recorder) {
	for _, d := range g.lineage.versions {
		for _, gone := range d.ends {
			for _, o := range g.lineage.outputs[gone.Record] {
				if r := o.group.lineage.byID[gone.id]; o.spec == gone && gone.end == at && len(r.ends(pane.Span{From: at, To: at})) > 0 {
					replaced = append(replaced, r)
				}
			}
		}
	}
	return replaced
}
