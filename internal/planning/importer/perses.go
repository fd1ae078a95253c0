package importer

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// persesScrape is the scrape interval of a Perses data source that gives none.
const persesScrape = minute

// readPerses reads a Perses dashboard. Perses has Grafana's macros, and its own rule for their values.
func (r *reader) readPerses(name string, spec value) {
	d := r.newDashboard(cmp.Or(spec.get("display", "name").text(), name))
	d.readTime(spec.get("timezone").text(), nil)
	d.time.perses = true
	d.openWith(spec.get("duration"))
	var own []dataSource
	for _, source := range spec.get("datasources").entries() {
		own = append(own, persesSources(source.key.text(), source.value)...)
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
			t.scrape = scrapeOf(own, plugin.get("spec", "datasource", "name").text())
			t.instant = panel.value.get("spec", "plugin", "kind").text() == "Table"
			if text := strings.TrimSpace(expr.text()); text != "" {
				d.addTarget(plan.Query{Name: title, Expr: text, Unplanned: d.unplanned}, expr, t, plugin.get("spec", "datasource"))
			}
		}
	}
}

// persesSources returns the data source that spec describes, or none if it is not Prometheus.
func persesSources(name string, spec value) []dataSource {
	if spec.get("plugin", "kind").text() != "PrometheusDatasource" {
		return nil
	}
	scrape, _ := duration(spec.get("plugin", "spec", "scrapeInterval").text())
	return []dataSource{{name: name, isDefault: spec.get("default").isTrue(), scrape: cmp.Or(scrape, persesScrape), perses: true}}
}

// scrapeOf returns the scrape interval of the source with a name, or of the default one if there is no name. It is 0 if that is not among them.
func scrapeOf(sources []dataSource, name string) int64 {
	for _, s := range sources {
		if s.perses && (s.name == name || name == "" && s.isDefault) {
			return s.scrape
		}
	}
	return 0
}

// inPersesPanel returns the request of a panel of so many points. The least step is also taken for the scrape interval.
func (t timing) inPersesPanel(span, points int64) request {
	least := cmp.Or(t.stepMin, t.scrape, persesScrape)
	step := max(roundStep(span/points), least)
	r := t.request(span, step, rateInterval(step, least))
	r.interval = step
	return r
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
