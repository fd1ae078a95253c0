package trial

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

func TestCatchingUpIsExcusedOnlyJustAfterAnOutage(t *testing.T) {
	ended := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	const reason = "the raw store has just come back, and summaries need it to catch up"
	for name, c := range map[string]struct {
		wasOutage, noSummaries, graph bool
		second                        int
		refusal, broken               string
	}{
		"just after an outage":      {wasOutage: true, second: 19, refusal: reason},
		"long after an outage":      {wasOutage: true, second: 21, refusal: reason, broken: "refused"},
		"after another fault":       {second: 1, refusal: reason, broken: "refused"},
		"while no pane is built":    {noSummaries: true, second: -10, refusal: reason, broken: "refused"},
		"as panes are built again":  {noSummaries: true, second: -4, refusal: reason},
		"for another reason":        {wasOutage: true, second: 1, refusal: "the raw store has not answered", broken: "refused"},
		"a graph, which can be old": {wasOutage: true, graph: true, second: 1, refusal: reason, broken: "refused"},
	} {
		d := Diary{excuses: []*Excuse{{
			AllEnginesRefuse: c.wasOutage, NoSummaries: c.noSummaries, from: ended.Add(-time.Minute), mending: ended.Add(-5 * time.Second), to: ended,
		}}}
		at := ended.Add(time.Duration(c.second) * time.Second)
		request := load.Instant("sum(up)", at)
		if c.graph {
			request = load.Range("sum(up)", at, time.Hour, time.Minute)
		}
		r := &check.Result{
			Answer:  &load.Answer{Request: request, Sent: at.UnixMicro(), Ended: at.UnixMicro(), Status: http.StatusServiceUnavailable},
			Verdict: check.Refused, Envelope: &check.Envelope{ErrorType: "unavailable", Error: c.refusal},
		}
		assert.Equal(t, c.broken, d.broken(r, new(fleet.Record)), name)
	}
}

func TestSourcesSilentMustCountAHostThatHasLongStopped(t *testing.T) {
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		expr            string
		sampled, posted time.Duration
		stated          int
		broken          string
	}{
		"counted":                  {"sum(up)", 10 * time.Minute, 10 * time.Minute, 1, ""},
		"not counted":              {"sum(up)", 10 * time.Minute, 10 * time.Minute, 0, "sources_silent is too low"},
		"counted twice":            {"sum(up)", 10 * time.Minute, 10 * time.Minute, 2, "sources_silent is too high"},
		"not read":                 {"sum(other)", 10 * time.Minute, 10 * time.Minute, 0, ""},
		"in the midst of its past": {"sum(up)", 10 * time.Minute, 4 * time.Minute, 0, ""},
	} {
		model := fleet.Model{Seed: 1, Series: 200, Services: 20}
		last, posted := model.Clock(0).Scrape(now.Add(-c.sampled).UnixMilli()), now.Add(-c.posted).UnixMicro()
		record := &fleet.Record{Model: model, Hosts: []fleet.HostRecord{{First: last - 100, Batches: []fleet.Batch{{Last: last, Sent: posted, Acked: posted}}}}}
		at := new(float64(now.Unix()))
		r := &check.Result{
			Answer:  &load.Answer{Request: load.Instant(c.expr, now), Sent: now.UnixMicro(), Ended: now.UnixMicro(), Status: http.StatusOK},
			Verdict: check.Right, Checked: true,
			Envelope: &check.Envelope{Terrace: &check.Terrace{Source: "summary", Generation: new(uint64(1)), EvaluatedAt: at, AsOf: at, SourcesSilent: c.stated}},
		}
		assert.Equal(t, c.broken, new(Diary).broken(r, record), name)
	}
}
