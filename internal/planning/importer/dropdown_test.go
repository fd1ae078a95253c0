package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDropDownsOfADashboard(t *testing.T) {
	result := read(t, `{"title": "D", "panels": [], "templating": {"list": [
		{"name": "service", "type": "query", "query": {"query": "label_values(c{job=~\"$job\", code!=\"500\"}, service)"}},
		{"name": "job", "type": "query", "multi": true, "query": "label_values({\"a.b\"},\"job.name\")"},
		{"name": "disk", "type": "query", "query": "label_values(d{host=\"$host\"}, disk)"},
		{"name": "by", "type": "query", "query": "label_values(c, $label)"},
		{"name": "bare", "type": "query", "query": "label_values(job)"},
		{"name": "logs", "type": "query", "datasource": {"type": "loki"}, "query": "label_values({a=\"b\"}, c)"},
		{"name": "top", "type": "query", "query": "query_result(topk(3, c))"}]}}`)
	require.Equal(t, []string{"D / $service", "D / $job", "D / $disk", "D / $by", "D / $top"}, names(result))
	service := result.Queries[0]
	require.True(t, service.DropDown)
	require.Equal(t, []string{"job"}, service.Filters)
	require.Equal(t, []string{
		`count by (service) (last_over_time({__name__="c",code!="500"}[10m])) step 10m`,
		`count by (service) (last_over_time({__name__="c",code!="500"}[30s])) step 30s for 15m`,
	}, forms(t, service))
	require.Contains(t, result.Queries[1].Forms[0].Expr, `by ("job.name")`)
	require.Equal(t, []string{"host"}, result.Queries[2].Pinned)
	require.Contains(t, result.Queries[3].Skipped, "not a variable")
}

func TestDropDownsOfAQueryFile(t *testing.T) {
	q := read(t, "queries:\n  - {name: s, expr: 'label_values(c, service)', filters: [region], history: 7d}").Queries[0]
	require.Equal(t, []string{"region"}, q.Filters)
	require.Len(t, q.Forms, 2)
	_, err := Parse("file", []byte("queries:\n  - {name: s, expr: 'label_values(rate(c[5m]), service)'}"))
	require.ErrorContains(t, err, "plain selector")
}
