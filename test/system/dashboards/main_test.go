package main

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func TestADashboardIsAskedWithItsVariablesFilledIn(t *testing.T) {
	longtest.Skip(t)
	file := cluster.File(t, "service.json", `{"title": "Service",
		"templating": {"list": [{"name": "job", "type": "query", "multi": true}, {"name": "host", "type": "query"}]},
		"panels": [{"title": "Latency", "targets": [
			{"expr": "histogram_quantile(0.9, sum by (le) (rate(h_bucket{job=~\"$job\", code=~\"[45]..\"}[$__rate_interval])))"},
			{"expr": "topk(2, sum by (route) (increase(c_total{job=~\"$job\"}[$__range])))", "instant": true},
			{"expr": "sum(c_total{instance=\"$host\"})"}]}]}`)
	var out strings.Builder
	o := options{Paths: []string{file}, Terrace: cluster.Binary(t, "terrace"), History: 20 * time.Minute, Least: 1}
	require.NoError(t, o.run(t.Context(), &out), out.String())
	require.Regexp(t, `\nall +2 +2 +2 +\d\d +\d\d +0 +1\n`, out.String())
}

func TestADifferenceIsNoticed(t *testing.T) {
	answer := func(result string) *check.Response {
		r := new(check.Response)
		require.NoError(t, json.Unmarshal([]byte(`{"terrace": {"evaluated_at": 1, "error": {"relative": 0.01}}, "data": {"result": [`+result+`]}}`), r))
		return r
	}
	want := answer(`{"metric": {"a": "1"}, "value": [1, "100"]}`)
	require.NoError(t, compare(answer(`{"metric": {"a": "1"}, "value": [1, "100.9"]}`), want, false))
	for _, wrong := range []string{``, `{"metric": {"a": "1"}, "value": [1, "102"]}`, `{"metric": {"a": "2"}, "value": [1, "100"]}`, `{"metric": {"a": "1"}, "values": [[2, "100"]]}`} {
		require.Error(t, compare(answer(wrong), want, false), wrong)
	}
}
