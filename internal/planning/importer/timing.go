package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour

	defaultScrape = 15 * second
	// finestStep is the shortest of Grafana's steps that is worth panes. Finer ones show only minutes.
	finestStep = 5 * second
)

var (
	// pickerRanges are those that Grafana's time picker offers.
	pickerRanges = []int64{5 * minute, 15 * minute, 30 * minute, hour, 3 * hour, 6 * hour, 12 * hour, day, 2 * day, 7 * day, 30 * day}
	// panelWidths are in pixels, which is how many points a panel asks for.
	panelWidths = []int64{2000, 1000, 400}
	// roundSteps are those that Grafana rounds to.
	roundSteps = []int64{
		second, 2 * second, 5 * second, 10 * second, 15 * second, 20 * second, 30 * second, minute, 2 * minute, 5 * minute,
		10 * minute, 15 * minute, 20 * minute, 30 * minute, hour, 2 * hour, 3 * hour, 6 * hour, 12 * hour, day,
	}
	windowMacro = regexp.MustCompile(`(\$\{?|\[\[)__(rate_interval|interval|range)`)
	rangeMacro  = regexp.MustCompile(`(\$\{?|\[\[)__range`)
)

// timing says how a query is asked. A zero field means Grafana's default.
type timing struct {
	// panelMin is a panel's "Min interval", and stepMin a query's "Min step", which may be $__rate_interval.
	panelMin, stepMin int64
	stepIsRate        bool
	// points is a panel's "Max data points", and factor the divisor of an old query's "Resolution".
	points, factor int64
	instant        bool

	// The rest come from query files.
	scrape, history int64
	steps, windows  []int64
}

// request is one way that a query is asked: what the macros stand for, with what step, how far back.
type request struct {
	span, interval, rateInterval int64
	step, history                int64
}

func roundStep(d int64) int64 {
	for i, step := range roundSteps[:len(roundSteps)-1] {
		if 2*d <= step+roundSteps[i+1] {
			return step
		}
	}
	return day
}

// requests follows the arithmetic of Grafana's Prometheus data source.
func (t timing) requests() []request {
	history := cmp.Or(t.history, day)
	var all []request
	for _, window := range t.windows {
		all = append(all, request{span: window, interval: window, rateInterval: window, history: history})
	}
	if len(all) > 0 {
		return all
	}
	scrape := cmp.Or(t.stepMin, t.scrape, defaultScrape)
	rate := func(interval int64) int64 { return max(interval+scrape, 4*scrape) }
	widths := panelWidths
	if t.points > 0 {
		widths = []int64{t.points}
	}
	shorter := slices.DeleteFunc(slices.Clone(pickerRanges), func(span int64) bool { return span >= history })
	for _, span := range append(shorter, history) {
		for _, step := range t.steps {
			all = append(all, request{span, step, rate(step), step, span})
		}
		if len(t.steps) > 0 {
			continue
		}
		for _, width := range widths {
			atLeast := func(least int64) int64 {
				if span/width < least {
					return least
				}
				return roundStep(span / width)
			}
			panelMin := cmp.Or(t.panelMin, t.scrape, defaultScrape)
			step := atLeast(cmp.Or(t.stepMin, panelMin)) * max(t.factor, 1)
			rateInterval := rate(atLeast(panelMin))
			if t.stepIsRate {
				step = rateInterval
			}
			all = append(all, request{span, step, rateInterval, step, span})
		}
	}
	return all
}

// autoInterval returns a macro of this package's own for the "auto" option of an interval variable.
func autoInterval(steps int, least string) string {
	ms, _ := duration(least)
	return fmt.Sprintf("${__auto_%d_%d}", cmp.Or(max(steps, 0), 30), cmp.Or(ms, 10*second))
}

// macro returns the value of one of Grafana's own variables.
func (r request) macro(name string) (string, bool) {
	text := func(ms int64) string { return model.Duration(ms * 1e6).String() }
	switch name {
	case "__interval":
		return text(r.interval), true
	case "__rate_interval":
		return text(r.rateInterval), true
	case "__range":
		return text(r.span), true
	case "__interval_ms":
		return strconv.FormatInt(r.interval, 10), true
	case "__rate_interval_ms":
		return strconv.FormatInt(r.rateInterval, 10), true
	case "__range_ms":
		return strconv.FormatInt(r.span, 10), true
	case "__range_s":
		return strconv.FormatInt(r.span/second, 10), true
	}
	var steps, least int64
	if strings.HasPrefix(name, "__auto_") {
		if _, err := fmt.Sscanf(name, "__auto_%d_%d", &steps, &least); err == nil && steps > 0 {
			return text(max(roundStep(r.span/steps), least)), true
		}
	}
	return "", false
}

func isMacro(name string) bool {
	_, ok := request{}.macro(name)
	return ok
}

// forms returns the expressions that a text with macros is sent as, each with its steps and history.
func (t timing) forms(text string) []plan.Form {
	var forms []plan.Form
	add := func(expr string, steps pane.Grid, history int64) {
		// Steps finer than the default come only with short ranges, so they get a form of their own.
		for i := range forms {
			if f := &forms[i]; f.Expr == expr && (len(t.steps) > 0 || onDefaultGrid(f.Steps) == onDefaultGrid(steps)) {
				f.Steps, f.History = append(f.Steps, steps...), max(f.History, history)
				return
			}
		}
		forms = append(forms, plan.Form{Expr: expr, Steps: slices.Clone(steps), History: history})
	}
	for _, r := range t.requests() {
		expr := substitute(text, r.macro)
		if len(t.steps) > 0 && r.step == 0 {
			add(expr, t.steps, r.history)
		} else if len(t.steps) > 0 || r.step >= finestStep && !t.instant {
			add(expr, pane.Grid{r.step}, r.history)
		}
		// An instant query needs a recent pane, whatever the step.
		if len(t.steps) == 0 && (expr == text || t.instant || r.step == 0 || rangeMacro.MatchString(text)) {
			add(expr, pane.DefaultGrid(), r.history)
		}
	}
	for i := range forms {
		f := &forms[i]
		coarsest := slices.Max(f.Steps)
		// A start is aligned down to its step. A plan allows for an hour of that, or for a step that it is told of.
		if f.Steps = reduce(f.Steps); coarsest > max(hour, slices.Max(f.Steps)) {
			f.History += coarsest
		}
		if slices.Equal(f.Steps, pane.DefaultGrid()) {
			f.Steps = nil
		}
		if f.History == cmp.Or(t.history, day) {
			f.History = 0
		}
	}
	return forms
}

func onDefaultGrid(steps pane.Grid) bool {
	return !slices.ContainsFunc(steps, func(step int64) bool { return !pane.DefaultGrid().Has(step) })
}

// reduce drops the steps that are multiples of others.
func reduce(steps pane.Grid) pane.Grid {
	slices.Sort(steps)
	var kept pane.Grid
	for _, step := range steps {
		if len(kept) == 0 || !kept.Has(step) {
			kept = append(kept, step)
		}
	}
	return kept
}
