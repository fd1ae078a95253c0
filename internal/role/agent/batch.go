package agent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// clusterGap is the least distance between samples that get markers of their own.
	clusterGap = int64(5 * time.Minute / time.Millisecond)
	// maxMarkers bounds a batch's markers, each of which costs a round trip.
	maxMarkers = 4
)

// request is one sender's write, waiting for its batch.
type request struct {
	series  []rawclient.Series
	sources []plan.Source
	newest  int64
	// mark has spans to store markers for, whatever the samples are.
	mark []pane.Span
	// again says that the series come from the agent's own copy, because the raw store may have lost them.
	again bool
	// apart means that it has met a rival's turn, and so shares no batch.
	apart bool
	done  chan outcome

	// places has the index in the batch of each series. It is nil if that is the series' own.
	places   []int
	refusals []rawclient.Refusal
}

type outcome struct {
	refusals []rawclient.Refusal
	err      error
}

// batch is the requests of one commit, merged so that each series appears once.
type batch struct {
	number   uint64
	requests []*request
	// series are the first request's own, and must not be changed, for as long as index is nil.
	series []rawclient.Series
	index  seriesIndex
	// body is series as they were logged.
	body    []byte
	sources []plan.Source
	newest  int64
	// onlyOwn means that the markers stand for the batch's samples alone, and not for others found in the raw store.
	onlyOwn bool
	// spans are what the markers must cover, and markers all that were ever issued for the batch.
	spans   []pane.Span
	markers []rawclient.Marker
	// latest are the markers issued last, which are the ones to send.
	latest []rawclient.Marker
	// unchecked are the sources whose conflicts the sample store could not have known.
	unchecked []plan.Source
	// partlyHeld are those of which it could not have known the types.
	partlyHeld []plan.Source
	// epochs are those of the holdings that the batch was checked against. It is nil unless they were whole.
	epochs []controlapi.Epoch
	// overtaken covers the live samples that may have reached a foreign store behind newer ones of their series.
	overtaken pane.Spans
	// intended means that the raw store has its intent, or needs none.
	intended bool
	// vetted means that no hole in the raw store can hide a conflict with it. See writer.vet.
	vetted bool
	// turn was taken for the first attempt, and is nil once that has begun.
	turn *turn
	// owned is when the controller last said that the member has its sources to itself.
	owned time.Time
	// again is that of its one request.
	again bool
	// doubted means that an attempt had no answer, so the raw store may hold samples that a later one was refused.
	doubted bool
	// unconfirmed means that its senders were told to retry, so that giving it up loses nothing.
	unconfirmed bool
	// keepsPast is that of the raw store's reply, if no earlier attempt can have stored the batch.
	keepsPast bool
	// failure is why the batch was refused whole, if it was.
	failure error
	// stored is set once the raw store has decided on the samples, and only markers are owed.
	stored bool
	// conflicts were taken out before the batch was logged. They index the series as merged.
	conflicts []rawclient.Refusal
	// places has the index as merged of each series that is left, or is nil if all are. Refusals index those left.
	places   []int
	refusals []rawclient.Refusal
}

// seriesIndex finds series by the hash of their labels. One whose hash is taken has the next that is free.
type seriesIndex map[uint64]int

// find returns the key in the index that a series has or would get, and whether the batch has the series.
func (b *batch) find(series labels.Labels) (uint64, bool) {
	for hash := series.Hash(); ; hash++ {
		if i, taken := b.index[hash]; !taken || labels.Equal(b.series[i].Labels, series) {
			return hash, taken
		}
	}
}

// place returns the index of a series in the batch. It appends a new one, and then reports false.
func (b *batch) place(series rawclient.Series) (int, bool) {
	key, found := b.find(series.Labels)
	if !found {
		b.index[key], b.series = len(b.series), append(b.series, series)
	}
	return b.index[key], found
}

// makeIndex makes sure that the batch has an index, and series of its own, with room for more.
func (b *batch) makeIndex(more int) {
	if first, n := b.series, len(b.series)+more; b.index == nil {
		b.index, b.series = make(seriesIndex, n), make([]rawclient.Series, 0, n)
		for _, series := range first {
			b.place(series)
		}
	}
}

