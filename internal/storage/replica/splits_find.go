package replica

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// splitAfter is how long a difference between replicas must have lasted to be a split. One replica may see a series a lag before
// another, and a server that restarts records labels that are gone for a lookback.
const splitAfter = lookback + lag

// SplitSpan returns the times that FindSplits reads. A difference is found if it lasts for splitAfter within those.
func SplitSpan(now int64) pane.Span { return pane.Span{From: now - splitAfter - 2*lookback, To: now} }

// FindSplits returns the split targets of a store. It keeps all the series of one target in memory.
func FindSplits(ctx context.Context, q storage.Querier, span pane.Span) ([]Split, error) {
	uneven, err := unevenTargets(ctx, q, pane.Span{From: span.To - lookback, To: span.To})
	if err != nil {
		return nil, err
	}
	var splits []Split
	for _, target := range uneven {
		split, found, err := findSplit(ctx, q, span, target)
		if err != nil {
			return nil, err
		}
		if found {
			splits = append(splits, split)
		}
	}
	return splits, nil
}

// unevenTargets returns those whose replicas do not all have the same series. It reads no samples.
func unevenTargets(ctx context.Context, q storage.Querier, span pane.Span) (targetSet, error) {
	targets, digests := targetSet{}, map[string]map[string]uint64{}
	var key, buffer []byte
	set := q.Select(ctx, false, &storage.SelectHints{Start: span.From, End: span.To, Func: labelsOnly}, copiesOf(nil)...)
	for set.Next() {
		stored := set.At().Labels()
		if !IsCopy(stored) {
			continue
		}
		key = stored.BytesWithLabels(key, targetLabels(stored)...)
		if digests[string(key)] == nil {
			targets[string(key)], digests[string(key)] = TargetOf(stored), map[string]uint64{}
		}
		buffer = stored.BytesWithoutLabels(buffer, Label)
		digests[string(key)][replicaOf(stored)] += xxhash.Sum64(buffer)
	}
	maps.DeleteFunc(targets, func(key string, _ labels.Labels) bool {
		return len(slices.Compact(slices.Sorted(maps.Values(digests[key])))) == 1
	})
	return targets, set.Err()
}

func findSplit(ctx context.Context, q storage.Querier, span pane.Span, target labels.Labels) (_ Split, found bool, _ error) {
	charged := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	senders, metrics := map[string]*sender{}, map[string]bool{}
	set := q.Select(ctx, false, &storage.SelectHints{Start: span.From, End: span.To}, copiesOf(targetSet{"": target}.matchers())...)
	for set.Next() {
		stored := set.At().Labels()
		if !IsCopy(stored) || !labels.Equal(TargetOf(stored), target) {
			continue
		}
		times, err := lastRun(set.At(), span)
		err = cmp.Or(err, charge(&charged, set.At()))
		if err != nil {
			return Split{}, false, err
		}
		if times.Empty() {
			continue
		}
		name := replicaOf(stored)
		if senders[name] == nil {
			senders[name] = newSender(name)
		}
		senders[name].add(stored, times)
		metrics[stored.Get(model.MetricNameLabel)] = true
	}
	causes := causesAmong(senders)
	if set.Err() != nil || len(causes) == 0 {
		return Split{}, false, set.Err()
	}
	split := slices.MinFunc(causes, compareCauses).Split
	split.Target = target.Map()
	if len(metrics) <= listedMetrics {
		split.Metrics = slices.Sorted(maps.Keys(metrics))
	}
	return split, true, nil
}

// lastRun returns the times from a series' last pause of over a lookback to its last sample in a span. Staleness markers are no samples.
func lastRun(s storage.Series, span pane.Span) (pane.Span, error) {
	times := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	it := s.Iterator(nil)
	for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
		if !isLive(sampleAt(it, kind)) {
			continue
		}
		if it.AtT()-lookback-flush > times.To {
			times.From = it.AtT()
		}
		times.To = it.AtT()
	}
	return times, it.Err()
}

