package agent

import (
	"context"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// ReplicaLabels are an agent's flags for replicated senders, such as HA pairs.
type ReplicaLabels struct {
	Replica []string `name:"replica-labels" default:"__replica__,prometheus_replica" placeholder:"LABEL" help:"Labels that tell the replicas of a sender apart. They are hidden, and the replicas count once."`
	Group   []string `name:"replica-group-labels" placeholder:"LABEL" help:"Labels that tell two HA pairs apart, besides cluster, prometheus, job, instance, host and the source's. Give all agents the same."`
}

// asStored returns the series under the labels that they are stored with.
func (a *Agent) asStored(sent []rawclient.Series) []rawclient.Series {
	scheme := replica.Scheme{Replica: a.opts.Replicas.Replica, Target: a.opts.Replicas.Group, Source: a.sourceLabels}
	if !slices.ContainsFunc(sent, func(s rawclient.Series) bool { return slices.ContainsFunc(scheme.Replica, s.Labels.Has) }) {
		return sent
	}
	stored := slices.Clone(sent) // A refusal must name a series as it was sent.
	for i := range stored {
		stored[i].Labels = scheme.Stored(stored[i].Labels)
	}
	return stored
}

// submitWithBeats is submit for a request that may have replicas' samples. Their beats are stored in the same batch.
func (a *Agent) submitWithBeats(ctx context.Context, r *request) ([]rawclient.Refusal, error) {
	sent := len(r.series)
	r.series = append(slices.Clip(r.series), replica.Beats(r.series)...)
	refusals, err := a.submit(ctx, r)
	ofBeats := func(refusal rawclient.Refusal) bool { return refusal.Series >= sent }
	for _, refusal := range refusals {
		if ofBeats(refusal) && refusal.ForNow && !refusal.AtSeriesLimit() {
			return nil, fmt.Errorf("the raw store could not note which replica has these samples: %s", refusal.Cause)
		}
	}
	return slices.DeleteFunc(refusals, ofBeats), err
}

// touched returns the times at which reads may change with the batch's samples in some spans.
func (b *batch) touched(written ...pane.Span) pane.Spans {
	if !replica.HasCopies(b.series) {
		return pane.Set(written...)
	}
	var spans []pane.Span
	for _, span := range written {
		spans = append(spans, replica.Touched(span))
	}
	return pane.Set(spans...)
}

// withReplicas widens some needs by the times at which replicas' samples would matter. If the store has any, their beats matter too.
func (a *Agent) withReplicas(needs []need) []need {
	from := int64(rawclient.EndOfTime)
	for _, n := range needs {
		from = min(from, replica.CopySpan(n.span).From)
	}
	widen := replica.Needed
	_ = a.local.use(func(store Samples) error { // A damaged store may have had any.
		if !store.MayHaveCopies(from) {
			widen = replica.CopySpan
		}
		return nil
	})
	wide := slices.Clone(needs)
	for i := range wide {
		wide[i].span = widen(wide[i].span)
	}
	return wide
}
