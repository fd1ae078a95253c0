package query

import (
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"

	"github.com/pellucid-freight/terrace/test/xfail"
)

// The second sample has a negative bucket, with which the TSDB pads the first.
func TestAnEmptyBucketCountsAsInPrometheus(t *testing.T) {
	xfail.Always(t, "native histograms are read without the empty buckets that a Prometheus server pads them with")
	const text = `histogram_quantile(0.25, h)`
	store := promqltest.LoadedStorage(t, `
load 1m
  h {{count:10 z_bucket:8 z_bucket_w:0.25 buckets:[2]}} {{count:11 z_bucket:8 z_bucket_w:0.25 buckets:[2] n_buckets:[1]}}
`)
	a, err := New(nil, store, Limits{}, nil).Query(t.Context(), Request{Query: text})
	requireClose(t, oracle(t, defaultEngine, store, text, steps{}), outcomeOf(a.Value, nil, err), 1e-9, text)
}
