package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// expandedKey has, as JSON, all that reading a query gave besides its name and its expression. A dashboard's panel has more than the other keys can say.
// Its copy_of counts back from the query itself, so that it means the same wherever the file is read.
const expandedKey = "expanded"

// Section is the queries of one owner.
type Section struct {
	Owner   string
	Queries []plan.Query
}

// WriteQueryFile prints a file from which the same queries are read. With several sections, each name gets its owner's in front.
func WriteQueryFile(w io.Writer, sections []Section) error {
	type entry struct {
		Name     string `yaml:"name"`
		Expr     string `yaml:"expr"`
		Expanded string `yaml:"expanded,omitempty"`
	}
	entries, names := []entry{}, map[string]bool{}
	for _, section := range sections {
		for i, q := range section.Queries {
			e := entry{Name: cmp.Or(strings.TrimSpace(q.Name), "query"), Expr: q.Expr}
			if len(sections) > 1 {
				e.Name = section.Owner + ": " + e.Name
			}
			for names[e.Name] {
				e.Name += fmt.Sprintf(" #%d", i+1)
			}
			names[e.Name] = true
			if q.CopyOf > 0 {
				q.CopyOf = i + 1 - q.CopyOf
			}
			q.Origin = ""
			expanded, err := json.Marshal(expansion{Query: q})
			if err != nil {
				return err
			}
			if string(expanded) != "{}" || strings.Contains(q.Expr, "$") || strings.Contains(q.Expr, "[[") { // Those would be read as variables.
				e.Expanded = string(expanded)
			}
			entries = append(entries, e)
		}
	}
	out := yaml.NewEncoder(w)
	out.SetIndent(2)
	return out.Encode(map[string][]entry{"queries": entries})
}

// expansion hides a query's name and expression from JSON.
type expansion struct {
	plan.Query
	Name struct{} `json:"name,omitzero"`
	Expr struct{} `json:"expr,omitzero"`
}

// readExpanded completes a query that has its name and expression, and that follows so many others.
func readExpanded(q plan.Query, item value, index int) (plan.Query, error) {
	if len(item.entries()) > 3 {
		return q, item.errorf("query %q: %q stands for all keys but name and expr; remove it or them", q.Name, expandedKey)
	}
	read := expansion{Query: q}
	text := json.NewDecoder(strings.NewReader(item.get(expandedKey).text()))
	text.DisallowUnknownFields()
	err := text.Decode(&read)
	if err != nil {
		return q, item.errorf("query %q: %q is not what terrace plan export printed: %v", q.Name, expandedKey, err)
	}
	if read.CopyOf < 0 || read.CopyOf > index {
		return q, item.errorf("query %q is a copy of one that is no longer in the file; remove its %q", q.Name, expandedKey)
	}
	if read.CopyOf > 0 {
		read.CopyOf = index + 1 - read.CopyOf
	}
	return read.Query, nil
}
