package script

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/owners"
)

// only reports on the answers of a step that are of a kind, or else on all the others.
func (r *results) only(step, kind string, wanted bool) *check.Report {
	return check.Summarize(slices.DeleteFunc(slices.Clone(r.answers[step].Results), func(a *check.Result) bool {
		return strings.HasPrefix(a.Panel, kind+"/") != wanted
	}))
}

func (r *results) planned(step string) *check.Report { return r.only(step, load.KindUnplanned, false) }

func broken(answers *check.Report) int {
	return answers.Verdicts[check.Wrong] + answers.Verdicts[check.Loose] + answers.Verdicts[check.Stale]
}

func unanswered(answers *check.Report) int {
	return answers.Verdicts[check.Refused] + answers.Verdicts[check.Failed]
}

func right(answers *check.Report) Figure {
	return required(judged("Wrong, too loose or too stale", broken(answers) == 0, "0",
		"%d of %d, with the data of %d compared", broken(answers), answers.Latency.Count, answers.Checked))
}

// served is what every step with queries must show.
func (r *results) served(step string) []Figure {
	planned := r.planned(step)
	return []Figure{
		right(r.answers[step]),
		judged("Planned queries refused or unanswered", unanswered(planned) == 0, "0", "%d", unanswered(planned)),
		reported("From summaries", "%d of %d, at most %.0fs behind", planned.FromSummaries, planned.Latency.Count, planned.Lag.Max/1000),
	}
}

func (r *results) acknowledgements(step string, target time.Duration) Figure {
	const name = "Acknowledgements"
	acks := r.record.Progress(r.span(step)).Acks
	if len(acks) == 0 {
		return required(judged(name, false, "some", "none"))
	}
	at := func(percent int) time.Duration { return fleet.Percentile(acks, percent).Round(time.Millisecond) }
	f := reported(name, "%d: p50 %v, p99 %v, max %v", len(acks), at(50), at(99), at(100))
	if target > 0 {
		return judged(name, at(99) <= target, "p99 "+target.String(), "%s", f.Value)
	}
	return f
}

func (r *results) victims(step string) Figure {
	paused, killed := 0, 0
	for _, note := range r.notes[step] {
		paused, killed = paused+note.Paused, killed+note.Killed
	}
	return reported("Nodes", "%d paused, %d killed", paused, killed)
}

func (r *results) loaded(string) []Figure {
	// Every hundredth host is enough for a mean.
	var hosts, old, live, rate float64
	for hundred := range slices.Chunk(r.record.Hosts, 100) {
		record := &hundred[0]
		host, last := r.Model.Recorded(record), record.SentBefore(math.MaxInt64)
		count := func(scrape int64) float64 {
			return float64(len(slices.DeleteFunc(host.Series(scrape, scrape), func(s fleet.Series) bool { return s.Last < scrape })))
		}
		hosts, old, live = hosts+1, old+count(record.First), live+count(last)
		rate += count(last) * 1000 / float64(host.Interval)
	}
	scale := float64(len(r.record.Hosts)) / hosts
	return []Figure{
		reported("History", "%v of %d hosts, with about %.0f series each", r.History, len(r.record.Hosts), old/hosts),
		reported("Live", "about %.0f series, and %.0f samples a second", live*scale, rate*scale),
	}
}

func (r *results) built(step string) []Figure {
	return []Figure{reported("Processor time of all nodes", "%.0fs", r.coreSeconds(step)), r.cost(step), r.underCeilings(r.span(step))}
}

func (r *results) calm(step string) []Figure {
	return append(r.served(step), p99("Queries", r.answers[step].Latency, 100), r.acknowledgements(step, time.Second), r.cost(step))
}

func (r *results) steady(step string) []Figure {
	answers := r.answers[step]
	figures := append(r.calm(step), r.victims(step),
		judged("Queries sent", answers.Latency.Count >= 15_000, "15000", "%d", answers.Latency.Count),
		judged("Behind, at most", answers.Lag.Max <= 30_000, "30s", "%.1fs", answers.Lag.Max/1000))
	figures = append(figures, r.serversWithin(step, 25, 150)...)
	if len(r.Programs) > 0 {
		cores, memory := r.used(step, r.Programs...)
		figures = append(figures, reported(strings.Join(r.Programs, ", "), "%.2f cores, %.2f GiB", cores, memory))
	}
	return figures
}

