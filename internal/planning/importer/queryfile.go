package importer

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// The keys of a query file. docs/reference/query-files.md describes them.
var (
	fileKeys  = []string{"queries", "variables", "version"}
	queryKeys = []string{
		"name", "expr", "steps", "error", "history", "filters", "groups", "groups_per_agent",
		"windows", "any_window", "scrape_interval", "variables", expandedKey,
	}
)

// readQueryFile is strict, because this file is Terrace's own and its author can mend it.
func (r *reader) readQueryFile(file value) error {
	if err := checkKeys(file, fileKeys); err != nil {
		return err
	}
	if version := file.get("version"); !version.isNull() && version.text() != "1" {
		return version.errorf("the file has version %q, and this program reads version 1", version.text())
	}
	shared, err := readVariables(file.get("variables"), nil)
	if err != nil {
		return err
	}
	list := file.get("queries")
	if !list.isList() && !list.isNull() {
		return list.errorf(`"queries" must be a list: start each query with "- name:"`)
	}
	lines := map[string]int{}
	for _, item := range list.items() {
		q, err := r.readQuery(item, shared)
		if err != nil {
			return err
		}
		if line, repeated := lines[q.Name]; repeated {
			return item.errorf("the name %q is already used on line %d", q.Name, line)
		}
		lines[q.Name] = item.line()
		r.add(q, item.get("expr"))
	}
	return nil
}

func checkKeys(v value, known []string) error {
	seen := map[string]bool{}
	for _, e := range v.entries() {
		key := e.key.text()
		if !slices.Contains(known, key) {
			return e.key.errorf("unknown key %q: the keys here are %s", key, strings.Join(known, ", "))
		}
		if seen[key] {
			return e.key.errorf("the key %q is repeated", key)
		}
		seen[key] = true
	}
	return nil
}

func (r *reader) readQuery(item value, shared variables) (plan.Query, error) {
	if err := checkKeys(item, queryKeys); err != nil {
		return plan.Query{}, err
	}
	q := plan.Query{Name: strings.TrimSpace(item.get("name").text()), Expr: strings.TrimSpace(item.get("expr").text())}
	switch {
	case item.get("expr").isMap():
		return q, item.get("expr").errorf(`put quotes around an expr that starts with "{"`)
	case q.Name == "" || q.Expr == "":
		return q, item.errorf(`a query needs a "name" and an "expr"`)
	}
	if !item.get(expandedKey).isNull() {
		return readExpanded(q, item, len(r.Queries))
	}
	t := timing{scrape: r.options.ScrapeInterval.Milliseconds()}
	for _, e := range item.entries() {
		if e.value.isNull() {
			continue
		}
		if err := setKey(&q, &t, e.key.text(), e.value); err != nil {
			return q, e.value.errorf("query %q: %s: %v", q.Name, e.key.text(), err)
		}
	}
	vars, err := readVariables(item.get("variables"), shared)
	if err != nil {
		return q, err
	}
	if len(t.windows) > 0 && !windowMacro.MatchString(q.Expr) {
		return q, item.get("windows").errorf("query %q: windows needs $__rate_interval, $__interval or $__range in the expr", q.Name)
	}
	t.history = q.History
	var dropped error
	if labelValues.MatchString(q.Expr) {
		dropped, err = expandDropDown(&q, vars)
	} else {
		dropped, err = expand(&q, vars, t)
	}
	if err == nil {
		err = dropped
	}
	if err != nil {
		return q, item.get("expr").errorf("query %q: %v", q.Name, err)
	}
	return q, nil
}

func setKey(q *plan.Query, t *timing, key string, v value) (err error) {
	switch key {
	case "steps":
		t.steps, err = durations(v)
	case "windows":
		t.windows, err = durations(v)
	case "history":
		q.History, err = duration(v.text())
	case "scrape_interval":
		t.scrape, err = duration(v.text())
	case "error":
		q.Error = new(float64)
		*q.Error, err = fraction(v.text())
	case "groups":
		q.Groups, err = count(v.text())
	case "groups_per_agent":
		q.GroupsPerAgent, err = count(v.text())
	case "any_window":
		q.AnyWindow, err = strconv.ParseBool(v.text())
		if err != nil {
			err = fmt.Errorf("%q is not true or false", v.text())
		}
	case "filters":
		for _, label := range v.list() {
			if name := label.text(); !isLabelName(name) {
				return fmt.Errorf("%q is not a label name; write a list such as [service, route]", name)
			}
			q.Filters = append(q.Filters, label.text())
		}
	}
	return err
}

// readVariables returns the outer variables, overridden by a map from names to values.
func readVariables(v value, outer variables) (variables, error) {
	if !v.isMap() && !v.isNull() {
		return nil, v.errorf(`"variables" must map each name to its values, as in "window: [5m, 1h]"`)
	}
	vars := variables{}
	maps.Copy(vars, outer)
	for _, e := range v.entries() {
		var options []string
		for _, option := range e.value.list() {
			options = append(options, option.text())
		}
		if len(options) == 0 || slices.Contains(options, "") {
			return nil, e.key.errorf("variable %q needs a value or a list of values", e.key.text())
		}
		vars[strings.TrimPrefix(e.key.text(), "$")] = variable{options: options, free: true, declared: true, verbatim: true}
	}
	return vars, nil
}

func duration(text string) (int64, error) {
	d, err := model.ParseDuration(strings.TrimSpace(text))
	if ms := int64(d) / 1e6; err == nil && ms >= second {
		return ms, nil
	}
	return 0, fmt.Errorf("%q is not a duration of a second or more, such as 30s, 5m or 24h", text)
}

func durations(v value) ([]int64, error) {
	var all []int64
	for _, item := range v.list() {
		d, err := duration(item.text())
		if err != nil {
			return nil, err
		}
		all = append(all, d)
	}
	return all, nil
}

func fraction(text string) (float64, error) {
	number, percent := strings.CutSuffix(text, "%")
	f, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if percent {
		f /= 100
	}
	if err == nil && f >= 0 && f < 1 {
		return f, nil
	}
	return 0, fmt.Errorf("%q is not a fraction below 1 such as 0.01, or a percentage such as 1%%", text)
}

// count takes no separator but the underscore: "1.000" and "1,000" mean different numbers in different places.
func count(text string) (int, error) {
	n, err := strconv.ParseInt(strings.ReplaceAll(text, "_", ""), 10, 41)
	if err != nil || n < 1 {
		return 0, fmt.Errorf("%q is not a whole number above 0, such as 250000", text)
	}
	return int(n), nil
}
