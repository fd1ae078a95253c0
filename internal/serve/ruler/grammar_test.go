package ruler

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/grammar"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// This is TestRulesEqualPrometheusOnTheFinalSamples for recording rules from the whole grammar.
func TestAnyRuleEqualsPrometheusOnTheFinalSamples(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	seeds, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_SEEDS"), 10, 64)
	first, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_FIRST_SEED"), 10, 64)
	eachSeedFrom(t, first, cmp.Or(seeds, 4), func(w *world, random *rand.Rand) {
		f := startFleet(w, random)
		time.Sleep(6 * time.Minute)
		g := grammar.Grammar{
			Random: random, Selectors: []string{`level`, `level{zone="1"}`, `work`, `latency`, `{__name__=~"level|up",host="3"}`}, Labels: []string{"host", "zone"},
			Windows: []string{"1m", "2*4m", "step()+1m"}, Shifts: []string{"offset 1m", "offset (2*3m)"},
		}
		file := &ruleFile{interval: 20}
		for len(file.records) < 12 {
			if text := g.Expr(2); !strings.Contains(text, "limitk") { // Prometheus itself may choose other series each time.
				file.records = append(file.records, &randomRecord{name: fmt.Sprint("r:0_", len(file.records)), expr: text})
			}
		}
		f.rules = ruleFiles{file}
		w.install(2*time.Minute, f.rules.groups()...)
		f.lock.Lock()
		for _, s := range f.senders {
			s.resumes, s.mends = time.Now().Add(upTo(random, 8*time.Minute)), time.Now().Add(upTo(random, 8*time.Minute))
		}
		f.lock.Unlock()
		time.Sleep(10 * time.Minute)
		end := time.Now()
		time.Sleep(dialect.Lookback)

		theirs, _ := f.prometheus()
		isRecorded := func(name string) bool { return strings.Contains(name, `"r:`) }
		require.Equal(w.t, visible(theirs.pointsBetween(time.Time{}, end, isRecorded)), visible(w.pointsBetween(time.Time{}, end, isRecorded)))
	})
}

// In each case, a sample arrives for a time long past, and nothing else touches the points that it changes.
func TestARuleIsMendedForAllThatItReads(t *testing.T) {
	t.Parallel()
	for expr, late := range map[string]labels.Labels{
		`count(info(steady, {version="2"})) or vector(0)`: labels.FromStrings("__name__", "target_info", "job", "j", "version", "2"),
		`sum(count_over_time(rare[2*10m])) or vector(0)`:  labels.FromStrings("__name__", "rare"),
		`count({job="billing"}) or vector(0)`:             labels.FromStrings("__name__", "rare", "job", "billing"),
		`sum(rare smoothed) or vector(0)`:                 labels.FromStrings("__name__", "rare"),
	} {
		t.Run(expr, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				f := &fleet{world: w, rules: ruleFiles{{interval: 60, records: []*randomRecord{{name: "r:0_0", expr: expr}}}}}
				send := func(name labels.Labels, at time.Time, v float64) {
					w.put(name, at.UnixMilli(), v)
					f.final = append(f.final, series.Series{Labels: name, Samples: []series.Sample{{T: at.UnixMilli(), F: v}}})
				}
				w.install(0, f.rules.groups()...)
				began := time.Now()
				for i := range 25 {
					send(labels.FromStrings("__name__", "steady", "job", "j"), began.Add(time.Duration(i)*time.Minute), 1)
				}
				time.Sleep(25 * time.Minute)
				for _, after := range []time.Duration{2 * time.Minute, 6 * time.Minute} {
					send(late, began.Add(after), after.Minutes())
					time.Sleep(3 * time.Minute)
				}
				theirs, _ := f.prometheus()
				isRecorded := func(name string) bool { return strings.Contains(name, `"r:`) }
				end := began.Add(25 * time.Minute)
				require.Equal(t, theirs.pointsBetween(time.Time{}, end, isRecorded), w.pointsBetween(time.Time{}, end, isRecorded))
			})
		})
	}
}
