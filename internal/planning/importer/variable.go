package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// customOption splits a custom variable's list at commas that are not escaped.
var customOption = regexp.MustCompile(`(?:\\,|[^,])+`)

func (d *dashboard) readVariable(kind string, spec value) {
	name, query := spec.get("name").text(), spec.get("query").text()
	v := variable{multi: spec.get("multi").isTrue() || spec.get("includeAll").isTrue()}
	for _, current := range spec.get("current", "value").list() {
		// A variable that has never been given a value is saved with an empty one.
		if current.text() != "" {
			v.options = append(v.options, current.text())
		}
	}
	switch kind {
	case "datasource":
		d.plugins[name] = cmp.Or(spec.get("pluginId").text(), query)
		d.chosen[name] = spec.get("current", "value").text()
		return
	case "groupby":
		d.groupings = append(d.groupings, v.options)
		for _, option := range spec.get("options").items() {
			d.groupings = append(d.groupings, []string{option.get("value").text()})
		}
		return
	case "adhoc":
		for _, filter := range slices.Concat(spec.get("filters").items(), spec.get("baseFilters").items()) {
			d.adHoc = append(d.adHoc, filter.get("key").text())
		}
		return
	case "query":
		d.queried = append(d.queried, queried{spec, d.vars})
	case "constant":
		// An exported constant takes its value on import, so the file's is only a suggestion.
		v.fixed = !reference.MatchString(query)
		if query != "" || len(v.options) == 0 {
			v.options = append([]string{query}, v.options...)
		}
	case "textbox", "text":
		v.free, v.options = true, append(v.options, query)
	case "switch":
		v.options = append(v.options, switchValues(spec)...)
	case "custom", "interval":
		v.list(kind, spec)
	}
	var options []string
	for i, option := range v.options {
		if strings.HasPrefix(option, "$__auto") || kind == "interval" && option == "auto" {
			if i > 0 {
				continue
			}
			option = autoInterval(int(spec.get("auto_count").number()), spec.get("auto_min").text())
		}
		mayBeEmpty := kind == "custom" || kind == "constant" || kind == "switch"
		isValue := (option != "" || mayBeEmpty) && option != "$__all"
		if isValue && len(options) <= maxChoices && !slices.Contains(options, option) {
			options = append(options, option)
		}
	}
	v.options = options
	if v.fixed {
		v.options = options[:min(len(options), 1)]
	}
	v.readJointValues(spec)
	d.vars[name] = v
}

// readJointValues notes the saved choice if it is All, or several values.
func (v *variable) readJointValues(spec value) {
	var saved []string
	for _, current := range spec.get("current", "value").list() {
		saved = append(saved, current.text())
	}
	switch {
	case !slices.Contains(saved, "$__all"):
	case spec.get("allValue").text() != "":
		v.allValue, saved = spec.get("allValue").text(), nil
	default:
		saved = v.options
	}
	if len(saved) > 1 {
		v.several = saved
	}
}

// switchValues returns the two values of a switch, with the saved one of schema v2 before them.
func switchValues(spec value) (values []string) {
	if saved := spec.get("current").text(); saved != "" {
		values = append(values, saved)
	}
	if listed := savedOptions(spec); len(listed) > 0 {
		return append(values, listed...)
	}
	for _, side := range []struct{ key, unset string }{{"enabledValue", "true"}, {"disabledValue", "false"}} {
		if spec.has(side.key) {
			values = append(values, spec.get(side.key).text())
		} else {
			values = append(values, side.unset)
		}
	}
	return values
}

func savedOptions(spec value) (values []string) {
	for _, option := range spec.get("options").items() {
		values = append(values, option.get("value").text())
	}
	return values
}

// list adds the choices of a custom or an interval variable to its saved values. Grafana makes a custom variable's
// choices from its query alone, so what the file has saved beside a query counts only if the query has it too.
func (v *variable) list(kind string, spec value) {
	v.texts, v.properties = map[string]string{}, map[string]value{}
	var listed []string
	if spec.get("valuesFormat").text() == "json" {
		listed = v.listJSON(spec.get("query").text())
	} else {
		listed = v.listCommas(spec.get("query").text())
	}
	if kind == "custom" && len(listed) > 0 {
		v.options = slices.DeleteFunc(v.options, func(saved string) bool { return !slices.Contains(listed, saved) })
	} else {
		listed = append(listed, savedOptions(spec)...)
	}
	v.options = append(v.options, listed...)
	v.free = slices.ContainsFunc(v.options, func(o string) bool { return strings.ContainsAny(o, "*+|") })
}

// listCommas reads choices such as "a, Second : b".
func (v *variable) listCommas(query string) (values []string) {
	for _, option := range customOption.FindAllString(query, -1) {
		option = strings.ReplaceAll(option, `\,`, ",")
		text, choice, labelled := strings.Cut(option, " : ")
		if !labelled {
			choice = text
		}
		choice = strings.TrimSpace(choice)
		v.texts[choice] = strings.TrimSpace(text)
		values = append(values, choice)
	}
	return values
}

// listJSON reads choices that are a list of objects, each with a value, a text and any other properties.
func (v *variable) listJSON(query string) (values []string) {
	documents, err := parseDocuments(query)
	if err != nil || len(documents) == 0 {
		return nil
	}
	for _, option := range documents[0].items() {
		choice := cmp.Or(option.get("value").text(), option.text())
		v.texts[choice] = cmp.Or(option.get("text").text(), choice)
		v.properties[choice] = option
		values = append(values, choice)
	}
	return values
}

// shown returns what a reference such as ${v}, ${v:text} or ${v.path} stands for while v has a value.
func (v variable) shown(choice, path, format string) string {
	if option, listed := v.properties[choice]; listed && path != "" {
		return option.get(strings.Split(path, ".")...).text()
	}
	if text, listed := v.texts[choice]; listed && format == "text" {
		return text
	}
	return choice
}