// contradicts reports whether a request has another value for a sample of the batch. Which of the two is right
// depends on what is stored already.
func (b *batch) contradicts(r *request) bool {
	b.makeIndex(len(r.series))
	return slices.ContainsFunc(r.series, func(series rawclient.Series) bool {
		key, found := b.find(series.Labels)
		return found && slices.ContainsFunc(series.Samples, func(s rawclient.Sample) bool {
			held := b.series[b.index[key]].Samples
			i, found := rawclient.Find(held, s.T)
			return found && !held[i].Same(s)
		})
	})
}

// refuse decides a batch whole, for a reason that is not of any one sample.
func (b *batch) refuse(why error) {
	b.failure, b.refusals = why, make([]rawclient.Refusal, len(b.series))
	if len(b.requests) > 1 { // Too large together is not too large alone.
		b.failure = fmt.Errorf("retry: %v", why) //nolint:errorlint // its code must not pass for theirs
	}
	for i, s := range b.series {
		b.refusals[i] = rawclient.Refusal{Series: i, Times: rawclient.Times(s.Samples), Cause: "its batch was refused", ForNow: true}
	}
}

// add merges a request into the batch. Of two values for one series and time, the first stays.
func (b *batch) add(r *request) {
	if b.again = r.again; r.again {
		b.spans = append(b.spans, clusters(r.series)...) // or they would pass for a sender's repeat, which needs no marker
	}
	if len(b.requests) == 0 && remotewrite.SurelyDistinct(r.series) {
		b.series = r.series
	} else {
		b.merge(r)
	}
	b.requests, b.spans, b.newest = append(b.requests, r), append(b.spans, r.mark...), max(b.newest, r.newest)
	b.sources = slices.Compact(slices.Sorted(slices.Values(append(b.sources, r.sources...))))
}

func (b *batch) merge(r *request) {
	b.makeIndex(len(r.series))
	r.places = make([]int, len(r.series))
	for i, series := range r.series {
		place, ok := b.place(series)
		if ok {
			var lost []int64
			if b.series[place].Samples, lost = mergeSamples(b.series[place].Samples, series.Samples); len(lost) > 0 {
				r.refusals = append(r.refusals, rawclient.Refusal{Series: i, Times: lost, Cause: rawclient.Conflict})
			}
		}
		r.places[i] = place
	}
}

// placeOf looks an index up in places that may be nil.
func placeOf(places []int, i int) int {
	if places == nil {
		return i
	}
	return places[i]
}

// drop takes out conflicting samples, and series that have no others. Nothing is added afterwards.
func (b *batch) drop(conflicts []rawclient.Refusal) {
	b.conflicts, b.index, b.series = conflicts, nil, without(b.series, conflicts)
	if !slices.ContainsFunc(b.series, isEmpty) {
		return
	}
	b.places = make([]int, 0, len(b.series))
	for i, series := range b.series {
		if !isEmpty(series) {
			b.places = append(b.places, i)
		}
	}
	b.series = occupied(b.series)
}

// mergeSamples returns the union of two runs, and the times at which second's differing value lost.
func mergeSamples(first, second []rawclient.Sample) (merged []rawclient.Sample, lost []int64) {
	merged = make([]rawclient.Sample, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0].T < second[0].T:
			merged, first = append(merged, first[0]), first[1:]
		case first[0].T > second[0].T:
			merged, second = append(merged, second[0]), second[1:]
		default:
			if !first[0].Same(second[0]) {
				lost = append(lost, second[0].T)
			}
			second = second[1:]
		}
	}
	return append(append(merged, first...), second...), lost
}

