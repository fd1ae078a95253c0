package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// dashboard reads one Grafana dashboard. It is lenient: these files come from many versions and generators.
type dashboard struct {
	*reader
	title string
	vars  variables
	// plugins maps the variables and import inputs that choose a data source to the type they choose from.
	plugins map[string]string
	// adHoc are the labels of the dashboard's saved ad hoc filters.
	adHoc []string
	// queried are the variables whose options come from a data source.
	queried []value
}

func (r *reader) readDashboard(root value) {
	if r.panels == nil {
		r.panels = map[string]asking{}
	}
	d := &dashboard{reader: r, title: cmp.Or(root.get("title").text(), "dashboard"), vars: variables{}, plugins: map[string]string{}}
	for _, input := range root.get("__inputs").items() {
		if name := input.get("name").text(); input.get("type").text() == "constant" {
			d.vars[name] = variable{options: []string{input.get("value").text()}, fixed: true}
		} else {
			d.plugins[name] = input.get("pluginId").text()
		}
	}
	for _, v := range root.get("templating", "list").items() {
		d.readVariable(v.get("type").text(), v)
	}
	for _, v := range root.get("variables").items() {
		d.readVariable(strings.ToLower(strings.TrimSuffix(v.get("kind").text(), "Variable")), v.get("spec"))
	}
	d.readPanels(root)
	for _, element := range root.get("elements").values() {
		d.readElement(element)
	}
	for _, spec := range d.queried {
		d.readDropDown(spec)
	}
}

var (
	// customOption splits a custom variable's list at commas that are not escaped.
	customOption = regexp.MustCompile(`(?:\\,|[^,])+`)
	lokiName     = regexp.MustCompile(`(?i)loki|victoria-?logs`)
	promQLPlugin = regexp.MustCompile(`prometheus|mimir|^victoriametrics-(metrics-)?datasource$`)
)

func (d *dashboard) readVariable(kind string, spec value) {
	name, query := spec.get("name").text(), spec.get("query").text()
	v := variable{multi: spec.get("multi").isTrue() || spec.get("includeAll").isTrue()}
	for _, current := range spec.get("current", "value").list() {
		v.options = append(v.options, current.text())
	}
	switch kind {
	case "datasource":
		d.plugins[name] = cmp.Or(spec.get("pluginId").text(), query)
		return
	case "adhoc":
		for _, filter := range slices.Concat(spec.get("filters").items(), spec.get("baseFilters").items()) {
			d.adHoc = append(d.adHoc, filter.get("key").text())
		}
		return
	case "query":
		d.queried = append(d.queried, spec)
	case "constant":
		// An exported constant takes its value on import, so the file's is only a suggestion.
		v.fixed, v.options = !reference.MatchString(query), append([]string{query}, v.options...)
	case "textbox", "text":
		v.free, v.options = true, append(v.options, query)
	case "custom", "interval":
		for _, option := range customOption.FindAllString(query, -1) {
			if _, after, labelled := strings.Cut(option, " : "); labelled {
				option = after
			}
			v.options = append(v.options, strings.TrimSpace(strings.ReplaceAll(option, `\,`, ",")))
		}
		for _, option := range spec.get("options").items() {
			v.options = append(v.options, option.get("value").text())
		}
		v.free = slices.ContainsFunc(v.options, func(o string) bool { return strings.ContainsAny(o, "*+|") })
	}
	var options []string
	for i, option := range v.options {
		if strings.HasPrefix(option, "$__auto") || kind == "interval" && option == "auto" {
			if option = ""; i == 0 {
				steps, _ := strconv.Atoi(spec.get("auto_count").text())
				option = autoInterval(steps, spec.get("auto_min").text())
			}
		}
		if option != "" && option != "$__all" && len(options) <= maxChoices && !slices.Contains(options, option) {
			options = append(options, option)
		}
	}
	if v.options = options; v.fixed {
		v.options = options[:min(len(options), 1)]
	}
	d.vars[name] = v
}

