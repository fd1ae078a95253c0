package samplelog

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// refuseForScope refuses a source that the writer's certificate lacks. It looks at none of the source's samples, so the
// writer cannot test a guess at one. It makes no record, so the writer does not become one of the source's.
func (p *Pending) refuseForScope(w *Write, g *group) error {
	cause := fmt.Sprintf("the certificate of the agent %s is not for %.200q; send it to another agent, or see terrace certs --sources", w.Writer.ID, g.source)
	if w.Mending {
		// An agent never resends a sample that was refused. After an error it still owes it, until its certificate is widened.
		return wire.Errorf(wire.Denied, "%s", cause)
	}
	p.OutOfScope = g.source
	if g.continuation != nil {
		// The writer then spells the series out, and each gets its refusal.
		p.Outcomes = append(p.Outcomes, Outcome{Source: g.source, Stale: true})
		return nil
	}
	for _, index := range g.indexes {
		p.refusals = append(p.refusals, series.Refusal{Series: index, Times: series.Times(w.Series[index].Samples), Cause: cause, Kind: series.KindInvalid})
	}
	return nil
}

// withinScope returns a write's series without those that are refused for its scope. Metadata that comes alone has no source.
func (l *Log) withinScope(w *Write) []series.Series {
	isRefused := func(s series.Series) bool {
		return !s.Metadata.IsEmpty() && len(s.Samples) > 0 && !w.Scope.Has(string(l.sourceLabels.Of(s.Labels)))
	}
	if !slices.ContainsFunc(w.Series, isRefused) {
		return w.Series
	}
	return slices.DeleteFunc(slices.Clone(w.Series), isRefused)
}
