package ruler

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const (
	// writeBytes keeps a write well under the store's limit for one request.
	writeBytes   = 2 << 20
	storeTimeout = 30 * time.Second
)

// seriesSet has label sets by their bytes.
type seriesSet map[string]labels.Labels

func (s seriesSet) add(l labels.Labels) (key string) {
	key = string(l.Bytes(nil))
	s[key] = l
	return key
}

// batch gathers what rules give for one time. A write to a bucket takes a tenth of a second, so rules share one where they can.
type batch struct {
	ruler   *Ruler
	at      time.Time
	pending map[string]series.Series
	// given has the series that each rule has given since the last flush.
	given map[*rule]seriesSet
	// err is set once a write has failed.
	err error
}

func newBatch(r *Ruler, at time.Time) *batch {
	return &batch{ruler: r, at: at, pending: map[string]series.Series{}, given: map[*rule]seriesSet{}}
}

// add takes a rule's result, and ends the series that it no longer gives.
func (b *batch) add(r *rule, samples promql.Vector) {
	given := make(seriesSet, len(samples))
	for _, sample := range samples {
		b.put(given.add(sample.Metric), sample)
	}
	for key, old := range r.written {
		if _, kept := given[key]; !kept {
			b.put(key, promql.Sample{Metric: old, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	maps.Copy(r.written, given) // A write that fails may have stored any of them.
	b.given[r] = given
}

// put keeps the first value of a series. A value replaces a staleness marker, since a series may pass from one rule to another.
func (b *batch) put(key string, sample promql.Sample) {
	old, taken := b.pending[key]
	if !taken || value.IsStaleNaN(old.Samples[0].F) {
		b.pending[key] = series.Series{Labels: sample.Metric, Samples: []series.Sample{{T: b.at.UnixMilli(), F: sample.F, H: sample.H}}}
	}
}

// flush stores what is pending, and sets the outcome of the rules that gave it.
func (b *batch) flush(ctx context.Context) {
	refused := map[string]error{}
	for b.err == nil && len(b.pending) > 0 {
		b.err = b.writeSome(ctx, refused)
	}
	for r, given := range b.given {
		outcome := b.err
		if b.err == nil {
			r.written = given
			outcome = anyOf(refused, given)
		}
		b.ruler.setOutcome(r, outcome)
	}
	clear(b.given)
}

func anyOf(refused map[string]error, given seriesSet) error {
	for key, err := range refused {
		if _, ok := given[key]; ok {
			return err
		}
	}
	return nil
}

// writeSome takes one write's worth out of what is pending, and notes the series that the store refuses.
func (b *batch) writeSome(ctx context.Context, refused map[string]error) error {
	var keys []string
	var write []series.Series
	bytes := 0
	for key, s := range b.pending {
		keys, write = append(keys, key), append(write, s)
		delete(b.pending, key)
		bytes += s.Overhead() + s.Samples[0].Bytes()
		if bytes >= writeBytes {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	refusals, err := b.ruler.env.Store.Write(ctx, write)
	if err != nil {
		return fmt.Errorf("the results were not stored: %w", err)
	}
	for _, refusal := range refusals {
		if refusal.Kind != series.KindConflict { // Another engine came first.
			refused[keys[refusal.Series]] = fmt.Errorf("the raw store refused %.1000s: %s", write[refusal.Series].Labels, refusal.Cause)
		}
	}
	return nil
}