func (r *results) serversWithin(step string, mostCores, mostGiB float64) []Figure {
	cores, memory := r.used(step, servers...)
	return []Figure{
		judged("Cores of all servers", cores > 0 && cores <= mostCores, fmt.Sprint(mostCores), "%.2f", cores),
		judged("Memory of all servers", memory > 0 && memory <= mostGiB, fmt.Sprint(mostGiB, " GiB"), "%.2f GiB", memory),
	}
}

func (r *results) absent(step string) []Figure {
	figures := r.calm(step)
	if r.answers["calm"] == nil {
		return figures
	}
	with, _ := r.used(step, "agent")
	without, _ := r.used("calm", "agent")
	return append(figures, judged("Agents' cores, against the calm step", with <= 1.5*without, "1.5 times", "%.2f times", with/without))
}

func (r *results) viewing(step string) []Figure {
	target := millis(dashboardTarget)
	if calm := r.answers["calm"]; calm != nil {
		target = min(target, calm.Latency.P99)
	}
	return append(r.served(step),
		p99("Planned queries, against the calm step", r.planned(step).Latency, target),
		p99("Graphs of a week", r.only(step, load.KindWeek, true).Latency, millis(dashboardTarget)), r.cost(step))
}

func (r *results) edits(step string) (edits []owners.Edit) {
	for _, note := range r.notes[step] {
		edits = append(edits, note.Edits...)
	}
	return edits
}

func (r *results) editsServed(step string) Figure {
	edits, slowest, never := r.edits(step), time.Duration(0), 0
	for _, edit := range edits {
		slowest = max(slowest, edit.Served)
		if edit.Failure != "" {
			never++
		}
	}
	return judged("Edits are served", never == 0 && slowest <= time.Minute, "all in 60s", "%d in at most %.1fs, and %d not", len(edits)-never, slowest.Seconds(), never)
}

// editing takes the viewing step for what the nodes use anyway, during the edits and during the teams' install.
// That install began with a smaller plan, so its cost comes out low, and an edit's share high.
func (r *results) editing(step string) []Figure {
	figures := append(r.viewing(step), r.editsServed(step))
	if r.answers["viewing"] == nil || r.notes["teams"] == nil {
		return figures
	}
	usual, _ := r.used("viewing", roles...)
	extra := func(step string) float64 {
		from, to := r.whole(step)
		return r.coreSeconds(step) - usual*to.Sub(from).Seconds()
	}
	edit, build := extra(step)/float64(len(r.edits(step))), extra("teams")
	return append(figures, judged("Processor time of an edit", build > 0 && edit <= build/10, "a tenth", "%.1fs, and %.0fs for all teams", edit, build))
}

func (r *results) mixed(step string) []Figure {
	unplanned := r.only(step, load.KindUnplanned, true)
	figures := append(r.served(step), p99("Planned queries", r.planned(step).Latency, 100))
	for _, kind := range r.planned(step).ByKind() {
		figures = append(figures, reported("  "+kind.Name, "%d: %v", kind.Latency.Count, kind.Latency))
	}
	figures = append(figures, reported("Unplanned queries refused or unanswered", "%d of %d", unanswered(unplanned), unplanned.Latency.Count))
	for _, part := range unplanned.By(func(a *check.Result) string { return lengthOf(a).name }) {
		figures = append(figures, p99("  "+part.Name, part.Latency, millis(lengthOf(part.Results[0]).target)))
	}
	figures = append(figures, r.serversWithin(step, 50, 250)...)
	return append(figures, r.editsServed(step), r.underCeilings(r.span(step)), r.acknowledgements(step, time.Second), r.cost(step))
}

// length is a class of unplanned queries, and its target for p99.
type length struct {
	name   string
	target time.Duration
}

func lengthOf(a *check.Result) length {
	switch {
	case a.Step == 0:
		return length{"instants", time.Second}
	case a.End-a.Start <= time.Hour.Milliseconds():
		return length{"graphs of up to an hour", 3 * time.Second}
	}
	return length{"graphs of a day", 15 * time.Second}
}

