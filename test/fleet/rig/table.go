package rig

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// total adds up machines. Its count, cores and traffic are means over time, and its memory is the sum of each machine's peak.
type total struct {
	count, cores, mostCores float64
	memory, mostMemory      uint64
	capacity                int
	received, sent          float64
}

// merge adds up the readings of several machines between two times, by role and by kind of machine.
// A reading counts by the share of it that is between the times.
func merge(machines [][]Reading, from, to time.Time) (roles, kinds map[string]*total) {
	roles, kinds = map[string]*total{}, map[string]*total{}
	of := func(totals map[string]*total, name string) *total {
		if totals[name] == nil {
			totals[name] = new(total)
		}
		return totals[name]
	}
	overlap := func(r Reading) float64 {
		return float64(max(0, min(r.To.UnixMicro(), to.UnixMicro())-max(r.From.UnixMicro(), from.UnixMicro())))
	}
	for _, readings := range machines {
		readings = slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return overlap(r) == 0 })
		if len(readings) == 0 {
			continue
		}
		covered, peaks, peak := 0.0, map[string]uint64{}, uint64(0)
		for _, r := range readings {
			covered, peak = covered+overlap(r), max(peak, r.Memory)
			for role, u := range r.Roles {
				peaks[role] = max(peaks[role], u.MeanPrivate*uint64(u.Nodes))
			}
		}
		kind := of(kinds, kindOf(peaks))
		kind.count, kind.capacity = kind.count+1, kind.capacity+readings[0].Cores
		kind.memory, kind.mostMemory = kind.memory+peak, max(kind.mostMemory, peak)
		for role, peak := range peaks {
			of(roles, role).memory += peak
		}
		for _, r := range readings {
			weight := overlap(r) / covered
			kind.cores, kind.mostCores = kind.cores+weight*r.Busy, max(kind.mostCores, r.Busy)
			kind.received, kind.sent = kind.received+weight*r.Received, kind.sent+weight*r.Sent
			for role, u := range r.Roles {
				t := roles[role]
				t.count, t.cores = t.count+weight*float64(u.Nodes), t.cores+weight*u.Cores
				t.mostCores, t.mostMemory = max(t.mostCores, u.MostCores), max(t.mostMemory, u.MostPrivate)
			}
		}
	}
	return roles, kinds
}

// Used returns the mean cores of some roles between two times, and the sum of each machine's peak of their memory.
func Used(machines [][]Reading, from, to time.Time, roles ...string) (cores float64, memory uint64) {
	totals, _ := merge(machines, from, to)
	for _, role := range roles {
		if t := totals[role]; t != nil {
			cores, memory = cores+t.cores, memory+t.memory
		}
	}
	return cores, memory
}

// UsageTable has a line for what each role used between two times, and one for each kind of machine.
func UsageTable(machines [][]Reading, from, to time.Time) string {
	roles, kinds := merge(machines, from, to)
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "role\tcount\tcores\tbusiest\tmemory\tlargest")
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		t := roles[role]
		fmt.Fprintf(w, "%s\t%.0f\t%.2f\t%.3f\t%s\t%s\n", role, t.count, t.cores, t.mostCores, humanize.IBytes(t.memory), humanize.IBytes(t.mostMemory))
	}
	fmt.Fprintln(w, "machines of\tcount\tcores\tbusiest\tmemory\tlargest\tMB/s in\tMB/s out")
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		t := kinds[kind]
		fmt.Fprintf(w, "%s\t%.0f\t%.1f of %d\t%.2f\t%s\t%s\t%.2f\t%.2f\n", kind, t.count, t.cores, t.capacity, t.mostCores,
			humanize.IBytes(t.memory), humanize.IBytes(t.mostMemory), t.received/1e6, t.sent/1e6)
	}
	_ = w.Flush() // A strings.Builder cannot fail.
	return text.String()
}

// kindOf names a machine by its roles, without the tools that run beside them.
func kindOf(roles map[string]uint64) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(roles)), func(role string) bool {
		return role == "start" || role == "up" || strings.HasPrefix(role, "fleet ")
	})
	if len(names) == 0 {
		return "tools"
	}
	return strings.Join(names, "+")
}
