package rawclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
)

// ErrUnfit means that a store acknowledged a sample, and does not show it.
var ErrUnfit = errors.New("the raw store acknowledges what it does not keep or show")

// probeAge is that of the oldest sample that agents accept.
const probeAge = 50 * time.Hour

// echoes is which kinds of sample a store other than Terrace's own has been seen to show after a 2xx.
//
// Such a store may be set to drop native histograms, or to hide late samples, and says nothing of it. A setting can change
// with no restart, so each write with either has one read back before it counts. A live float is read back whenever the store may have changed.
type echoes struct {
	check
	// A marker is always new, so unlike a repeated sample it shows that reads and writes reach one store.
	histogram, marker bool
	// hours is 1 more than the age of the oldest sample shown, in whole hours. It is 0 if none was.
	hours int64
}

// echo fails with ErrUnfit if the store does not show a kind of sample that it has just acknowledged in series.
func (g *guard) echo(ctx context.Context, series []Series) error {
	if g.identity == nil {
		return nil
	}
	era, now := g.era.Load(), time.Now()
	g.mu.Lock()
	seen := g.echoes
	g.mu.Unlock()
	oldest, firstHistogram := picks(series, now.UnixMilli())
	var hours int64
	if oldest != nil {
		hours = 1 + (now.UnixMilli()-oldest.Samples[0].T)/time.Hour.Milliseconds()
	}
	marker := len(series) == 1 && series[0].Labels.Has(writerLabel)
	// A check is routine if it is only of a kind that this same store has shown before.
	routine := seen.spans(era) && hours <= seen.hours && (firstHistogram == nil || seen.histogram) && (!marker || seen.marker)
	if routine {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, routinePatience)
		defer cancel()
	}
	var err error
	if oldest != nil && (hours > 1 || hours > seen.hours || !seen.holds(era) || marker && !seen.marker) {
		err = g.readBack(ctx, *oldest, now)
	}
	if firstHistogram != nil && err == nil {
		err = g.readBack(ctx, *firstHistogram, now)
	}
	if !seen.spans(era) {
		seen = echoes{}
	}
	if !seen.holds(era) {
		seen.check = check{era, now}
	}
	seen.marker = seen.marker || marker && oldest != nil
	seen.hours, seen.histogram = max(seen.hours, hours), seen.histogram || firstHistogram != nil
	// As in verify, a routine check that cannot be made stops nothing.
	if err != nil && (!routine || errors.Is(err, ErrUnfit)) {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.echoes = seen
	return nil
}

// picks returns the oldest sample of a write, and one native histogram, each as a series of its own.
// It passes over staleness markers, which a store may rightly show in another form. A sample from the future is not old.
func picks(series []Series, now int64) (oldest, firstHistogram *Series) {
	for _, s := range series {
		for i, sample := range s.Samples {
			older, histogram := sample.T <= now && (oldest == nil || sample.T < oldest.Samples[0].T), firstHistogram == nil && sample.H != nil
			if !older && !histogram || sample.Stale() {
				continue
			}
			one := &Series{Labels: s.Labels, Samples: s.Samples[i : i+1]}
			if older {
				oldest = one
			}
			if histogram {
				firstHistogram = one
			}
		}
	}
	return oldest, firstHistogram
}

// readBack reads just the time of a series' one sample, as a query of that time would.
func (g *guard) readBack(ctx context.Context, one Series, now time.Time) error {
	series := []Series{one}
	held, err := Compare(ctx, g.remote.withMarkers(), series, Hull(series), false)
	if err != nil {
		return fmt.Errorf("reading a write back: %v", err) //nolint:errorlint // a status would pass for the answer to the write
	}
	if len(held[0].Absent) == 0 {
		return nil
	}
	causes := "Check that --raw-url and --raw-write-url name one store, and that it neither relabels nor drops series"
	age := now.Sub(time.UnixMilli(one.Samples[0].T)).Round(time.Second)
	if age >= time.Hour {
		causes = "Reads must always ask the ingesters: set query_ingesters_within to 0s in Cortex or Mimir, and out_of_order_time_window to 56h"
	}
	if one.Samples[0].H != nil {
		causes = "For native histograms set enable_native_histograms in Cortex, or native_histograms_ingestion_enabled in Mimir. " + causes
	}
	return fmt.Errorf("%w: a sample of %.200s that is %v old. %s", ErrUnfit, one.Labels, age, causes)
}

// Probe writes a sample of each kind to a bound client's store, and fails with ErrUnfit if one is acknowledged and not shown.
// A kind that the store refuses passes, since senders are told of that.
func (r *Remote) Probe(ctx context.Context) error {
	return r.eachStore(ctx, func(ctx context.Context, one *Remote) error {
		if one.foreign == nil {
			return nil
		}
		now := time.Now()
		counted := &histogram.FloatHistogram{Count: 1, Sum: 1, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1}}
		// The live sample goes first: to an empty store, no sample is late. The late one goes in the same series. In a series
		// of its own, a store that restarted in its first hours would replay it as in order, and then spend minutes on days of empty blocks.
		for _, probe := range []struct {
			series string
			sample Sample
		}{
			{"live", Sample{T: now.UnixMilli()}},
			{"histogram", Sample{T: now.UnixMilli(), H: counted}},
			{"live", Sample{T: now.Add(-probeAge).UnixMilli()}},
		} {
			series := Marker{Writer: "@probe/" + probe.series}.Series()
			series.Samples[0] = probe.sample
			err := one.foreign.send(ctx, []Series{series})
			if status, ok := errors.AsType[*statusError](err); err != nil && (!ok || status.status != http.StatusBadRequest) {
				return err
			}
		}
		return nil
	})
}
