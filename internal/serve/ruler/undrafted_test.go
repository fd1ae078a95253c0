package ruler

import (
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// An earlier release has run for two hours. It recorded one time without a late sample, which comes well after the upgrade.
func TestPointsOfAnEarlierReleaseAreMendedAndSendersSamplesStay(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"in the last hour": 10 * time.Minute, "before it": 90 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.stop("0")
				w.installed = time.Now()
				group := groupOf("g, interval: 1m", `{record: total, expr: "sum(sum_over_time(x[1m]))"}`, `{record: low, expr: "sum(sum_over_time(x[1m])) < 2"}`)
				w.groups = rulegroup.Undrafted([]plan.RuleGroup{group}, w.installed.UnixMilli())
				time.Sleep(2*time.Hour + 30*time.Second)

				minute := time.Minute.Milliseconds()
				upgraded := w.newEngine("0", time.Now).lineages()[0].newest().timeUpTo(time.Now()).UnixMilli()
				late, missed := upgraded-age.Milliseconds(), upgraded+12*minute
				hostOf := func(host string) labels.Labels { return labels.FromStrings("__name__", "x", "host", host) }
				total, low := labels.FromStrings("__name__", "total"), labels.FromStrings("__name__", "low")
				ofSender := labels.FromStrings("__name__", "total", "cluster", "other")
				for at := upgraded - 100*minute; at <= upgraded+30*minute; at += minute {
					w.put(hostOf("a"), at, 1)
					// The second host has no sample for the times beside the late one.
					isLow := at >= late-minute && at <= late+minute
					if !isLow {
						w.put(hostOf("b"), at, 1)
					}
					if at > upgraded {
						continue
					}
					w.put(ofSender, at, 7)
					if isLow {
						w.put(total, at, 1)
						w.put(low, at, 1)
					} else {
						w.put(total, at, 2)
					}
				}
				w.put(low, late+2*minute, marker(0).F)
				w.put(total, missed, 7) // A sender writes the rule's very series, at a time at which no engine will run.

				w.start("0")
				time.Sleep(10 * time.Minute)
				w.stop("0").disk = nil
				time.Sleep(3 * time.Minute)
				w.start("0")
				time.Sleep(2 * time.Minute)
				w.put(hostOf("b"), late, 1)
				time.Sleep(3 * time.Minute)

				shown := func(name labels.Labels, at int64) (found series.Sample) {
					w.eachSeries(at, at, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name.Get(model.MetricNameLabel)), func(s storage.Series) {
						if labels.Equal(s.Labels(), name) {
							require.NoError(t, eachSample(s, pane.Span{From: at, To: at}, func(point series.Sample) { found = point }))
						}
					})
					return found
				}
				for at := upgraded - 100*minute; at <= upgraded; at += minute {
					want := 2.0
					if at == late-minute || at == late+minute {
						want = 1
					}
					require.Equal(t, want, shown(total, at).F, "%d minutes before the upgrade", (upgraded-at)/minute)
					require.Equal(t, 7.0, shown(ofSender, at).F)
				}
				require.Equal(t, 7.0, shown(total, missed).F)
				require.Equal(t, 1.0, shown(low, late-minute).F)
				require.True(t, shown(low, late).Stale())
			})
		})
	}
}
