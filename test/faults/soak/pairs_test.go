//go:build linux

package soak

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// An HA pair is two senders that scrape one host's counters, each of which rises by 1 a second. Terrace chooses whose
// samples to show, so the fleet's checker cannot judge them.
const (
	pairInterval = 5 * time.Second
	pairSeries   = 20
	pairWindow   = 5 * time.Minute
	// The second replica stamps its scrapes a second after the first, with values that are a second older than the first's.
	// So a mix of the two has a reset at every other sample.
	secondPhase, secondDelay = time.Second, 2 * time.Second
	// pairSettles is the age after which neither a change of leader nor a write that a fault held up changes an answer.
	pairSettles = 7 * time.Minute
	// pairPast fills the window of the first query.
	pairPast = 15 * time.Minute
)

// pairAgents has the agents of each pair's replicas. One pair shares an agent, and the other is split over two.
// An agent with replicas keeps no sheets, so agent-0, which is spared, gets no replica.
var pairAgents = [][2]int{{1, 1}, {4, 5}}

// pairQueries are planned, and have one value for each pair. A change of leader can add or drop a sample, and shifts the
// counters by secondDelay. A window has at most three changes.
var pairQueries = []struct {
	name, expr      string
	want, tolerance float64
	// wantAfterChange is for a window whose first sample is 6 s after its start. PromQL's rate then extrapolates over only 2.5 of them.
	wantAfterChange float64
}{
	{"pair_rate", "sum by (host) (rate(paired_total[5m]))", pairSeries, 0.01 * pairSeries, pairSeries * (300 - 3.5) / 300},
	{"pair_samples", "sum by (host) (count_over_time(paired_total[5m]))", 60 * pairSeries, 3 * pairSeries, 60 * pairSeries},
}

// replica is one sender of a pair.
type replica struct {
	host   string
	number int
	agent  *rig.Node
	// outage has the times of the scrapes that it misses.
	outage atomic.Pointer[pane.Span]
	// acknowledged has the samples that each of its series must have. It may be read once scrape has returned.
	acknowledged []check.Point
}

// startPairs returns once every replica has sent its past. stop waits for their last writes.
func (s *soak) startPairs() (stop func()) {
	ctx, cancel := context.WithCancel(s.T.Context())
	var running sync.WaitGroup
	first := time.Now().Add(-pairPast).Truncate(pairInterval)
	for i, agents := range pairAgents {
		for number, agent := range agents {
			r := &replica{host: fmt.Sprint("pair-", i), number: number, agent: s.agent(agent)}
			s.replicas = append(s.replicas, r)
			next := s.sendDue(r, first.Add(time.Duration(number)*secondPhase))
			running.Go(func() { s.scrape(ctx, r, next) })
		}
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *soak) scrape(ctx context.Context, r *replica, next time.Time) {
	for await.Sleep(ctx, time.Until(next)) {
		next = s.sendDue(r, next)
	}
}

// sendDue sends the scrapes from next until now, again and again until they are taken. It returns the time of the one after.
func (s *soak) sendDue(r *replica, next time.Time) time.Time {
	var samples []series.Sample
	for ; !next.After(time.Now()); next = next.Add(pairInterval) {
		if outage := r.outage.Load(); outage != nil && outage.Has(next.UnixMilli()) {
			continue
		}
		read := next.Add(-time.Duration(r.number) * secondDelay)
		samples = append(samples, series.Sample{T: next.UnixMilli(), F: float64(read.Unix())})
	}
	if len(samples) == 0 {
		return next
	}
	write := make([]series.Series, pairSeries)
	for i := range write {
		name := labels.FromStrings("__name__", "paired_total", "__replica__", fmt.Sprint(r.number), "host", r.host, "series", fmt.Sprint(i))
		write[i] = series.Series{Labels: name, Samples: samples}
	}
	for !s.Trial.Write(r.agent, write...).Taken() {
		if !await.Sleep(s.T.Context(), 200*time.Millisecond) {
			return next
		}
	}
	for _, sample := range samples {
		r.acknowledged = append(r.acknowledged, check.Point{T: sample.T, V: sample.F})
	}
	return next
}

// stopReplica has one replica miss its scrapes for a while, and waits until it is back.
func (s *soak) stopReplica(random *rand.Rand) error {
	r := pick(random, s.replicas...)
	from, length := time.Now(), between(random, 10*time.Second, 2*time.Minute)
	s.note("replica stopped", "%d of %s for %v", r.number, r.host, length)
	r.outage.Store(&pane.Span{From: from.UnixMilli(), To: from.Add(length).UnixMilli()})
	time.Sleep(length)
	return nil
}

// askAboutPairs checks that each pair counts once. The dashboard's queries judge refusals, so this passes over them.
func (s *soak) askAboutPairs(random *rand.Rand) error {
	q, engine := pick(random, pairQueries...), pick(random, s.Query...)
	// Half of the times are the newest that have settled, and the others lie anywhere in the run.
	back := time.Duration(max(0, 2*random.Float64()-1) * float64(time.Since(s.began)))
	at := time.Now().Add(-pairSettles - back).Truncate(15 * time.Second)
	answer, refusal := s.Trial.Ask(engine, load.Instant(q.expr, at))
	if refusal != nil {
		s.count("pairs not answered")
		return nil
	}
	s.count("pairs answered from " + answer.Terrace.Source)
	asked := fmt.Sprintf("%s at %s, from %s of %s,", q.expr, at.Format(time.TimeOnly), answer.Terrace.Source, engine)
	if len(answer.Data.Result) != len(pairAgents) {
		return fmt.Errorf("%s has %d series", asked, len(answer.Data.Result))
	}
	for _, one := range answer.Data.Result {
		isNear := func(want float64) bool { return math.Abs(one.Value.V-want) <= q.tolerance }
		if isNear(q.want) || isNear(q.wantAfterChange) && s.beginsWithAChange(engine, one.Metric["host"], at) {
			continue
		}
		return fmt.Errorf("%s is %v for %v; want %v", asked, one.Value.V, one.Metric, q.want)
	}
	return nil
}

// beginsWithAChange reports whether a pair shows the first replica's scrape just before the window that ends at a time,
// and then the second replica's scrape of the next round.
func (s *soak) beginsWithAChange(engine, host string, at time.Time) bool {
	start := at.Add(-pairWindow)
	next := start.Add(pairInterval + secondPhase)
	answer, err := s.Trial.Ask(engine, load.Instant(fmt.Sprintf(`paired_total{host=%q,series="0"}[7s]`, host), next))
	if err != nil || len(answer.Data.Result) != 1 {
		return false
	}
	shown := answer.Data.Result[0].Values
	return len(shown) == 2 && shown[0].T == start.UnixMilli() && shown[1].T == next.UnixMilli()
}

// auditReplica checks that the store has exactly the samples that a replica had acknowledged.
func (s *soak) auditReplica(r *replica) error {
	selector := fmt.Sprintf(`paired_total{host=%q,__replica__="%d"}[%.0fs]`, r.host, r.number, (*duration + time.Hour).Seconds())
	answer, err := s.Trial.Ask(s.RawQuery, load.Instant(selector, time.Now()))
	if err != nil {
		return err
	}
	if len(answer.Data.Result) != pairSeries {
		return fmt.Errorf("%s has %d series", selector, len(answer.Data.Result))
	}
	for _, one := range answer.Data.Result {
		if !slices.Equal(one.Values, r.acknowledged) {
			return fmt.Errorf("the %d samples of %v are not the %d that were acknowledged", len(one.Values), one.Metric, len(r.acknowledged))
		}
	}
	return nil
}