// readPanels reads the panels in a dashboard or a row, in either of the layouts before schema v2.
func (d *dashboard) readPanels(parent value) {
	for _, panel := range slices.Concat(parent.get("rows").items(), parent.get("panels").items()) {
		d.readPanels(panel)
		if panel.get("libraryPanel").isMap() && !panel.has("targets") {
			d.skipLibraryPanel(panel)
		}
		for _, target := range panel.get("targets").items() {
			source := target.get("datasource")
			// A panel overrides its targets' data sources, unless it is mixed.
			if outer := panel.get("datasource"); source.isNull() || d.plugin(source) == "" && d.plugin(outer) != "datasource" {
				source = outer
			}
			d.readTarget(panel, panel, target, target.get("refId").text(), d.plugin(source))
		}
	}
}

// readElement reads a panel of schema v2.
func (d *dashboard) readElement(element value) {
	panel := element.get("spec")
	if element.get("kind").text() == "LibraryPanel" {
		d.skipLibraryPanel(panel)
	}
	for _, item := range panel.get("data", "spec", "queries").items() {
		query := item.get("spec", "query")
		plugin := query.get("group").text()
		if kind := query.get("kind").text(); kind != "DataQuery" {
			plugin = kind
		}
		d.readTarget(panel, panel.get("data", "spec", "queryOptions"), query.get("spec"), item.get("spec", "refId").text(), plugin)
	}
}

func (d *dashboard) skipLibraryPanel(panel value) {
	d.note(panel, "skipped library panel %q: its queries are not in this file; export the dashboard with it unlinked",
		cmp.Or(panel.get("libraryPanel", "name").text(), panel.get("title").text()))
}

// plugin returns the type of a data source, or "" if the file does not tell.
func (d *dashboard) plugin(source value) string {
	if plugin := source.get("type").text(); plugin != "" {
		return plugin
	}
	name := cmp.Or(source.get("uid").text(), source.text())
	if match := reference.FindStringSubmatch(name); match != nil && d.plugins[nameOf(match)] != "" {
		return d.plugins[nameOf(match)]
	}
	if lokiName.MatchString(name) {
		return "loki"
	}
	return ""
}

func (d *dashboard) readTarget(panel, options, target value, refID, plugin string) {
	title := cmp.Or(strings.TrimSpace(panel.get("title").text()), strings.TrimSpace("panel "+panel.get("id").text()))
	q := plan.Query{Name: d.title + " / " + title, Expr: strings.TrimSpace(target.get("expr").text()), Filters: slices.Clone(d.adHoc)}
	if refID != "" {
		q.Name += " / " + refID
	}
	// "datasource" is the type of Grafana's built-in sources, and "-- Mixed --" is one of them.
	if other := plugin != "" && plugin != "datasource" && !promQLPlugin.MatchString(plugin); other || q.Expr == "" {
		if other || plugin == "" && len(target.entries()) > 2 && !target.has("expr") {
			d.note(target, "skipped %q: its data source is %s, not Prometheus", q.Name, cmp.Or(plugin, "of another type"))
		}
		return
	}
	t := timing{
		panelMin: d.interval(options.get("interval").text()),
		stepMin:  d.interval(target.get("interval").text()),
		instant:  target.get("instant").isTrue(),
	}
	t.stepIsRate = strings.Contains(target.get("interval").text(), "__rate_interval")
	t.points, _ = strconv.ParseInt(options.get("maxDataPoints").text(), 10, 32)
	t.factor, _ = strconv.ParseInt(target.get("intervalFactor").text(), 10, 8)
	q.GraphOnly = !t.instant
	dropped, err := expand(&q, d.vars, t)
	if err != nil {
		q = plan.Query{Name: q.Name, Expr: q.Expr, Skipped: err.Error()}
	} else if dropped != nil {
		d.note(target, "%q is planned for only some values of its variables: %v", q.Name, dropped)
	}
	d.add(q, target.get("expr"))
	d.panels[d.Queries[len(d.Queries)-1].Name] = asking{d.vars, t}
}

// interval reads a minimum interval, with a variable at its saved value. It returns 0 if there is none.
func (d *dashboard) interval(text string) int64 {
	if match := reference.FindStringSubmatch(text); match != nil && len(d.vars[nameOf(match)].options) > 0 {
		text = d.vars[nameOf(match)].options[0]
	}
	text = strings.Trim(text, "<> ")
	if _, err := strconv.Atoi(text); err == nil {
		text += "s"
	}
	ms, _ := duration(text)
	return ms
}