// sender is what one replica has lately sent of a target.
type sender struct {
	replica string
	// runs has the last run of each series. Most series share one.
	runs map[pane.Span]bool
	// series has the keys of its series, without the replica.
	series map[string]bool
	// values has the times of each value of each label, and having counts the series that have each label.
	values map[string]map[string]pane.Span
	having map[string]int
}

func newSender(replica string) *sender {
	return &sender{
		replica: replica, runs: map[pane.Span]bool{}, series: map[string]bool{},
		values: map[string]map[string]pane.Span{}, having: map[string]int{},
	}
}

func (s *sender) add(stored labels.Labels, times pane.Span) {
	if hasLasted(times) {
		s.runs[times] = true
	}
	s.series[string(stored.BytesWithoutLabels(nil, Label))] = true
	stored.Range(func(l labels.Label) {
		if l.Name == Label || l.Name == model.MetricNameLabel || l.Name == BucketLabel {
			return
		}
		if s.values[l.Name] == nil {
			s.values[l.Name] = map[string]pane.Span{}
		}
		known, found := s.values[l.Name][l.Value]
		if !found {
			known = times
		}
		s.values[l.Name][l.Value] = hull(known, times)
		s.having[l.Name]++
	})
}

func hull(a, b pane.Span) pane.Span { return pane.Span{From: min(a.From, b.From), To: max(a.To, b.To)} }

// cause is one way to tell that a target is split.
type cause struct {
	Split
	// values counts those that its label has in the first replica's series.
	values int
}

// compareCauses puts first the label with the fewest values, since a pair's external label has one.
func compareCauses(a, b cause) int {
	return cmp.Or(cmp.Compare(a.values, b.values), strings.Compare(a.Label, b.Label), slices.Compare(a.Replicas[:], b.Replicas[:]))
}

// causesAmong compares each replica with the first by name, and that one with each. So it takes time by the number of replicas.
func causesAmong(senders map[string]*sender) (causes []cause) {
	lasting := slices.DeleteFunc(slices.Collect(maps.Values(senders)), func(s *sender) bool { return len(s.runs) == 0 })
	slices.SortFunc(lasting, func(a, b *sender) int { return strings.Compare(a.replica, b.replica) })
	for i := 1; i < len(lasting); i++ {
		causes = append(causes, lasting[0].causesAgainst(lasting[i])...)
		causes = append(causes, lasting[i].causesAgainst(lasting[0])...)
	}
	return causes
}

func hasLasted(times pane.Span) bool { return !times.Empty() && times.To-times.From >= splitAfter }

// causesAgainst returns the labels that are on all the sender's series, as an external one is, and have a value that another lacks.
// Without such a label, two senders differ only if they share no series.
func (s *sender) causesAgainst(other *sender) (causes []cause) {
	split := Split{Replicas: [2]string{s.replica, other.replica}}
	for name, values := range s.values {
		if s.having[name] >= len(s.series) && other.lacksAny(name, values) {
			split.Label = name
			causes = append(causes, cause{Split: split, values: len(values)})
		}
	}
	if len(causes) == 0 && slices.ContainsFunc(slices.Collect(maps.Keys(s.runs)), other.hasLastedIn) && !s.sharesSeriesWith(other) {
		return []cause{{Split: split, values: math.MaxInt}}
	}
	return causes
}

// lacksAny reports whether the sender has been sending, but not one of some values of a label, for as long as makes a split.
func (s *sender) lacksAny(name string, values map[string]pane.Span) bool {
	for value, times := range values {
		own, had := s.values[name][value]
		if had {
			times.From = max(times.From, own.To)
		}
		if hasLasted(times) && s.hasLastedIn(times) {
			return true
		}
	}
	return false
}

// hasLastedIn reports whether the sender kept sending within some times for as long as makes a split.
func (s *sender) hasLastedIn(times pane.Span) bool {
	for run := range s.runs {
		if hasLasted(run.Intersect(times)) {
			return true
		}
	}
	return false
}

func (s *sender) sharesSeriesWith(other *sender) bool {
	for key := range s.series {
		if other.series[key] {
			return true
		}
	}
	return false
}
