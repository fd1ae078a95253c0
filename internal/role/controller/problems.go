package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/kballard/go-shellquote"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// A status has one problem for each cause. Two stopped aggregators make every summary fail on every engine,
// so the summaries are counted beside the cause, and listed by themselves only if nothing else explains them.

func problem(status *admin.Status, code, remedy, format string, args ...any) {
	status.Problems = append(status.Problems, admin.Problem{Code: code, Message: fmt.Sprintf(format, args...), Remedy: remedy})
}

// run adds commands to the last problem.
func run(status *admin.Status, commands ...string) {
	last := &status.Problems[len(status.Problems)-1]
	last.Commands = append(last.Commands, commands...)
}

func terrace(command string, args ...string) string {
	return strings.TrimSpace(fmt.Sprintf("terrace %s --url %s %s", command, admin.EngineURL, shellquote.Join(args...)))
}

// some lists the first few of many names.
func some(names []string) string {
	if len(names) > examples {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:examples], ", "), len(names)-examples)
	}
	return strings.Join(names, ", ")
}

// troubles is what is wrong with the generations in use. Each list has a sentence for each summary or query.
type troubles struct {
	storeIsDown                               bool
	unheld, outgrown, failing, holed, demoted []string
}

func (t *troubles) add(g *rules.Installed, assessment rules.Assessment) {
	for i, state := range assessment.Summaries {
		name := fmt.Sprintf("generation %d, summary %d (%.120s)", g.Plan.Generation, i, g.Plan.Summaries[i].Input)
		switch {
		case state.Holders == 0:
			t.unheld = append(t.unheld, name)
		case state.Outgrown():
			t.outgrown = append(t.outgrown, name+": "+state.Problem.Message)
		case state.Problem != nil:
			t.failing = append(t.failing, name+": "+state.Problem.Message)
		case len(state.Holes) > 0:
			t.holed = append(t.holed, name+": "+strings.Join(state.Holes[:min(len(state.Holes), examples)], "; "))
		}
	}
	for _, i := range slices.Sorted(maps.Keys(g.Grown)) {
		if why := g.Grown[i].Raw; why != "" {
			t.demoted = append(t.demoted, fmt.Sprintf("generation %d serves query %q from raw: %s", g.Plan.Generation, g.Queries[i].Name, why))
		}
	}
}

// diagnose adds the problems of the aggregators, the engines and their summaries.
func (s survey) diagnose(status *admin.Status, t troubles) {
	var effect string
	if status.Fleet.Unknown > 0 {
		effect = fmt.Sprintf(". Nothing is heard of %s, so summaries fall behind and queries go to raw", english.Plural(status.Fleet.Unknown, "shard", ""))
	}
	aggregatorsDown := describeDown(status, plan.Aggregator, "aggregator_down", effect)
	if len(t.unheld) == 0 {
		describeDown(status, plan.Engine, "engine_down", "")
	} else if describeDown(status, plan.Engine, "summary_unheld",
		fmt.Sprintf(". No other holds %s, such as %s", english.Plural(len(t.unheld), "summary", "summaries"), t.unheld[0])) {
		t.unheld = nil
	}
	if t.storeIsDown || aggregatorsDown && status.Fleet.Unknown > 0 {
		t.failing = nil
	}
	var full []string
	for _, n := range status.Nodes {
		if r := s.reports[n.ID]; r != nil && r.DiskProblem != nil {
			full = append(full, n.ID+" "+r.DiskProblem.Message)
		}
	}
	for _, kind := range []struct {
		code, remedy string
		all          []string
		commands     []string
	}{
		{"engine_disk", "Make room on its disk. Until then it keeps new panes in memory, and once that is full their queries go to raw.", full, nil},
		{"summary_unheld", "No engine that holds it is left. Start one with room for it.", t.unheld, []string{admin.Restart}},
		{"summary_outgrown", "Its queries are served from raw while the controller plans again.", t.outgrown, nil},
		{"summary_failing", "Check the aggregators and the raw store. The engines keep trying.", t.failing, nil},
		{"summary_lacks_groups", "Requests that include those groups are served from raw for as long as that lasts. All others are served as usual.", t.holed, nil},
		{"query_demoted", "Narrow the query or add memory, then install again.", t.demoted, []string{terrace("plan install --rebuild", "PATH")}},
	} {
		if len(kind.all) == 0 {
			continue
		}
		message := kind.all[0]
		if len(kind.all) > 1 {
			message += fmt.Sprintf(" (and %d more like it)", len(kind.all)-1)
		}
		problem(status, kind.code, kind.remedy, "%s", message)
		run(status, kind.commands...)
	}
}

// describeDown adds a problem if a tier has no nodes, or some that are down, and reports whether it did.
func describeDown(status *admin.Status, tier plan.Tier, code, effect string) bool {
	var down []string
	total := 0
	for _, n := range status.Nodes {
		if n.Tier != tier {
			continue
		}
		if total++; n.Down {
			down = append(down, n.ID)
		}
	}
	switch {
	case total == 0:
		problem(status, "no_"+string(tier), "Start one, with the controllers' addresses.", "no %s has registered, so nothing is served from summaries", tier)
	case len(down) > 0:
		problem(status, code, "Start each again on its machine, or remove it if it is gone for good.",
			"%d of %s down: %s%s", len(down), english.Plural(total, string(tier)+" is", string(tier)+"s are"), some(down), effect)
		run(status, admin.Restart, terrace("node remove", down[0]))
	default:
		return false
	}
	return true
}