// reply ends each request with err, or else with the refusals of its own samples.
func (b *batch) reply(err error) {
	refused := map[int][]rawclient.Refusal{}
	for _, refusal := range b.conflicts {
		refused[refusal.Series] = append(refused[refusal.Series], refusal)
	}
	for _, refusal := range b.refusals {
		place := placeOf(b.places, refusal.Series)
		refused[place] = append(refused[place], refusal)
	}
	for _, r := range b.requests {
		if err != nil {
			r.done <- outcome{err: err}
			continue
		}
		for i := range r.series {
			for _, refusal := range refused[placeOf(r.places, i)] {
				times := slices.DeleteFunc(slices.Clone(refusal.Times), func(t int64) bool {
					_, sent := rawclient.Find(r.series[i].Samples, t)
					return !sent
				})
				if len(times) > 0 {
					r.refusals = append(r.refusals, rawclient.Refusal{Series: i, Times: times, Cause: refusal.Cause, ForNow: refusal.ForNow})
				}
			}
		}
		r.done <- outcome{refusals: r.refusals}
	}
	b.requests = nil
}

// without returns the series less the refused samples. It changes neither argument, and keeps each series' index.
func without(batch []rawclient.Series, refusals []rawclient.Refusal) []rawclient.Series {
	if len(refusals) == 0 {
		return batch
	}
	batch = slices.Clone(batch)
	for _, refusal := range refusals {
		times, run := slices.Sorted(slices.Values(refusal.Times)), &batch[refusal.Series].Samples
		*run = slices.DeleteFunc(slices.Clone(*run), func(s rawclient.Sample) bool {
			_, refused := slices.BinarySearch(times, s.T)
			return refused
		})
	}
	return batch
}

// occupied returns the series that have samples.
func occupied(batch []rawclient.Series) []rawclient.Series {
	if !slices.ContainsFunc(batch, isEmpty) {
		return batch
	}
	return slices.DeleteFunc(slices.Clone(batch), isEmpty)
}

func isEmpty(s rawclient.Series) bool { return len(s.Samples) == 0 }

// within returns the samples of each series that lie in a span. It keeps each series' index.
func within(batch []rawclient.Series, span pane.Span) []rawclient.Series {
	batch = slices.Clone(batch)
	for i, series := range batch {
		from, _ := rawclient.Find(series.Samples, span.From)
		to, _ := rawclient.Find(series.Samples, span.To+1)
		batch[i].Samples = series.Samples[from:to]
	}
	return batch
}

func countSamples(batch []rawclient.Series) (n int) {
	for _, series := range batch {
		n += len(series.Samples)
	}
	return n
}

// describe returns the sources of some series, sorted, and the time of their newest sample.
func describe(sourceLabels plan.SourceLabels, batch []rawclient.Series) (sources []plan.Source, newest int64) {
	for _, series := range batch {
		if isEmpty(series) {
			continue
		}
		if len(sources) == 0 || !isNamed(series.Labels, sourceLabels[0], sources[len(sources)-1]) {
			source := sourceLabels.Of(series.Labels)
			sources = append(sources, source)
		}
		newest = max(newest, series.Samples[len(series.Samples)-1].T)
	}
	slices.Sort(sources)
	return slices.Compact(sources), newest
}

// isNamed reports whether a label of the series names the source. Unlike SourceLabels.Of, it makes no garbage.
func isNamed(series labels.Labels, label string, source plan.Source) bool {
	name, value := source.Label()
	return name == label && series.Get(name) == value
}

// clusters returns a few spans that cover the times of all samples.
func clusters(batch []rawclient.Series) pane.Spans {
	var runs []pane.Span
	for _, series := range batch {
		for _, s := range series.Samples {
			if last := len(runs) - 1; last >= 0 && s.T >= runs[last].From-clusterGap && s.T <= runs[last].To+clusterGap {
				runs[last] = pane.Span{From: min(runs[last].From, s.T), To: max(runs[last].To, s.T)}
			} else {
				runs = append(runs, pane.Span{From: s.T, To: s.T})
			}
		}
	}
	return coarsen(pane.Set(runs...))
}

// coarsen closes all but the widest gaps of a set, so that at most maxMarkers spans are left.
func coarsen(set pane.Spans) pane.Spans {
	if len(set) < 2 {
		return set
	}
	hull := pane.Set(set.Hull())
	gaps := slices.DeleteFunc(hull.Subtract(set), func(g pane.Span) bool { return g.To-g.From < clusterGap })
	slices.SortStableFunc(gaps, func(a, b pane.Span) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	return hull.Subtract(pane.Set(gaps[:min(len(gaps), maxMarkers-1)]...))
}
