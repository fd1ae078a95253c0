package check

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestRoundedAnswers(t *testing.T) {
	longtest.Skip(t)
	p := newPrometheus(t, end)
	const counts = `sum by (host, service, route, code) (http_requests_total)`
	const buckets = `sum by (host, service, route, le) (http_request_duration_seconds_bucket)`
	// moved is an answer whose every value is 0.4% too large.
	moved := func(expr string, step time.Duration, stated float64, source string) *exchange {
		x := ask(t, p.db, load.Range(expr, end, 25*time.Minute, step))
		for _, s := range x.Data.Result {
			for i := range s.Values {
				if v := &s.Values[i].V; *v != math.Trunc(*v) || expr == counts {
					*v *= 1.004
				}
			}
		}
		x.Terrace.Source, x.Terrace.Error, x.Infos = source, bound{Relative: stated}, []string{"approximate"}
		return x
	}
	stored := moved(counts+" / 7", 150*time.Millisecond, 0.005, "summary")
	stored.Draw = false
	want := map[*exchange]string{
		stored: "not for drawing",
		moved(buckets+" / 7", 2*time.Second, 0.005, "summary"):       "within",
		moved(counts+" / 7", 150*time.Millisecond, 0.005, "summary"): "",
		moved(counts+" / 7", 150*time.Millisecond, 0.003, "summary"): "within",
		moved(counts+" / 7", 150*time.Millisecond, 0.005, "mixed"):   "was rounded",
		moved(counts+" / 7", 5*time.Minute, 0.005, "summary"):        "was rounded",
		moved(counts, 150*time.Millisecond, 0.005, "summary"):        "within",
	}
	for x, detail := range want {
		report := checkAll(t, p.writer.Record(), Options{Target: 0.01, Share: 1, Newest: 3}, x)
		require.Contains(t, report.Results[0].Detail, detail)
		require.Equal(t, detail == "", report.AllRight(), report)
		require.True(t, detail != "" || report.Points.Rounded > 0)
	}
}