// slowest names the slowest requests that were answered.
func (r *results) slowest(step string) Figure {
	answered := slices.DeleteFunc(slices.Clone(r.answers[step].Results), func(a *check.Result) bool { return a.Verdict != check.Right })
	slices.SortFunc(answered, func(a, b *check.Result) int { return int((b.Ended - b.Intended) - (a.Ended - a.Intended)) })
	var names []string
	for _, a := range answered[:min(2, len(answered))] {
		names = append(names, fmt.Sprintf("%s %dms", a.Panel, (a.Ended-a.Intended)/1000))
	}
	return reported("Slowest", "%s", strings.Join(names, "; "))
}

func (r *results) waited(step string) []Figure {
	latency := r.answers[step].Latency
	return []Figure{reported("Queries", "%d: %v", latency.Count, latency), r.slowest(step), r.acknowledgements(step, 0)}
}

func (r *results) faulted(step string) []Figure {
	return append(slices.Concat(r.served(step), r.waited(step)), r.victims(step))
}

// regionCut also shows that the cut took place, since the operator may have been the one to make it.
func (r *results) regionCut(step string) []Figure {
	agents := len(slices.DeleteFunc(lastRegion(r.Kit), func(node *launch.Process) bool { return node.Role != wire.Agent }))
	from, _ := r.span(step)
	waiting := r.record.Progress(from, from.Add(r.Short*55/100)).Waiting
	return append(r.faulted(step), required(judged("Hosts whose writes waited", 2*waiting >= agents, "most of the region", "%d of %d", waiting, agents)))
}

// outage tells refusals from answers that were drawn with a warning, and says when the last of either was asked.
func (r *results) outage(step string) []Figure {
	answers := r.answers[step]
	var (
		warned int
		last   time.Duration
	)
	for _, a := range answers.Results {
		if a.Verdict == check.Refused && a.Outdated() {
			warned++
		}
		if a.Verdict != check.Right {
			last = max(last, time.UnixMicro(a.Intended).Sub(answers.Began))
		}
	}
	refused := unanswered(answers) - warned
	return append(r.waited(step), right(answers),
		judged("Refused or unanswered", refused == 0, "0", "%d", refused),
		reported("Drawn with a warning", "%d", warned),
		reported("The last of those", "%v into the step", last.Round(time.Second)))
}

func (r *results) audited(step string) (figures []Figure) {
	for i, name := range []string{"Three series of each host", "All series"} {
		var sum check.AuditReport
		for _, note := range r.notes[step] {
			if len(note.Audits) > i {
				a := note.Audits[i]
				sum.Hosts, sum.Samples, sum.Lost, sum.Foreign = sum.Hosts+a.Hosts, sum.Samples+a.Samples, sum.Lost+a.Lost, sum.Foreign+a.Foreign
			}
		}
		figures = append(figures, required(judged(name, sum.AllRight(), "none lost",
			"%d hosts, %d samples: %d lost, %d changed", sum.Hosts, sum.Samples, sum.Lost, sum.Foreign)))
	}
	return figures
}

func (r *results) overall() []Figure {
	ended, crashes := map[string]int{}, 0
	for _, notes := range r.notes {
		for _, note := range notes {
			ended[note.Machine] = max(ended[note.Machine], note.Ended)
			crashes -= note.Killed
		}
	}
	for _, count := range ended {
		crashes += count
	}
	all := r.all
	compared := all.Points.Exact > 0 && all.Unsupported+all.Unrecorded == 0
	return []Figure{
		right(all),
		required(judged("Points compared", compared, "some, and no answer left out", "%d exactly, %d by interval; no rule or record for %d answers",
			all.Points.Exact, all.Points.Interval, all.Unsupported+all.Unrecorded)),
		reported("Fleet totals", "%d compared; one host too many or too few would show in %d", all.Totals.Checked, all.Totals.Sharp),
		required(judged("Nodes that ended by themselves", crashes <= 0, "0", "%d", max(0, crashes))),
		r.underCeilings(time.Time{}, time.Now()),
	}
}
