package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Write stores series. Without an error the raw store holds every sample but those refused, and a marker.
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
	// Metadata is no part of any pane, so it needs no claim, log or marker.
	if slices.ContainsFunc(series, isEmpty) {
		described := slices.DeleteFunc(slices.Clone(series), func(s rawclient.Series) bool { return !isEmpty(s) })
		writer := a.opts.ID
		if a.isRecovered() {
			writer = a.member
		}
		limited, cancel := a.attempt(ctx, attemptTimeout)
		defer cancel()
		if err := rawclient.Describe(limited, a.opts.Raw, writer, described); err != nil {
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
	return a.admit(ctx, a.asStored(series))
}

// admit claims the sources of series whose labels are final, and hands them to the writer.
func (a *Agent) admit(ctx context.Context, series []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	r, unfit := a.claimable(series)
	unclaimed, err := a.claimOrRefuse(ctx, r)
	if err != nil {
		return nil, err
	}
	unfit = append(unfit, unclaimed...)
	if len(unfit) > 0 {
		limited, cancel := a.attempt(ctx, attemptTimeout)
		rawclient.ExemptKnown(limited, a.opts.Raw, series, unfit, time.UnixMilli(a.wall.now()))
		cancel()
	}
	if len(r.sources) == 0 {
		return unfit, nil
	}
	refusals, err = a.submitWithBeats(ctx, r)
	if err != nil {
		return nil, err
	}
	return append(refusals, unfit...), nil
}

// claimOrRefuse claims the sources of a request. If the cluster has no room for the new ones, it takes their series out and refuses them.
func (a *Agent) claimOrRefuse(ctx context.Context, r *request) ([]rawclient.Refusal, error) {
	if len(r.sources) == 0 {
		return nil, nil
	}
	err := a.claim(ctx, r.sources, r.newest)
	full, ok := errors.AsType[*wire.Error](err)
	if !ok || full.Code != wire.OverBudget {
		return nil, err
	}
	refusals := a.refuseSources(r.series, a.claims.unknown(r.sources), pastLimit+full.Error())
	r.series = without(r.series, refusals)
	r.sources, r.newest = describe(a.sourceLabels, r.series)
	if len(r.sources) == 0 {
		return refusals, nil
	}
	return refusals, a.claim(ctx, r.sources, r.newest)
}

// claimable returns a request for the series whose sources can be claimed, and refuses the rest.
func (a *Agent) claimable(series []rawclient.Series) (*request, []rawclient.Refusal) {
	r := &request{series: series}
	unfit := a.unclaimable(r.series)
	r.series = without(r.series, unfit)
	unknown := a.tooMany(r.series)
	r.series, unfit = without(r.series, unknown), append(unfit, unknown...)
	r.sources, r.newest = describe(a.sourceLabels, r.series)
	if crowded := a.crowdedOut(r.series, r.sources); len(crowded) > 0 {
		r.series, unfit = without(r.series, crowded), append(unfit, crowded...)
		r.sources, r.newest = describe(a.sourceLabels, r.series)
	}
	return r, unfit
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

const (
	// sourceBytes is what a source takes besides its name: its claim, its holding, and its place in the sample store.
	sourceBytes = 1200
	// pastLimit begins a cause that Refusal.AtSeriesLimit matches.
	pastLimit      = "past a series limit: "
	tooManySources = pastLimit + "the agent has no room for another source: those of the last two days take a quarter of its memory ceiling; " +
		"keep ids out of the label that names the source, send to more agents, or raise --max-memory"
	tooManySeries = pastLimit + "the agent has no room for another series: those of the last 17 minutes take a quarter of its memory ceiling; " +
		"send fewer, send to more agents, or raise --max-memory"
)

func bytesOf(source plan.Source) int64 { return sourceBytes + 4*int64(len(source)) }

// crowdedOut refuses the series of new sources if there is no memory to remember them. A source must be remembered for as
// long as its samples can be asked for. Those that the agent knows go on.
func (a *Agent) crowdedOut(series []rawclient.Series, sources []plan.Source) (refusals []rawclient.Refusal) {
	unknown, ceiling := a.claims.unknown(sources), a.opts.Account.Usage().Ceiling
	if len(unknown) == 0 || ceiling == 0 {
		return nil
	}
	room := ceiling/4 - a.claims.bytes()
	for len(unknown) > 0 && room >= bytesOf(unknown[0]) {
		room, unknown = room-bytesOf(unknown[0]), unknown[1:]
	}
	return a.refuseSources(series, unknown, tooManySources)
}

// refuseSources refuses for now the series of some sources, which are sorted.
func (a *Agent) refuseSources(series []rawclient.Series, sources []plan.Source, cause string) (refusals []rawclient.Refusal) {
	if len(sources) == 0 {
		return nil
	}
	for i, s := range series {
		if _, found := slices.BinarySearch(sources, a.sourceLabels.Of(s.Labels)); found && !isEmpty(s) {
			refusals = append(refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(s.Samples), Cause: cause, ForNow: true})
		}
	}
	return refusals
}

// tooMany refuses new series while those that the agent remembers take a quarter of its ceiling.
func (a *Agent) tooMany(series []rawclient.Series) []rawclient.Refusal {
	return a.tooManyFor(series, 4)
}

// tooManyFor is tooMany for one of so many parts of the ceiling.
func (a *Agent) tooManyFor(series []rawclient.Series, parts int64) (refusals []rawclient.Refusal) {
	ceiling := a.opts.Account.Usage().Ceiling
	if ceiling == 0 {
		return nil
	}
	_ = a.local.use(func(store Samples) error { // a damaged store remembers nothing
		if onDisk, ok := store.(*samples.Store); ok {
			for _, i := range onDisk.Crowded(series, ceiling/parts) {
				refusals = append(refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(series[i].Samples), Cause: tooManySeries, ForNow: true})
			}
		}
		return nil
	})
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
