package pairs

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// One replica is sound, and the other dies. Its successor's term begins in the past, and the label changes at each moment near that.
func TestALabelThatChangesAtAChangeOfLeaderIsOfTheSameScrapeAsTheRest(t *testing.T) {
	const interval, last = 10 * second, 20 * minute
	for phase := second; phase < interval; phase += second {
		for changes := last - 4*minute; changes < last-3*minute; changes += second {
			target := func(t int64) map[string]float64 { return map[string]float64{"steady": 1, fmt.Sprint(t >= changes): 1} }
			a := scraper{name: "a", interval: interval, downIn: []pane.Span{{From: last + 1, To: hour}}}
			b := scraper{name: "b", phase: phase, interval: interval}
			sent := [][]Sent{a.play(target, 30*minute), b.play(target, 30*minute)}
			for _, own := range sent {
				for i := range own {
					if own[i].Labels.Get("m") == "steady" {
						own[i].Labels = labels.FromStrings("__name__", "up")
					}
				}
			}
			st, series := newStore(traceOf(sent...).stored()), map[int64]int{}
			for _, metric := range []string{"up", "x"} {
				for _, all := range read(t, st, pane.Span{From: 10 * minute, To: 25 * minute}, metric) {
					for _, sample := range all {
						if !sample.isMarker() {
							series[sample.t]++
						}
					}
				}
			}
			for at, count := range series {
				assert.Equal(t, 2, count, "phase %d: the label changes at %d, and the scrape is at %d", phase, changes, at)
			}
		}
	}
}
