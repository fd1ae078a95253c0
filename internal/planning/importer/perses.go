package importer

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// readPerses reads a Perses dashboard. Perses has Grafana's macros, and its steps are taken to follow the same rules.
func (r *reader) readPerses(name string, spec value) {
	d := r.newDashboard(cmp.Or(spec.get("display", "name").text(), name))
	d.readTime(spec.get("timezone").text(), nil)
	if span := ago(spec.get("duration").text()); span > 0 && span <= day {
		d.time.ranges = []int64{span}
	}
	for _, v := range spec.get("variables").items() {
		d.vars[v.get("spec", "name").text()] = persesVariable(v.get("kind").text(), v.get("spec"))
	}
	for _, panel := range spec.get("panels").entries() {
		title := d.title + " / " + cmp.Or(panel.value.get("spec", "display", "name").text(), panel.key.text())
		for _, query := range panel.value.get("spec", "queries").items() {
			plugin := query.get("spec", "plugin")
			if kind := plugin.get("kind").text(); kind != "PrometheusTimeSeriesQuery" {
				d.note(query, "skipped %q: its query is a %s, not Prometheus's", title, kind)
				continue
			}
			expr, t := plugin.get("spec", "query"), d.time
			t.stepMin = d.interval(plugin.get("spec", "minStep").text())
			t.instant = panel.value.get("spec", "plugin", "kind").text() == "Table"
			if text := strings.TrimSpace(expr.text()); text != "" {
				d.addTarget(plan.Query{Name: title, Expr: text}, expr, t, plugin.get("spec", "datasource"))
			}
		}
	}
}

func persesVariable(kind string, spec value) variable {
	v := variable{
		multi: spec.get("allowMultiple").isTrue() || spec.get("allowAllValue").isTrue(),
		free:  kind == "TextVariable", fixed: spec.get("constant").isTrue(), verbatim: true,
	}
	for _, option := range slices.Concat(spec.get("value").list(), spec.get("defaultValue").list(), spec.get("plugin", "spec", "values").items()) {
		text := cmp.Or(option.get("value").text(), option.text())
		if text != "" && text != "$__all" && len(v.options) <= maxChoices && !slices.Contains(v.options, text) {
			v.options = append(v.options, text)
		}
	}
	return v
}
