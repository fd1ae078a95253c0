package check

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
)

// BenchmarkExactAnswers computes the points of three minutes of answers, at 3,000 a minute,
// with an hour of history. It leaves out parsing the answers.
func BenchmarkExactAnswers(b *testing.B) {
	b.Run("all_of_250_hosts", func(b *testing.B) { benchmarkExactAnswers(b, 250, DefaultOptions()) })
	b.Run("totals_of_40000_hosts", func(b *testing.B) { benchmarkExactAnswers(b, 40_000, Options{Newest: 5}) })
}

func benchmarkExactAnswers(b *testing.B, hosts int, o Options) {
	const answers, duration = 9000, 3 * time.Minute
	record := &fleet.Record{Model: fleet.DefaultModel()}
	for host := range hosts {
		clock := record.Model.Clock(host)
		h := fleet.HostRecord{Host: host, First: clock.Scrape(end.Add(-time.Hour).UnixMilli())}
		for scrape := h.First; clock.Time(scrape) < end.Add(duration).UnixMilli(); scrape++ {
			sent := time.UnixMilli(clock.Time(scrape)).Add(record.Model.Delay(host)).UnixMicro()
			h.Batches = append(h.Batches, fleet.Batch{Last: scrape, Sent: sent, Acked: sent + 20_000})
		}
		record.Hosts = append(record.Hosts, h)
	}
	mix, random := load.Mix{Panels: fleet.Dashboard(), Services: 500, Longest: time.Hour}, rand.New(rand.NewPCG(1, 0))
	var results []*Result
	for i := range answers {
		now := end.Add(time.Duration(i) * duration / answers)
		r := mix.Draw(random, now)
		// The newest pane is complete two seconds after its time.
		pane := now.Add(-2 * time.Second).Truncate(15 * time.Second)
		c := claim{start: r.Start, last: min(r.End, pane.UnixMilli()), step: r.Step, view: view{pane.Add(time.Second).UnixMicro(), now.UnixMicro()}}
		if r.Step == 0 {
			c.start = c.last
		}
		results = append(results, &Result{Answer: &load.Answer{Request: r}, Verdict: Right, claim: c})
	}

	for b.Loop() {
		c := compiler{programs: map[string]*program{}, leaves: map[string]*leaf{}}
		work := c.collect(results, o)
		require.NoError(b, evaluateHosts(b.Context(), engine, record, slices.Collect(maps.Values(c.leaves))))
		for _, p := range c.programs {
			p.bind()
			require.NoError(b, p.err)
		}
		require.NoError(b, each(b.Context(), 16, work, func(s *same) error {
			for _, t := range s.times {
				s.program.at(t, s.results[0].claim.view)
			}
			return nil
		}))
		b.ReportMetric(float64(len(c.leaves)), "leaves")
	}
}
