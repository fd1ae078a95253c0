package planner

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// needOf returns all of a query that planning or an engine reads.
func needOf(q plan.Query) string {
	q.Name, q.Origin = "", ""
	need, _ := json.Marshal(q) // An error target that is no number leaves it empty, and is refused when planned.
	return string(need)
}

// needs maps each need among some queries to the first query that has it.
func needs(queries []plan.Query) map[string]int {
	first := map[string]int{}
	for i, q := range slices.Backward(queries) {
		first[needOf(q)] = i
	}
	return first
}

// SameNeeds reports whether two lists of queries differ only in names and order.
// Unlike a comparison of their plans, that does not depend on what the fleet measures today.
func SameNeeds(a, b []plan.Query) bool {
	return len(a) == len(b) && maps.EqualFunc(needs(a), needs(b), func(_, _ int) bool { return true })
}

// Renamed returns the report on an installed plan for queries with the same needs as its own.
// For each of them, from has the index of the installed query that it takes the place of.
func Renamed(report []byte, installed, queries []plan.Query) (r *Report, from []int, err error) {
	var stored struct {
		Report
		DropDowns []QueryReport `json:"drop_downs"`
	}
	if err := json.Unmarshal(report, &stored); err != nil {
		return nil, nil, fmt.Errorf("read the installed plan's report: %w; install with --rebuild", err)
	}
	var old []QueryReport
	for _, q := range installed {
		rows := &stored.Queries
		if q.DropDown {
			rows = &stored.DropDowns
		}
		if len(*rows) == 0 {
			return nil, nil, fmt.Errorf("the installed plan's report lacks query %q; install with --rebuild", q.Name)
		}
		old, *rows = append(old, (*rows)[0]), (*rows)[1:]
	}
	r, first := &stored.Report, needs(installed)
	r.Queries = make([]QueryReport, len(queries))
	for i, q := range queries {
		from = append(from, first[needOf(q)])
		row := old[from[i]]
		row.Name, row.Origin, row.dropDown = q.Name, q.Origin, q.DropDown
		r.Queries[i] = row
	}
	return r, from, nil
}
