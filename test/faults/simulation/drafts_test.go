package simulation

import (
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	draftedFloats     = `sum by (service) (sum_over_time(drafted_x[1m]))`
	draftedHistograms = `sum by (service) (histogram_count(last_over_time(drafted_h[1m])))`
	draftedMinutes    = 20
)

// drafter writes the drafts of four series of one host. Those whose service begins with "exported" go through an agent,
// as another store's export sends them. The rest go straight to the store, as a rule's do.
type drafter struct {
	*story
	from int64
	// want is the naive twin, which overwrites its points.
	want map[point]float64
}

var draftedServices = []string{"exported x", "exported h", "ruled x", "ruled h"}

// set gives a point a value in the draft after the highest that the store has. A value of 0 withdraws it.
func (d *drafter) set(p point, value float64) {
	origin, kind, _ := strings.Cut(p.service, " ")
	name := labels.FromStrings("__name__", "drafted_"+kind, "host", hostName(0), "service", p.service)
	sample := series.Sample{T: p.t, F: value}
	d.want[p] = value
	if value == 0 {
		sample = replica.Withdrawn(p.t)
		delete(d.want, p)
	} else if kind == "h" {
		sample.H = &histogram.FloatHistogram{Count: value, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{value}}
	}
	var through *machine
	if origin == "exported" {
		through = d.all("agent")[0]
	}
	draft := series.Series{Labels: replica.Draft(name, origin, d.nextDraft(p)), Samples: []series.Sample{sample}}
	require.NoError(d.t, d.write(through, nil, []series.Series{draft}))
}

func (d *drafter) nextDraft(p point) (next int) {
	q, err := d.admin.Querier(p.t, p.t)
	require.NoError(d.t, err)
	defer q.Close()
	set := q.Select(d.ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "service", p.service))
	for set.Next() {
		it := set.At().Iterator(nil)
		if _, number := replica.DraftOf(set.At().Labels()); it.Seek(p.t) != chunkenc.ValNone && it.AtT() == p.t {
			next = max(next, number+1)
		}
	}
	require.NoError(d.t, set.Err())
	return next
}

func (d *drafter) changeSome() {
	for range 100 {
		d.set(point{pick(d.rng, draftedServices), d.from + 60_000*d.rng.Int64N(draftedMinutes)}, math.Floor(5*d.rng.Float64()))
	}
	time.Sleep(time.Minute)
}

// shown returns the points that the store shows, and requires that summaries and agents show the same.
func (d *drafter) shown() map[point]float64 {
	all := map[point]float64{}
	for _, expr := range []string{draftedFloats, draftedHistograms} {
		to := d.from + 60_000*(draftedMinutes-1)
		stored := d.graphOf(expr, d.from, to, query.FromStore)
		require.Equal(d.t, stored, d.graphOf(expr, d.from, to, query.FromSummary), expr)
		require.Equal(d.t, stored, d.graphOf(expr, d.from, to, query.FromRaw), expr)
		maps.Copy(all, stored)
	}
	return all
}

func TestDraftsSurviveARestoreAndItsResends(t *testing.T) {
	for way, goBack := range goingBack {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				s.installQueries(s.rng, []plan.Query{
					{Name: "floats", Expr: draftedFloats, History: time.Hour.Milliseconds()},
					{Name: "histograms", Expr: draftedHistograms, History: time.Hour.Milliseconds()},
				})
				d := &drafter{story: s, from: time.Now().Add(-30 * time.Minute).Truncate(time.Minute).UnixMilli(), want: map[point]float64{}}
				d.changeSome()
				require.Equal(t, d.want, d.shown())
				before := s.copyStore()
				d.changeSome()
				require.Equal(t, d.want, d.shown())

				goBack(s, before)
				s.endGaps()
				time.Sleep(time.Minute)
				restored := d.shown()
				// What a rule wrote may be lost, and is then mended. What an agent acknowledged must be back already.
				for _, service := range draftedServices {
					for i := range int64(draftedMinutes) {
						if p := (point{service, d.from + 60_000*i}); restored[p] != d.want[p] {
							require.Contains(t, service, "ruled")
							d.set(p, d.want[p])
						}
					}
				}
				d.changeSome()
				require.Equal(t, d.want, d.shown())
			})
		})
	}
}
