//go:build linux

package upgrade

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// The fourth release ended a healthy leader's series when its follower reloaded.
func TestNoPaneOfTheFourthReleasesRulesForPairsIsServed(t *testing.T) {
	long(t)
	const counted, reload = "count(paired_total)", 30 * time.Minute
	s := newSite(t, trial.Released(t, peers.FourthRelease))
	s.start()
	follower := s.counter(time.Hour, reload, "paired_total", "host", "pair", "prometheus_replica", "two")
	follower.Samples = append(follower.Samples, series.Sample{T: s.now.Add(2*time.Second - reload).UnixMilli(), F: math.Float64frombits(value.StaleNaN)})
	s.write(s.running.Agents[0].Write, follower, s.counter(time.Hour, 0, "paired_total", "host", "pair", "prometheus_replica", "one"))
	s.install("queries:\n- {name: counted, expr: '" + counted + "'}\n")
	s.terrace("wait")
	age := reload - 30*time.Second
	require.Empty(t, s.ask(counted, s.now.Add(-age), "summary").Data.Result, "the old release must be wrong here")
	s.stop()

	s.usePresentSource()
	s.start()
	require.Len(t, s.ask(counted, s.now.Add(-age), "").Data.Result, 1)
	s.terrace("wait")
	s.requireFromSummaries(counted, age, 1)
}
