package trial

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

func TestOnceTheStoreIsBackOnlyAGapOrOverloadExcusesARefusal(t *testing.T) {
	lost := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	d := Diary{
		losses:  []*loss{{saved: lost, cleared: lost.Add(5 * time.Minute), gaps: []objectlog.Gap{{ID: "known"}}}},
		excuses: []*Excuse{{AllEnginesRefuse: true, from: lost, storeBack: lost.Add(time.Minute), to: lost.Add(6 * time.Minute)}},
	}
	const (
		down       = "the raw store has not answered for 5s or more"
		overloaded = "the raw store is overloaded: one of its nodes has 64 queries under way"
		unmended   = "the raw store may lack samples up to noon (gap known of log 0: restore), and agents have yet to send them again"
		otherGap   = "the raw store may lack samples up to noon (gap other of log 0: restore), and agents have yet to send them again"
	)
	for name, c := range map[string]struct {
		second  int
		draw    bool
		refusal string
		broken  string
	}{
		"a store that is down":       {30, true, down, ""},
		"a store that is just back":  {65, true, down, ""},
		"a store that is long back":  {75, false, down, "refused"},
		"an overloaded store":        {75, true, overloaded, ""},
		"overload after the restore": {400, true, overloaded, "refused"},
		"a rule over the gap":        {75, false, unmended, ""},
		"a graph over the gap":       {75, true, unmended, "refused"},
		"a rule over another gap":    {75, false, otherGap, "refused"},
		"a rule over a cleared gap":  {310, false, unmended, "refused"},
	} {
		at := lost.Add(time.Duration(c.second) * time.Second).UnixMicro()
		r := &check.Result{
			Answer:  &load.Answer{Request: load.Request{Source: "store", Draw: c.draw}, Sent: at, Ended: at, Status: http.StatusServiceUnavailable},
			Verdict: check.Refused, Envelope: &check.Envelope{ErrorType: "unavailable", Error: c.refusal},
		}
		assert.Equal(t, c.broken, d.broken(r, new(fleet.Record)), name)
	}
}

func TestAGapExcusesOnlyWarnedGraphsFromBeforeItWasMended(t *testing.T) {
	saved := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	gap := objectlog.Gap{ID: "known", To: 1, Written: saved.Add(time.Minute).UnixMilli()}
	d := Diary{losses: []*loss{{saved: saved, whole: saved.Add(4 * time.Minute), cleared: saved.Add(6 * time.Minute), gaps: []objectlog.Gap{gap}}}}
	warning := func(gap objectlog.Gap) []string {
		return []string{header.GapWarnings([]objectlog.Gap{gap}, 0, 1).AsErrors()[0].Error()}
	}
	mendedGap := gap
	mendedGap.Mended = true
	known, mended, unknown := warning(gap), warning(mendedGap), warning(objectlog.Gap{ID: "unknown", To: 1})
	for name, c := range map[string]struct {
		minute, asOf int
		draw         bool
		verdict      check.Verdict
		warnings     []string
		broken       string
	}{
		"a hole with its warning":          {2, 0, true, check.Wrong, known, ""},
		"a hole with a fresh as_of":        {2, 2, true, check.Wrong, known, "wrong"},
		"a hole with no warning":           {2, 0, true, check.Wrong, nil, "wrong"},
		"a hole with another warning":      {2, 0, true, check.Wrong, []string{"a mix of histograms and floats"}, "wrong"},
		"a hole after the store was whole": {5, 5, true, check.Wrong, known, "wrong"},
		"a warning until it is cleared":    {5, 5, false, check.Right, mended, ""},
		"a warning after it was cleared":   {7, 7, true, check.Right, known, brokenByFalseGap},
		"a warning of another gap":         {2, 0, true, check.Right, unknown, brokenByFalseGap},
		"a rule that was not refused":      {2, 0, false, check.Right, known, brokenByEarlyAnswer},
		"a rule over an old, unmended gap": {5, 0, false, check.Right, known, brokenByEarlyAnswer},
		"a gap that is mended at once":     {2, 0, false, check.Right, mended, brokenByEarlyAnswer},
		"a rule with a hole":               {3, 0, false, check.Wrong, mended, "wrong"},
	} {
		at := saved.Add(time.Duration(c.minute) * time.Minute)
		r := &check.Result{
			Answer:  &load.Answer{Request: load.Request{Source: "store", Draw: c.draw}, Sent: at.UnixMicro(), Ended: at.UnixMicro(), Status: http.StatusOK},
			Verdict: c.verdict, Checked: true,
			Envelope: &check.Envelope{Warnings: c.warnings, Terrace: &check.Terrace{
				Source: "raw", Via: "store", EvaluatedAt: new(float64(at.Unix())), AsOf: new(float64(saved.Unix() + 60*int64(c.asOf))),
			}},
		}
		assert.Equal(t, c.broken, d.broken(r, new(fleet.Record)), name)
	}
}

func TestOnlyAFaultThatStopsRoundsExcusesAnUnsureCount(t *testing.T) {
	at := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	until := func(end time.Duration, x Excuse) *Excuse {
		x.from, x.to = at.Add(-time.Hour), at.Add(end)
		return &x
	}
	killed := func(role string, end time.Duration) *Excuse {
		return until(end, Excuse{Fail: []string{"another"}, Roles: []string{role}})
	}
	for name, c := range map[string]struct {
		faults []*Excuse
		broken string
	}{
		"no fault":                           {nil, "a warning"},
		"no node is harmed":                  {[]*Excuse{until(0, Excuse{})}, "a warning"},
		"an agent is down":                   {[]*Excuse{killed("agent", 0)}, "a warning"},
		"a controller is down":               {[]*Excuse{killed("controller", 0)}, "a warning"},
		"an aggregator is down":              {[]*Excuse{killed("aggregator", 0)}, "a warning"},
		"all aggregators are down":           {[]*Excuse{until(0, Excuse{NoSummaries: true})}, ""},
		"a raw node is down":                 {[]*Excuse{killed("raw", 0)}, ""},
		"an engine is down":                  {[]*Excuse{killed("engine", 0)}, ""},
		"an engine was down":                 {[]*Excuse{killed("engine", -time.Second)}, "a warning"},
		"an aggregator just after an engine": {[]*Excuse{killed("engine", -59*time.Second), killed("aggregator", 0)}, ""},
		"an aggregator long after an engine": {[]*Excuse{killed("engine", -61*time.Second), killed("aggregator", 0)}, "a warning"},
	} {
		d := Diary{excuses: c.faults}
		r := &check.Result{
			Answer:  &load.Answer{Request: load.Request{Source: "store"}, Sent: at.UnixMicro(), Ended: at.UnixMicro(), Status: http.StatusOK},
			Verdict: check.Right, Checked: true,
			Envelope: &check.Envelope{Warnings: []string{census.Outdated.Warning()}, Terrace: &check.Terrace{
				Source: "raw", Via: "store", EvaluatedAt: new(float64(at.Unix())), AsOf: new(float64(at.Unix())),
			}},
		}
		assert.Equal(t, c.broken, d.broken(r, new(fleet.Record)), name)
	}
}
