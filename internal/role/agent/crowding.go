package agent

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// An agent must remember a source for as long as its samples can be asked for, and a series while it is active.
// When there is no memory for that, new ones are refused and those that it knows go on.

const (
	// sourceBytes is what a source takes besides its name: its claim, its holding, and its place in the sample store.
	sourceBytes = 1200
	// seriesBytes is what an active series takes, if it is the only one of its metric.
	seriesBytes = 200
)

// The causes are worded so that Refusal.AtSeriesLimit knows them.
const (
	tooManySources = "the agent is at its series limit: the sources of the last two days take half of its memory ceiling; " +
		"keep ids out of the label that names the source, send to more agents, or raise --max-memory"
	tooManySeries = "the agent is at its series limit: its active series and sources take half of its memory ceiling; " +
		"send fewer series, send to more agents, or raise --max-memory"
	tooManyInFleet = "the controller is at its series limit: the fleet's sources take half of its memory ceiling; " +
		"keep ids out of the label that names the source, or raise the controllers' --max-memory"
)

// keepSources reports whether there is memory for some new sources.
func (a *Agent) keepSources(unknown []plan.Source) bool {
	var bytes int
	for _, source := range unknown {
		bytes += sourceBytes + 4*len(source)
	}
	return bytes == 0 || a.opts.Account.Keep(int64(bytes))
}

// refuseSources refuses the series of some sorted sources.
func (a *Agent) refuseSources(series []rawclient.Series, sources []plan.Source, cause string) (refusals []rawclient.Refusal) {
	for i, s := range series {
		if _, found := slices.BinarySearch(sources, a.sourceLabels.Of(s.Labels)); found && !isEmpty(s) {
			refusals = append(refusals, crowdedOut(series, i, cause))
		}
	}
	return refusals
}

// refuseNewSeries refuses the series that are not active, if there is no memory for them. It looks series up only
// once a collection has found the agent crowded, since one write's worth of them is small beside the other half of the ceiling.
func (a *Agent) refuseNewSeries(series []rawclient.Series) (refusals []rawclient.Refusal) {
	if !a.opts.Account.Crowded() {
		return nil
	}
	var inactive []int
	_ = a.local.use(func(store Samples) error { // A store that is being replaced takes no memory for them.
		inactive = store.Inactive(series)
		return nil
	})
	if len(inactive) == 0 || a.opts.Account.Keep(seriesBytes*int64(len(inactive))) {
		return nil
	}
	for _, i := range inactive {
		refusals = append(refusals, crowdedOut(series, i, tooManySeries))
	}
	return refusals
}

func crowdedOut(series []rawclient.Series, i int, cause string) rawclient.Refusal {
	return rawclient.Refusal{Series: i, Times: rawclient.Times(series[i].Samples), Cause: cause, ForNow: true}
}
