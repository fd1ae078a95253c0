package importer

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// maxFactor is the coarsest "Resolution" that Grafana offered.
const maxFactor = 10

// dashboard reads one Grafana dashboard. It is lenient: these files come from many versions and generators.
type dashboard struct {
	*reader
	title string
	vars  variables
	// plugins maps the variables and import inputs that choose a data source to the type they choose from.
	plugins map[string]string
	// chosen maps such variables to the data source that they were saved with.
	chosen map[string]string
	// adHoc are the labels of the dashboard's saved ad hoc filters.
	adHoc []string
	// queried are the variables whose options come from a data source.
	queried []queried
	// groupings are the choices of a "Group by" variable, with the saved one first.
	groupings [][]string
	// library has the library panels that were exported with the dashboard, by uid.
	library map[string]value
	// time has what the dashboard's time settings mean for all of its queries.
	time timing
	// unplanned says why the range that it opens with is not planned.
	unplanned string
}

// queried is a query variable, and the variables that its query may use.
type queried struct {
	spec value
	vars variables
}

func (r *reader) newDashboard(title string) *dashboard {
	return &dashboard{
		reader:  r,
		title:   cmp.Or(title, "dashboard"),
		vars:    variables{},
		plugins: map[string]string{},
		chosen:  map[string]string{},
		library: map[string]value{},
	}
}

func (r *reader) readDashboard(root value) {
	d := r.newDashboard(root.get("title").text())
	if settings := root.get("timeSettings"); settings.isMap() {
		d.readTime(settings.get("timezone").text(), slices.Concat([]value{settings}, settings.get("quickRanges").items()))
	} else {
		d.readTime(root.get("timezone").text(), slices.Concat([]value{root.get("time")}, root.get("timepicker", "quick_ranges").items()))
	}
	for _, element := range slices.Concat(root.get("__elements").values(), root.get("__elements").items()) {
		d.library[element.get("uid").text()] = element.get("model")
	}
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
	d.readVariablesV2(root.get("variables"))
	d.readPanels(root)
	outer, scopes := d.vars, map[string]variables{}
	d.readLayout(root.get("layout"), scopes)
	for _, element := range root.get("elements").entries() {
		d.vars = scopes[element.key.text()]
		if d.vars == nil {
			d.vars = outer
		}
		d.readElement(element.value)
	}
	for _, q := range d.queried {
		d.vars = q.vars
		d.readDropDown(q.spec)
	}
}

func (d *dashboard) readVariablesV2(list value) {
	for _, v := range list.items() {
		d.readVariable(strings.ToLower(strings.TrimSuffix(v.get("kind").text(), "Variable")), v.get("spec"))
	}
}

// readLayout finds the variables that each element of schema v2 sees: a row or a tab may have its own.
func (d *dashboard) readLayout(layout value, scopes map[string]variables) {
	outer, spec := d.vars, layout.get("spec")
	if own := spec.get("variables"); own.isList() {
		d.vars = maps.Clone(outer)
		d.readVariablesV2(own)
	}
	if spec.has("element") {
		scopes[spec.get("element", "name").text()] = d.vars
	}
	for _, key := range []string{"layout", "rows", "tabs", "items", "elements"} {
		for _, inner := range spec.get(key).list() {
			d.readLayout(inner, scopes)
		}
	}
	d.vars = outer
}

var (
	lokiName     = regexp.MustCompile(`(?i)loki|victoria-?logs`)
	promQLPlugin = regexp.MustCompile(`prometheus|mimir|^victoriametrics-(metrics-)?datasource$`)
)

// readPanels reads the panels in a dashboard or a row, in either of the layouts before schema v2.
func (d *dashboard) readPanels(parent value) {
	for _, panel := range slices.Concat(parent.get("rows").items(), parent.get("panels").items()) {
		d.readPanels(panel)
		if panel.get("libraryPanel").isMap() && !panel.has("targets") {
			if model := d.library[panel.get("libraryPanel", "uid").text()]; model.isMap() {
				panel = model
			} else {
				d.skipLibraryPanel(panel)
			}
		}
		for _, target := range panel.get("targets").items() {
			source := target.get("datasource")
			// A panel overrides its targets' data sources, unless it is mixed.
			if outer := panel.get("datasource"); source.isNull() || d.plugin(source) == "" && d.plugin(outer) != "datasource" {
				source = outer
			}
			d.readTarget(panel, panel, target, target.get("refId").text(), d.plugin(source), source)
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
		source := cmp.Or(query.get("datasource", "name"), item.get("spec", "datasource"))
		d.readTarget(panel, panel.get("data", "spec", "queryOptions"), query.get("spec"), item.get("spec", "refId").text(), plugin, source)
	}
}

func (d *dashboard) skipLibraryPanel(panel value) {
	d.note(panel, "skipped library panel %q: its queries are not in this file; export the dashboard for another instance, or unlink the panel",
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

func (d *dashboard) readTarget(panel, options, target value, refID, plugin string, source value) {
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
	t, minStep := d.time, target.get("interval").text()
	t.panelMin, t.stepMin = d.interval(options.get("interval").text()), d.interval(minStep)
	t.stepIsRate, t.stepIsInterval = strings.Contains(minStep, "__rate_interval"), strings.Contains(minStep, "__interval")
	t.points, t.factor = options.get("maxDataPoints").number(), min(target.get("intervalFactor").number(), maxFactor)
	t.instant, t.alsoGraph = target.get("instant").isTrue(), target.get("range").isTrue()
	overridden := t.override(d.saved(options.get("timeFrom").text()), d.saved(options.get("timeShift").text()))
	compared := t.compareWith(d.saved(options.get("timeCompare").text()))
	q.Unplanned = cmp.Or(overridden, compared, d.unplanned)
	d.addTarget(q, target.get("expr"), t, source)
}

// saved returns a setting with its variables at their saved values.
func (d *dashboard) saved(text string) string {
	return substitute(text, func(name string) (string, bool) {
		if options := d.vars[name].options; len(options) > 0 {
			return options[0], true
		}
		return "", false
	})
}

// interval reads a minimum interval. It returns 0 if there is none.
func (d *dashboard) interval(text string) int64 {
	text = strings.Trim(d.saved(text), "<> ")
	if _, err := strconv.Atoi(text); err == nil {
		text += "s"
	}
	ms, _ := duration(text)
	return ms
}
