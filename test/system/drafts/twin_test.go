package drafts

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const minute = int64(time.Minute / time.Millisecond)

// writers are those of every series, in order of precedence. The first is a sender, or a release that wrote no drafts.
var writers = []string{replica.Undrafted, "a1", "b2"}

var names = []labels.Labels{
	labels.FromStrings("__name__", "job:x", "job", "app"),
	labels.FromStrings("__name__", "job:x", "job", "db"),
	labels.FromStrings("__name__", "host:x", "host", "a"),
	labels.FromStrings("__name__", "host:x", "host", "b", "le", "1"),
	labels.FromStrings("__name__", "host:x", "host", "b", "le", "+Inf"),
	labels.FromStrings("__name__", "host:native", "host", "a"),
	labels.FromStrings("__name__", "host:mixed", "host", "b"),
}

// twin keeps just the newest point of each writer, series and time.
type twin struct {
	random *rand.Rand
	points map[slot]series.Sample
	// written counts the drafts of each slot.
	written map[slot]int
	serial  float64
}

type slot struct {
	name   int
	writer string
	t      int64
}

func eachSeed(t *testing.T, quick int, test func(*testing.T, *twin)) {
	if longtest.Wanted() {
		quick *= 4
	}
	for seed := range uint64(quick) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			test(t, &twin{random: rand.New(rand.NewPCG(seed, 0)), points: map[slot]series.Sample{}, written: map[slot]int{}})
		})
	}
}

func (w *twin) clone() *twin {
	return &twin{random: w.random, points: maps.Clone(w.points), written: maps.Clone(w.written), serial: w.serial}
}

// change records, replaces or withdraws some points at the whole minutes of a span, and returns the write that does so.
func (w *twin) change(span pane.Span, count int) []series.Series {
	byLabels := map[string]series.Series{}
	for range count {
		at := slot{w.random.IntN(len(names)), writers[w.random.IntN(len(writers))], span.To - span.To%minute}
		at.t -= minute * w.random.Int64N(1+(at.t-span.From)/minute)
		number := w.written[at]
		if at.writer == replica.Undrafted && number > 1 {
			continue
		}
		w.written[at]++
		sample := w.sample(at)
		w.points[at] = sample
		if number > 0 && (at.writer == replica.Undrafted || w.random.IntN(3) == 0) {
			sample = replica.Withdrawn(at.t)
			delete(w.points, at)
		}
		stored := replica.Draft(names[at.name], at.writer, number)
		if at.writer == replica.Undrafted && number == 0 {
			stored = names[at.name]
		}
		before := byLabels[stored.String()].Samples
		place, _ := series.Find(before, at.t)
		byLabels[stored.String()] = series.Series{Labels: stored, Samples: slices.Insert(before, place, sample)}
	}
	var write []series.Series
	for _, key := range slices.Sorted(maps.Keys(byLabels)) {
		write = append(write, byLabels[key])
	}
	return write
}

// sample returns a marker, or a value that no other sample has.
func (w *twin) sample(at slot) series.Sample {
	w.serial++
	metric := names[at.name].Get("__name__")
	switch {
	case w.random.IntN(8) == 0:
		return series.Sample{T: at.t, F: math.Float64frombits(value.StaleNaN)}
	case metric == "host:native" || metric == "host:mixed" && w.random.IntN(2) == 0:
		return series.Sample{T: at.t, H: &histogram.FloatHistogram{
			Count: w.serial, Sum: w.serial / 2, PositiveSpans: []histogram.Span{{Offset: w.random.Int32N(3), Length: 1}}, PositiveBuckets: []float64{w.serial},
		}}
	}
	return series.Sample{T: at.t, F: w.serial}
}

// shown returns what reads must show of a span.
func (w *twin) shown(span pane.Span) []series.Series {
	var all []series.Series
	for name := range names {
		byTime := map[int64]series.Sample{}
		for _, writer := range writers {
			for at, sample := range w.points {
				old, has := byTime[at.t]
				if at.name == name && at.writer == writer && span.Has(at.t) && (!has || old.Stale()) {
					byTime[at.t] = sample
				}
			}
		}
		one := series.Series{Labels: names[name]}
		for _, t := range slices.Sorted(maps.Keys(byTime)) {
			one.Samples = append(one.Samples, byTime[t])
		}
		all = append(all, one)
	}
	return all
}

// lines prints each sample of some series. It sorts them, and keeps any that is there twice.
func lines(all []series.Series) (text []string) {
	for _, s := range all {
		for _, sample := range s.Samples {
			shown := fmt.Sprint(sample.F)
			if sample.Stale() {
				shown = "stale"
			} else if sample.H != nil {
				shown = sample.H.String()
			}
			text = append(text, fmt.Sprint(s.Labels, " ", sample.T, " ", shown))
		}
	}
	slices.Sort(text)
	return text
}

func drain(t *testing.T, set storage.SeriesSet, span pane.Span) (all []series.Series) {
	t.Helper()
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return !span.Has(s.T) })
		all = append(all, series.Series{Labels: set.At().Labels(), Samples: samples})
	}
	require.NoError(t, set.Err())
	return all
}
