package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent/relay"
	"github.com/pellucid-freight/terrace/internal/role/agent/replicas"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Write stores series. Without an error the raw store holds every sample but those refused, and a marker.
// A replica's sample may have another replica's in its place.
// With one, any of them may or may not come to be stored. The caller must not change series afterwards.
func (a *Agent) Write(ctx context.Context, series []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	defer func() {
		if err != nil {
			a.metrics.failedWrites.Inc()
		}
		for _, refusal := range refusals {
			a.metrics.refused.Add(float64(len(refusal.Times)))
		}
	}()
	if slices.ContainsFunc(series, func(s rawclient.Series) bool { return !isEmpty(s) && plan.IsRuleOutput(s.Labels) }) {
		r, err := a.awaitRelay(ctx)
		if err != nil {
			return nil, err
		}
		return r.Write(ctx, series)
	}
	return a.writeHere(ctx, series)
}

func (a *Agent) writeHere(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
	// Metadata is no part of any pane, so it needs no claim, log or marker.
	if slices.ContainsFunc(series, isEmpty) {
		described := slices.DeleteFunc(slices.Clone(series), func(s rawclient.Series) bool { return !isEmpty(s) })
		limited, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if _, err := a.opts.Raw.Write(limited, described, nil); err != nil {
			return nil, fmt.Errorf("the raw store did not take the metadata; retry: %w", err)
		}
	}
	if countSamples(series) == 0 {
		return nil, nil
	}
	if err := a.awaitRecovery(ctx); err != nil {
		return nil, err
	}
	if err := a.checkPlace(); err != nil {
		return nil, err
	}
	return a.replicas.Write(ctx, series)
}

// admit claims the sources of series whose labels are final, and hands them to the writer.
func (a *Agent) admit(ctx context.Context, series []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	r := &request{series: series}
	var unfit []rawclient.Refusal
	leaveOut := func(refused []rawclient.Refusal) {
		if len(refused) > 0 || r.sources == nil {
			r.series, unfit = without(r.series, refused), append(unfit, refused...)
			r.sources, r.newest = describe(a.sourceLabels, r.series)
		}
	}
	leaveOut(a.unclaimable(r.series))
	leaveOut(a.refuseNewSeries(r.series))
	unknown := a.claims.unknown(r.sources)
	if !a.keepSources(unknown) {
		leaveOut(a.refuseSources(r.series, unknown, tooManySources))
	}
	if len(r.sources) > 0 {
		err = a.claim(ctx, r.sources, r.newest)
	}
	if wire.Is(err, wire.OverBudget) {
		// A 503 would have the sender hold back its known sources too, for as long as the controller is full.
		leaveOut(a.refuseSources(r.series, a.claims.unknown(r.sources), tooManyInFleet))
		err = a.claim(ctx, r.sources, r.newest)
	}
	if err != nil {
		return nil, err
	}
	if len(r.sources) == 0 {
		return unfit, nil
	}
	a.relay.Note(r.series, r.sources)
	if refusals, err = a.submit(ctx, r); err != nil {
		return nil, err
	}
	return append(refusals, unfit...), nil
}

func (a *Agent) newRelay() *relay.Relay {
	return relay.New(relay.Env{
		Member: a.member, SourceLabels: a.sourceLabels, ReplicaLabels: a.opts.Replicas.Replica,
		Write: a.writeHere, Controller: a.opts.Controller, Agents: a.opts.Agents,
	})
}

func (a *Agent) awaitRelay(ctx context.Context) (*relay.Relay, error) {
	if err := a.awaitRecovery(ctx); err != nil {
		return nil, err
	}
	return a.relay, nil
}

// newFilter needs the disk to be open.
func (a *Agent) newFilter() *replicas.Filter {
	return replicas.New(replicas.Env{
		Labels: a.opts.Replicas, SourceLabels: a.sourceLabels, Raw: a.opts.Raw, Write: a.admit,
		Vet: func(ctx context.Context, series []rawclient.Series) (func(context.Context) error, error) {
			sources, _ := describe(a.sourceLabels, series)
			return a.debts.vet(ctx, sources)
		},
		Settle: func(ctx context.Context) error {
			_, err := a.submit(ctx, &request{mark: []pane.Span{nothing}}) // it waits its turn behind any batch in doubt
			return err
		},
		Lease: func(ctx context.Context, request controlapi.LeaseRequest) (controlapi.LeaseReply, error) {
			request.Agent, request.Member = a.opts.ID, a.member
			return a.opts.Lease(ctx, request)
		},
		Marked: func() time.Time {
			a.mu.Lock()
			defer a.mu.Unlock()
			return time.UnixMilli(int64(a.sequence.published))
		},
		Clock: a.wall, Dropped: a.metrics.deduplicated, Log: a.opts.Log,
	})
}

// unclaimable refuses the series whose source no controller would enrol. No retry could mend those,
// and they would fail the claims that shared a call with theirs.
func (a *Agent) unclaimable(series []rawclient.Series) (refusals []rawclient.Refusal) {
	for i, s := range series {
		if s.Labels.ByteSize() < plan.MaxSourceBytes || isEmpty(s) {
			continue // A source is shorter than the labels that hold it.
		}
		if source := a.sourceLabels.Of(s.Labels); len(source) > plan.MaxSourceBytes {
			name, _ := source.Label()
			cause := fmt.Sprintf("the label %s names its source, and may have at most %d bytes; shorten it", name, plan.MaxSourceBytes)
			refusals = append(refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(s.Samples), Cause: cause})
		}
	}
	return refusals
}

// awaitRecovery gives start-up a moment to finish. Before it has, the position to claim at is unknown.
func (a *Agent) awaitRecovery(ctx context.Context) error {
	if a.isRecovered() {
		return nil
	}
	a.waiting.Send()
	if !await.SleepUnless(ctx, stallWait, a.recovered) || a.isRecovered() {
		return ctx.Err()
	}
	return cmp.Or[error](a.Ready(), errStarting)
}
