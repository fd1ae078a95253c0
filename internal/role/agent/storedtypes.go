package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	// listEvery is how often a metric with native histograms is listed in the store again.
	listEvery = int64(time.Hour / time.Millisecond)
	// listRead is how far back each read of that list goes, once all of it is known. Ingesters answer that by themselves.
	listRead = listEvery + 2*maxAhead
	// pastTimeout bounds a read that needs the store's blocks.
	pastTimeout = 8 * time.Second
)

// storedTypes is screen for the sources of which the agent's copy lacks a part: those that it shares, or is refilling.
// It asks the store instead. That takes reading the series, so it is done only for metrics that some agent has listed as having histograms.
type storedTypes struct {
	store   rawclient.Store
	commons rawclient.HistogramMetrics
	clock   *storeClock
	// listed has the period of listEvery in which this process last listed each metric in a ring.
	listed map[ringMetric]int64
	// known are the metrics that were found listed, and read is when each ring's list was last read with no gap before.
	known map[pane.Metric]bool
	read  map[int]int64
	// failed is when the whole list last could not be read.
	failed time.Time
}

type ringMetric struct {
	ring   int
	metric pane.Metric
}

func hasHistogram(s rawclient.Series) bool {
	return slices.ContainsFunc(s.Samples, func(s rawclient.Sample) bool { return s.H != nil && !s.Stale() })
}

// list must precede the first push of some series, by any agent.
func (t *storedTypes) list(ctx context.Context, series []rawclient.Series) error {
	due, origins := map[int]map[pane.Metric]bool{}, map[int]string{}
	period := time.Now().UnixMilli() / listEvery
	for _, s := range series {
		if !hasHistogram(s) {
			continue
		}
		origin := rawclient.Origin(s.Labels)
		if key := (ringMetric{rawclient.RingOf(t.store, origin), rawclient.MetricOf(s)}); t.listed[key] != period {
			if due[key.ring] == nil {
				due[key.ring], origins[key.ring] = map[pane.Metric]bool{}, origin
			}
			due[key.ring][key.metric] = true
		}
	}
	for ring, metrics := range due {
		if err := t.clock.set(ctx, origins[ring]); err != nil {
			return err
		}
		// Agents share these series. At whole ten minutes, most of their samples are repeats.
		err := t.commons.ListHistograms(ctx, origins[ring], slices.Sorted(maps.Keys(metrics)), t.clock.now()/maxAhead*maxAhead)
		if errors.Is(err, rawclient.ErrMarkerRefused) { // A store at its limit on series must still take samples of those that it has.
			continue
		} else if err != nil {
			return err
		}
		maps.DeleteFunc(t.listed, func(_ ringMetric, was int64) bool { return was != period })
		for metric := range metrics {
			t.listed[ringMetric{ring, metric}] = period
		}
	}
	return nil
}

// screen returns the samples that would interleave the types of the series at some places of a batch,
// and the batch with its staleness markers typed.
func (t *storedTypes) screen(ctx context.Context, batch []rawclient.Series, places []int) (_ []rawclient.Series, refusals []rawclient.Refusal, _ error) {
	if len(places) == 0 {
		return batch, nil, nil
	}
	if err := t.learn(ctx, rawclient.Origins(pick(batch, places))); err != nil {
		return nil, nil, fmt.Errorf("reading which metrics have native histograms: %w", err)
	}
	places = slices.DeleteFunc(places, func(i int) bool { return !t.known[rawclient.MetricOf(batch[i])] && !hasHistogram(batch[i]) })
	stored, err := t.typesOf(ctx, batch, places)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the types of stored series: %w", err)
	}
	if len(stored) > 0 {
		batch = slices.Clone(batch)
	}
	for _, i := range slices.Sorted(maps.Keys(stored)) {
		types, refused := stored[i], []int64(nil)
		for _, s := range batch[i].Samples {
			if next := types.With(s); next.Interleaved() && !s.Stale() {
				refused = append(refused, s.T)
			} else {
				types = next
			}
		}
		if len(refused) > 0 {
			refusals = append(refusals, rawclient.Refusal{Series: i, Times: refused, Cause: interleavedCause})
		}
		if !types.Histograms.Empty() {
			batch[i].Samples = typeMarkers(batch[i].Samples, types)
		}
	}
	return batch, refusals, nil
}

// learn brings known up to date for some origins.
func (t *storedTypes) learn(ctx context.Context, origins []string) error {
	if err := t.clock.set(ctx, origins[0]); err != nil {
		return err
	}
	now := t.clock.now()
	read := func(ctx context.Context, origins []string, back int64) error {
		metrics, err := t.commons.HistogramsListed(ctx, origins, now-back)
		for _, metric := range metrics {
			t.known[metric] = true
		}
		return err
	}
	if err := read(ctx, origins, listRead); err != nil {
		return err
	}
	// The recent part reaches back to the last read, unless that is long ago.
	behind := slices.DeleteFunc(slices.Clone(origins), func(origin string) bool { return now-t.read[rawclient.RingOf(t.store, origin)] <= listEvery })
	if len(behind) > 0 && time.Since(t.failed) > ownsPause {
		if readPast(ctx, func(ctx context.Context) error { return read(ctx, behind, plan.AgentsKeep+listRead) }) != nil {
			t.failed = time.Now()
		} else {
			behind = nil
		}
	}
	for _, origin := range origins {
		if !slices.Contains(behind, origin) {
			t.read[rawclient.RingOf(t.store, origin)] = now
		}
	}
	return ctx.Err()
}

// readPast bounds a read that needs the store's blocks. Its callers go on if that fails, since writes must not depend on the bucket.
func readPast(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, pastTimeout)
	defer cancel()
	return read(ctx)
}

// typesOf reads ever further round the batch's times. A series is settled once it has a stored sample there and a single type,
// since the batch then only adds to a run of that type.
func (t *storedTypes) typesOf(ctx context.Context, batch []rawclient.Series, places []int) (map[int]samples.Types, error) {
	stored, hull := map[int]samples.Types{}, rawclient.Hull(pick(batch, places))
	for step, reach := range []int64{2 * oldAge, 60 * oldAge, plan.AgentsKeep} {
		span := pane.Span{From: max(hull.From-reach, t.clock.now()-plan.AgentsKeep), To: hull.To + reach}
		read := func(ctx context.Context) error {
			return rawclient.ReadNarrowly(ctx, t.store, pick(batch, places), span, func(i int, it chunkenc.Iterator) error {
				types, ok := stored[places[i]]
				if !ok {
					types = samples.NoTypes()
				}
				for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
					types = types.With(rawclient.SampleAt(it, kind))
				}
				stored[places[i]] = types
				return it.Err()
			})
		}
		if step > 0 {
			_ = readPast(ctx, read)
		} else if err := read(ctx); err != nil && !wire.Is(err, wire.TooLarge) {
			return nil, err
		}
		places = slices.DeleteFunc(places, func(i int) bool {
			types, ok := stored[i]
			all := types.With(batch[i].Samples...)
			return ok && types != samples.NoTypes() && all.Floats.Empty() != all.Histograms.Empty()
		})
	}
	return stored, ctx.Err()
}

func pick(batch []rawclient.Series, places []int) []rawclient.Series {
	picked := make([]rawclient.Series, len(places))
	for i, place := range places {
		picked[i] = batch[place]
	}
	return picked
}
