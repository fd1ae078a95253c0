package planner

import "encoding/json"

// allowRaw lets a plan do without the summaries of a drop-down's demands, so that it is never refused for them.
func allowRaw(demands []*demand) {
	for _, d := range demands {
		d.options = append(d.options, option{drawback: dropDownRaw, instead: d.options[0].uses[0].candidate})
	}
}

// MarshalJSON lists drop-downs apart, so that "queries" has one row for each PromQL expression.
func (r *Report) MarshalJSON() ([]byte, error) {
	type plain Report
	out := struct {
		plain
		DropDowns []QueryReport `json:"drop_downs,omitempty"`
	}{plain: plain(*r)}
	out.Queries = make([]QueryReport, 0, len(r.Queries))
	for _, q := range r.Queries {
		if q.dropDown {
			out.DropDowns = append(out.DropDowns, q)
		} else {
			out.Queries = append(out.Queries, q)
		}
	}
	return json.Marshal(out)
}
