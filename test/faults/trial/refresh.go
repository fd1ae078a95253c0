package trial

import (
	"slices"

	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// refresh is two answers of one engine to one panel, under one generation. The second was asked for once the first had come.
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
	last, engines := map[panel][]*check.Result{}, map[string]bool{}
	for _, r := range report.Results {
		engines[r.Engine] = true
	}
	harmsEngine := func(x *Excuse) bool {
		return slices.ContainsFunc(slices.Concat(x.Fail, x.Refuse, x.CutOff), func(url string) bool { return engines[url] })
	}
	// served has each engine's newest answer from summaries. A raw answer names no generation, and was under that one if the next is too.
	served := map[string]*check.Result{}
	for _, r := range report.Results {
		if r.Verdict != check.Right || !planned(r) {
			continue
		}
		named := r
		if r.Envelope.Terrace.Generation != nil {
			served[r.Engine] = r
		} else {
			named = served[r.Engine]
			if named == nil || named.Ended > r.Sent {
				continue
			}
		}
		p := panel{r.Engine, r.Expr, r.Step, *named.Envelope.Terrace.Generation}
		for _, before := range last[p] {
			if before.Ended < r.Sent && before.End <= r.End && !slices.ContainsFunc(d.during(before.Sent, r.Ended), harmsEngine) {
				all = append(all, refresh{before, r})
			}
		}
		// The next is held against the last answer of each source.
		last[p] = append(slices.DeleteFunc(last[p], func(before *check.Result) bool { return before.Envelope.Terrace.Source == r.Envelope.Terrace.Source }), r)
	}
	return all
}
