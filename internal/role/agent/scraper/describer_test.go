package scraper

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// OpenMetrics names a family without the suffixes of its series, and Prometheus lists its metadata under that name.
func TestMetadataHasTheNameThatTheTargetGaveItsFamily(t *testing.T) {
	const exposition = `# TYPE requests counter
requests_total 1
requests_created 1
# TYPE build info
build_info{version="1"} 1
# TYPE queue gaugehistogram
queue_bucket{le="+Inf"} 1
queue_gcount 1
# TYPE pages_total gauge
pages_total 1
# EOF
`
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
		fmt.Fprint(w, exposition)
	}))
	defer target.Close()

	var mu sync.Mutex
	types := map[string]model.MetricType{}
	b := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) })
	b.refuse = func(all []series.Series) ([]series.Refusal, error) {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range all {
			if len(s.Samples) == 0 {
				types[s.Family()] = s.Metadata.Type
			}
		}
		return nil, nil
	}
	described := func() map[string]model.MetricType {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(types)
	}
	b.configure("", fmt.Sprintf("}, {targets: [%q]", strings.TrimPrefix(target.URL, "http://")))
	b.start(t.TempDir())
	want := map[string]model.MetricType{
		"requests": "counter", "build": "info", "queue": "gaugehistogram", "pages_total": "gauge",
		// These are the scraper's own.
		"up": "gauge", "scrape_duration_seconds": "gauge", "scrape_samples_scraped": "gauge", "scrape_samples_post_metric_relabeling": "gauge", "scrape_series_added": "gauge",
	}
	b.await(func() bool { return len(described()) >= len(want) })
	require.Equal(t, want, described())
}
