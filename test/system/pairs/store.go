package pairs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// store shows what had been acknowledged by now. The first value at a time wins.
type store struct {
	// byName also has every series under the empty name.
	byName map[string][]storedSeries
	now    int64
}

type storedSeries struct {
	series.Series
	// at has the time at which each sample was acknowledged.
	at []int64
}

func newStore(sent []Sent) *store {
	bySeries := map[string][]Sent{}
	for _, s := range sent {
		key := string(s.Labels.Bytes(nil))
		bySeries[key] = append(bySeries[key], s)
	}
	st := &store{byName: map[string][]storedSeries{}, now: math.MaxInt64}
	for _, list := range bySeries {
		slices.SortStableFunc(list, func(a, b Sent) int { return cmp.Compare(a.T, b.T) })
		stored := storedSeries{Series: series.Series{Labels: list[0].Labels}}
		for _, s := range slices.CompactFunc(list, func(a, b Sent) bool { return a.T == b.T }) {
			stored.Samples = append(stored.Samples, s.Sample)
			stored.at = append(stored.at, s.At)
		}
		name := stored.Labels.Get("__name__")
		st.byName[name] = append(st.byName[name], stored)
		st.byName[""] = append(st.byName[""], stored)
	}
	for _, list := range st.byName {
		slices.SortFunc(list, func(a, b storedSeries) int { return labels.Compare(a.Labels, b.Labels) })
	}
	return st
}

// stored returns what Terrace stores of a trace.
func (tr Trace) stored() []Sent {
	type copyKey struct{ series, replica string }
	type storedLabels struct{ copy, beats labels.Labels }
	scheme, names := replica.Scheme{Replica: []string{replica.ShownLabel}}, map[copyKey]storedLabels{}
	kept := make([]Sent, 0, 2*len(tr.Sent))
	for _, s := range tr.Sent {
		if s.At < tr.Upgrade {
			if s.Replica == "b" {
				kept = append(kept, s)
			}
			continue
		}
		key := copyKey{string(s.Labels.Bytes(nil)), s.Replica}
		name, isKnown := names[key]
		if !isKnown {
			name.copy = scheme.Stored(labels.NewBuilder(s.Labels).Set(replica.ShownLabel, s.Replica).Labels())
			name.beats = replica.Beats([]series.Series{{Labels: name.copy, Samples: []series.Sample{{}}}})[0].Labels
			names[key] = name
		}
		s.Labels = name.copy
		kept = append(kept, s)
		if !s.Stale() {
			kept = append(kept, Sent{Labels: name.beats, Replica: s.Replica, Sample: series.Sample{T: s.T, F: 1}, At: s.At})
		}
	}
	if tr.Ungraded {
		return kept
	}
	return withGrades(kept, tr.Takeovers)
}

// withGrades adds those that a log's owner would. The samples that were acknowledged at one time are one write.
// The log gets a new owner at each of some times, which rise.
func withGrades(stored []Sent, takeovers []int64) (all []Sent) {
	var grader replica.Grader
	var standbys replica.Standbys
	earlier := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) { return newStore(all).Querier(from, to) })
	for len(stored) > 0 {
		now := stored[0].At
		for len(takeovers) > 0 && takeovers[0] <= now {
			grader, standbys, takeovers = replica.Grader{}, replica.Standbys{}, takeovers[1:]
		}
		n := sort.Search(len(stored), func(i int) bool { return stored[i].At > now })
		write := seriesOf(stored[:n])
		slow, err := standbys.Grade(context.Background(), earlier, write)
		err = cmp.Or(err, grader.Recall(context.Background(), earlier, write))
		if err != nil {
			panic(err) // A store in memory has no errors.
		}
		all = append(all, stored[:n]...)
		for _, grades := range append(slow, grader.Grade(write)...) {
			for _, s := range grades.Samples {
				all = append(all, Sent{Labels: grades.Labels, Sample: s, At: now})
			}
		}
		stored = stored[n:]
	}
	return all
}

func seriesOf(sent []Sent) []series.Series {
	var all []series.Series
	for _, s := range newStore(sent).byName[""] {
		all = append(all, s.Series)
	}
	return all
}

func (st *store) asOf(now int64) *store { return &store{byName: st.byName, now: now} }

func (st *store) Querier(int64, int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: st.selectSeries}, nil
}

func (st *store) selectSeries(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var found []storage.Series
	for _, s := range st.byName[samples.MetricName(matchers)] {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels.Get(m.Name)) }) {
			continue
		}
		first, _ := series.Find(s.Samples, hints.Start)
		end, _ := series.Find(s.Samples, hints.End+1)
		var shown []series.Sample
		for i := first; i < end; i++ {
			if s.at[i] <= st.now {
				shown = append(shown, s.Samples[i])
			}
		}
		if len(shown) > 0 {
			iterate := func(chunkenc.Iterator) chunkenc.Iterator { return series.NewIterator(shown, nil) }
			found = append(found, &storage.SeriesEntry{Lset: s.Labels, SampleIteratorFn: iterate})
		}
	}
	return series.NewSet(found)
}
