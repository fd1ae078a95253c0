package rawclient

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const histogramsPrefix = "@histograms/"

// HistogramMetrics lists the metrics that agents have given native histograms, which a store's index cannot tell.
// Each ring has a list for its own origins.
type HistogramMetrics interface {
	// ListHistograms adds metrics to the list of an origin's ring, at a time.
	ListHistograms(ctx context.Context, origin string, metrics []pane.Metric, at int64) error
	// HistogramsListed returns those that were added after a time, in the rings of some origins.
	HistogramsListed(ctx context.Context, origins []string, after int64) ([]pane.Metric, error)
}

// Commons is what agents tell each other through a store that is not Terrace's own.
type Commons interface {
	FlagStore
	HistogramMetrics
}

// ListHistograms implements HistogramMetrics.
func (r *Remote) ListHistograms(ctx context.Context, origin string, metrics []pane.Metric, at int64) error {
	ring, err := r.ring(ctx, RingOf(r, origin))
	if err != nil {
		return err
	}
	refusals, err := ring.write(ctx, listing(metrics, at), nil, true)
	if len(refusals) > 0 {
		return fmt.Errorf("%w %d, of native histograms: %s", ErrMarkerRefused, at, refusals[0].Cause)
	}
	return err
}

// HistogramsListed implements HistogramMetrics.
func (r *Remote) HistogramsListed(ctx context.Context, origins []string, after int64) (all []pane.Metric, _ error) {
	var mu sync.Mutex
	err := r.eachHolder(ctx, origins, func(ctx context.Context, ring *Remote, _ []string) error {
		some, err := readListing(ctx, ring.withMarkers(), after)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, some...)
		return err
	})
	return all, err
}

// ListHistograms implements HistogramMetrics.
func (m *Memory) ListHistograms(ctx context.Context, _ string, metrics []pane.Metric, at int64) error {
	_, err := m.Write(ctx, listing(metrics, at), nil)
	return err
}

// HistogramsListed implements HistogramMetrics.
func (m *Memory) HistogramsListed(ctx context.Context, _ []string, after int64) ([]pane.Metric, error) {
	return readListing(ctx, storage.QueryableFunc(m.querier), after)
}

func listing(metrics []pane.Metric, at int64) (all []Series) {
	for _, metric := range metrics {
		writer := histogramsPrefix + strconv.FormatUint(uint64(metric), 10)
		all = append(all, Marker{Writer: writer, Position: plan.Position(at), Changed: pane.Span{From: 1}}.Series())
	}
	return all
}

func readListing(ctx context.Context, store storage.Queryable, after int64) (metrics []pane.Metric, _ error) {
	found, err := readMatching(ctx, store, labels.MustNewMatcher(labels.MatchRegexp, writerLabel, histogramsPrefix+".+"), plan.Position(after))
	for writer := range found {
		if metric, err := strconv.ParseUint(strings.TrimPrefix(writer, histogramsPrefix), 10, 32); err == nil {
			metrics = append(metrics, pane.Metric(metric))
		}
	}
	return metrics, err
}

// MetricOf returns that of a series.
func MetricOf(s Series) pane.Metric { return pane.MetricOf(s.Labels.Get(model.MetricNameLabel)) }
