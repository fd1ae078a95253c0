package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxProblems caps the examples of each verdict in a report.
const maxProblems = 10

// Millis is a time in milliseconds. It is infinite for an answer that never arrived, and then null in JSON.
type Millis float64

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 0) {
		return "never"
	}
	return fmt.Sprintf("%.1fms", float64(m))
}

// Spread is the percentiles of some times, by nearest rank.
type Spread struct {
	Count int    `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	Max   Millis `json:"max_ms"`
}

func spread(times []Millis) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	slices.Sort(times)
	at := func(percent int) Millis { return times[(len(times)*percent+99)/100-1] }
	return Spread{len(times), at(50), at(99), at(100)}
}

func (s Spread) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v", s.P50, s.P99, s.Max) }

// PanelReport is the part of a Report about one panel.
type PanelReport struct {
	Latency Spread `json:"latency"`
	// FromSummaries counts the right answers whose source is summary.
	FromSummaries int `json:"from_summaries"`
}

// Problem is an answer that was not right, or a query that the checker has no rule for.
type Problem struct {
	Verdict Verdict  `json:"verdict"`
	Detail  string   `json:"detail"`
	Sent    string   `json:"sent"`
	Engine  string   `json:"engine"`
	Expr    string   `json:"expr"`
	Start   int64    `json:"start_ms"`
	End     int64    `json:"end_ms"`
	Step    int64    `json:"step_ms"`
	Terrace *Terrace `json:"terrace,omitempty"`
}

// Report sums up a check.
type Report struct {
	PanelReport
	Verdicts map[Verdict]int `json:"verdicts"`
	// Sources and Generations count right answers.
	Sources     map[string]int `json:"sources"`
	Generations map[uint64]int `json:"generations"`
	// FirstServed is when each generation first gave a right answer, and LastMiss is when the last query was due
	// that got no right answer from summaries. Both count from the first query, as the times of faults do.
	FirstServed map[uint64]Millis `json:"first_served_ms"`
	LastMiss    Millis            `json:"last_miss_ms"`
	// Rerouted counts, by engine, the requests whose connection failed and that went on to another.
	Rerouted      map[string]int `json:"rerouted"`
	Warnings      int            `json:"answers_with_warnings"`
	SourcesBehind int            `json:"most_sources_behind"`
	// Lag is how far behind the answers were. Dispatch is the driver's own delay, which Latency includes.
	Lag      Spread                 `json:"lag"`
	Dispatch Spread                 `json:"dispatch"`
	Panels   map[string]PanelReport `json:"panels"`

	// Torn counts the answers that are right only as they saw part of a write in flight. See Options.Torn.
	Torn int `json:"torn"`
	// Checked counts the answers whose data was compared, and Unsupported those that the checker has no rule for.
	Checked     int       `json:"checked"`
	Unsupported int       `json:"unsupported"`
	Points      Points    `json:"points"`
	Validated   int       `json:"validated"`
	Seconds     float64   `json:"check_seconds"`
	Problems    []Problem `json:"problems"`

	// Results are in the order of the schedule. Summarize a part of them to report on one phase of a run.
	Results []*Result `json:"-"`
}

// Summarize reports on some results.
func Summarize(results []*Result) *Report {
	r := &Report{
		Verdicts: map[Verdict]int{}, Sources: map[string]int{}, Generations: map[uint64]int{},
		FirstServed: map[uint64]Millis{}, Rerouted: map[string]int{}, Panels: map[string]PanelReport{}, Results: results,
	}
	var all, lags, dispatches []Millis
	latencies, summaries, examples := map[string][]Millis{}, map[string]int{}, map[Verdict]int{}
	for _, a := range results {
		latency, t := Millis(math.Inf(1)), a.Envelope.Terrace
		if a.Verdict == Right {
			latency = Millis(a.Ended-a.Intended) / 1000
		}
		all, latencies[a.Panel] = append(all, latency), append(latencies[a.Panel], latency)
		dispatches = append(dispatches, Millis(a.Sent-a.Intended)/1000)
		r.Verdicts[a.Verdict]++
		r.Warnings += min(1, len(a.Envelope.Warnings))
		r.Points = Points{r.Points.Exact + a.Points.Exact, r.Points.Interval + a.Points.Interval}
		for _, engine := range a.Rerouted {
			r.Rerouted[engine]++
		}
		if a.Checked {
			r.Checked++
		} else if a.Verdict == Right && a.Detail != "" {
			r.Unsupported++
		}
		if t != nil {
			lags, r.SourcesBehind = append(lags, Millis(a.Lag.Microseconds())/1000), max(r.SourcesBehind, t.SourcesBehind)
		}
		if t != nil && a.Verdict == Right {
			if r.Sources[t.Source]++; t.Source == "summary" {
				summaries[a.Panel]++
			}
			if t.Generation != nil {
				if r.Generations[*t.Generation]++; r.Generations[*t.Generation] == 1 {
					r.FirstServed[*t.Generation] = Millis(a.Ended-results[0].Intended) / 1000
				}
			}
		}
		if t == nil || a.Verdict != Right || t.Source != "summary" {
			r.LastMiss = Millis(a.Intended-results[0].Intended) / 1000
		}
		if a.Detail != "" && examples[a.Verdict] < maxProblems {
			examples[a.Verdict]++
			sent := time.UnixMicro(a.Sent).UTC().Format(time.RFC3339Nano)
			r.Problems = append(r.Problems, Problem{a.Verdict, a.Detail, sent, a.Engine, a.Expr, a.Start, a.End, a.Step, t})
		}
	}
	r.PanelReport, r.Lag, r.Dispatch = PanelReport{spread(all), r.Sources["summary"]}, spread(lags), spread(dispatches)
	for panel, times := range latencies {
		r.Panels[panel] = PanelReport{spread(times), summaries[panel]}
	}
	return r
}

// AllRight reports whether there were answers, all of them right, and none that the checker has no rule for.
func (r *Report) AllRight() bool {
	return r.Latency.Count > 0 && r.Verdicts[Right] == r.Latency.Count && r.Unsupported == 0
}

// String is the report as text.
func (r *Report) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "panel\tqueries\tfrom summaries\tp50\tp99\tmax")
	for _, name := range slices.Sorted(maps.Keys(r.Panels)) {
		p := r.Panels[name]
		fmt.Fprintf(w, "%s\t%d\t%d\t%v\t%v\t%v\n", name, p.Latency.Count, p.FromSummaries, p.Latency.P50, p.Latency.P99, p.Latency.Max)
	}
	_ = w.Flush() // A strings.Builder cannot fail.
	for _, p := range r.Problems {
		fmt.Fprintf(&text, "\n%s: %s\n  %s\n  start %d, end %d, step %d, sent %s to %s\n", p.Verdict, p.Detail, p.Expr, p.Start, p.End, p.Step, p.Sent, p.Engine)
		if claimed, err := json.Marshal(p.Terrace); err == nil && p.Terrace != nil {
			fmt.Fprintf(&text, "  %s\n", claimed)
		}
	}
	v := r.Verdicts
	fmt.Fprintf(&text, "\nQueries:  %d: %d right, %d wrong, %d too loose, %d too stale, %d refused, %d failed; %d with warnings\n",
		r.Latency.Count, v[Right], v[Wrong], v[Loose], v[Stale], v[Refused], v[Failed], r.Warnings)
	fmt.Fprintf(&text, "Sources:  %.2f%% from summaries, %d mixed, %d raw; generations %v; up to %d sources behind\n",
		100*float64(r.FromSummaries)/float64(max(1, r.Latency.Count)), r.Sources["mixed"], r.Sources["raw"],
		slices.Sorted(maps.Keys(r.Generations)), r.SourcesBehind)
	fmt.Fprintf(&text, "Timeline: generations first served at %v; the last query not served from summaries was at %v\n", r.FirstServed, r.LastMiss)
	for _, engine := range slices.Sorted(maps.Keys(r.Rerouted)) {
		fmt.Fprintf(&text, "Rerouted: %d from %s\n", r.Rerouted[engine], engine)
	}
	fmt.Fprintf(&text, "Latency:  %v, of which the driver's delay is %v\nBehind:   %v\n", r.Latency, r.Dispatch, r.Lag)
	fmt.Fprintf(&text, "Checked:  the data of %d answers (no rule for %d): %d points exactly, %d by interval; %d validations; %.1fs\n",
		r.Checked, r.Unsupported, r.Points.Exact, r.Points.Interval, r.Validated, r.Seconds)
	return text.String()
}
