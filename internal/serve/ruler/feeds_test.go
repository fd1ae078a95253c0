package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// A read of a feed leaves out what rules have written: see the engine's TestTheRulerLooksForLateSamplesOnlyInWhatSendersWrite.
func TestAFeedCarriesTheLabelsThatNothingMixes(t *testing.T) {
	for expr, want := range map[string]string{
		`rate(a[1m]) > 1`: "a: host job",
		`sum by (host) (a) / sum without (host) (b)`: "a: host; b: job",
		`topk(3, a)`:                                    "a:",
		`topk by (job) (scalar(b), a)`:                  "a: job; b:",
		`a * on (host) group_left (job) b`:              "a: host; b: host",
		`a * ignoring (job) group_right () b`:           "a: host; b: host job",
		`a unless on () b`:                              "a: host job; b:",
		`a or on (job) b`:                               "a: job; b: host job",
		`label_replace(a, "host", "$1", "job", "(.*)")`: "a: job",
		`a > on (job) group_left () avg by (job) (a)`:   "a: job",
		`max_over_time(by_host[5m:])`:                   "a: host; by_host (recorded): host job",
		`relabelled`:                                    "b: host; relabelled (recorded): host job",
		`ALERTS{alertname="Other"}`:                     "c: host job; Other ALERTS (recorded): host job",
		`cyclic`:                                        "c: job; cyclic (recorded): job",
		`vector(1)`:                                     "",
		`count by (host) ({__name__=~"by_host|sent"}) `: `a: host; by_host|sent: host`,
	} {
		group := groupOf("g", `{record: by_host, expr: sum by (host) (a)}`, `{record: relabelled, expr: b, labels: {job: j}}`,
			`{record: cyclic, expr: c or sum by (job) (cyclic)}`, `{alert: Other, expr: c}`, fmt.Sprintf(`{alert: A, expr: %q}`, expr))
		defined, err := define("default", rulegroup.Revise(nil, []plan.RuleGroup{group}, 0), time.Time{}, Settings{Interval: time.Minute}, 0)
		require.NoError(t, err)
		d := link(defined)[0]
		var got []string
		for _, f := range d.feeds[d.specs[4].id] {
			var values []string
			for _, m := range f.selector {
				values = append(values, m.Value)
			}
			if f.isRecorded {
				values = append(values, "(recorded)")
			}
			carried := slices.DeleteFunc([]string{"host", "job"}, func(name string) bool { return !f.carried.Has(name) })
			got = append(got, strings.TrimSpace(strings.Join(values, " ")+": "+strings.Join(carried, " ")))
		}
		require.Equal(t, want, strings.Join(got, "; "), expr)
	}
}
