package soak

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const mib = 1 << 20

// reading is one measure of one node at a time since the faults began.
type reading struct {
	at         time.Duration
	role, node string
	pid        int
	measure    string
	value      float64
}

// measure is something that must level off.
type measure struct {
	name string
	// unit divides values for the report. slack, in that unit, is a rise too small to tell from noise.
	unit, slack float64
	// ofProcess says that a restart resets it, so that only nodes that were not restarted are judged.
	ofProcess bool
	// ofRole says that it moves between the nodes of a role, so that their sum is judged.
	ofRole bool
	// perSample has the roles in which it must grow with the data, and by how much at most for each sample.
	perSample map[string]float64
}

var measures = []measure{
	{name: "memory", unit: mib, slack: 2, ofProcess: true, perSample: map[string]float64{"raw": 16}},
	{name: "disk", unit: mib, slack: 2, perSample: map[string]float64{"raw": 16, "agent": 8}},
	{name: "panes", unit: mib, slack: 2, ofRole: true},
	{name: "goroutines", unit: 1, slack: 5, ofProcess: true},
	{name: "files", unit: 1, slack: 5, ofProcess: true},
	{name: "lag", unit: 1, slack: 2},
	{name: "late agents", unit: 1, slack: 1},
}

// verdict has the medians of one measure of one node in each third of a run, and the most that the last may be.
type verdict struct {
	role, node string
	measure    measure
	thirds     [3]float64
	limit      float64
	// samples is how many more the node had reason to hold in the last third, if the measure may grow with them.
	samples float64
}

// level is false too if a third has no readings.
func (v verdict) level() bool { return v.thirds[2] <= v.limit }

func (v verdict) String() string {
	text := fmt.Sprintf("%.4g\t%.4g\t%.4g\t%.4g\t", v.thirds[0], v.thirds[1], v.thirds[2], v.limit)
	if v.samples > 0 {
		text += fmt.Sprintf("%.1f bytes a sample", (v.thirds[2]-v.thirds[1])*v.measure.unit/v.samples)
	}
	return text
}

// judge applies the rule. The first third is for warming up. A measure is level if its median in the last third is
// no more than a tenth and the slack above that in the middle third. One that must grow with the data is allowed its
// bytes for each further sample in place of the tenth.
func judge(readings []reading, length time.Duration) (verdicts []verdict) {
	type history struct {
		role   string
		pids   map[int]bool
		thirds map[string]*[3][]float64
	}
	nodes := map[string]history{}
	for _, r := range sumByRole(readings) {
		if _, ok := nodes[r.node]; !ok {
			nodes[r.node] = history{r.role, map[int]bool{}, map[string]*[3][]float64{}}
		}
		h, third := nodes[r.node], min(2, int(3*r.at/length))
		if h.thirds[r.measure] == nil {
			h.thirds[r.measure] = new([3][]float64)
		}
		h.thirds[r.measure][third] = append(h.thirds[r.measure][third], r.value)
		if third > 0 {
			h.pids[r.pid] = true
		}
	}
	for _, m := range measures {
		for _, id := range slices.Sorted(maps.Keys(nodes)) {
			h := nodes[id]
			if h.thirds[m.name] == nil || m.ofProcess && len(h.pids) > 1 {
				continue
			}
			v := verdict{role: h.role, node: id, measure: m}
			for i, values := range h.thirds[m.name] {
				v.thirds[i] = median(values) / m.unit
			}
			rise := v.thirds[1] / 10
			if bytes, grows := m.perSample[h.role]; grows {
				v.samples = median(h.thirds["samples"][2]) - median(h.thirds["samples"][1])
				rise = bytes * v.samples / m.unit
			}
			v.limit = v.thirds[1] + rise + m.slack
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

// sumByRole replaces the readings of each measure that is of a role with one for each moment.
func sumByRole(readings []reading) (summed []reading) {
	sums := map[reading]float64{}
	for _, r := range readings {
		if slices.ContainsFunc(measures, func(m measure) bool { return m.ofRole && m.name == r.measure }) {
			sums[reading{at: r.at, role: r.role, node: "all " + r.role + "s", measure: r.measure}] += r.value
		} else {
			summed = append(summed, r)
		}
	}
	for r, sum := range sums {
		r.value = sum
		summed = append(summed, r)
	}
	return summed
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// table shows, for each measure and role, the node that came nearest to its limit.
func table(verdicts []verdict) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "measure\tnode\tof\tfirst third\tmiddle\tlast\tlimit\t")
	for len(verdicts) > 0 {
		n := 1
		for n < len(verdicts) && verdicts[n].role == verdicts[0].role && verdicts[n].measure.name == verdicts[0].measure.name {
			n++
		}
		used := func(v verdict) float64 { return (v.thirds[2] - v.thirds[1]) / (v.limit - v.thirds[1]) }
		worst := slices.MaxFunc(verdicts[:n], func(a, b verdict) int { return cmp.Compare(used(a), used(b)) })
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", worst.measure.name, worst.node, n, worst)
		verdicts = verdicts[n:]
	}
	_ = w.Flush() // A strings.Builder cannot fail.
	return text.String()
}
