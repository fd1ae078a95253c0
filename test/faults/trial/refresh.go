package trial

import (
	"slices"

	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// refresh is two answers of one engine to one panel, from the same generation's summaries. The second was asked for once the first had come.
type refresh struct{ before, after *check.Result }

func (d *Diary) refreshes(report *check.Report) []refresh {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refreshesLocked(report)
}

// refreshesLocked returns those that must not go back in time. One may if an engine failed in between, since the copy that is left can be older.
func (d *Diary) refreshesLocked(report *check.Report) (all []refresh) {
	type panel struct {
		engine, expr string
		step         int64
		generation   uint64
	}
	last, engines := map[panel]*check.Result{}, map[string]bool{}
	for _, r := range report.Results {
		engines[r.Engine] = true
	}
	harmsEngine := func(x *Excuse) bool {
		return slices.ContainsFunc(slices.Concat(x.Fail, x.Refuse), func(url string) bool { return engines[url] })
	}
	for _, r := range report.Results {
		if r.Verdict != check.Right || !planned(r) || r.Envelope.Terrace.Source != "summary" || r.Sent < d.oldUntil.UnixMicro() {
			continue
		}
		p := panel{r.Engine, r.Expr, r.Step, *r.Envelope.Terrace.Generation}
		if before := last[p]; before != nil && before.Ended < r.Sent && before.End <= r.End && !slices.ContainsFunc(d.during(before.Sent, r.Ended), harmsEngine) {
			all = append(all, refresh{before, r})
		}
		last[p] = r
	}
	return all
}
