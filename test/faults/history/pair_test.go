//go:build linux

package history

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// A pair is two Prometheus servers that scrape one host's counters, and differ in a replica label alone. Which of their samples
// are shown is up to Terrace, so the fleet's checker cannot judge them. Like Prometheus, each sends a series through a queue of its own.
const (
	pairInterval = 5 * time.Second
	pairSeries   = 4
	// The second replica stamps its scrapes a second after the first does, with values that are a second older.
	// So its sample would look like a reset if it were shown right after the first's.
	secondPhase, secondDelay = 1000, 2000
)

type pair struct {
	w      *world
	host   string
	agents atomic.Pointer[rig.Nodes]
	// ends stop the replicas that are running.
	ends [2]func()

	mu sync.Mutex
	// sent and acknowledged have the samples of each series, from both replicas.
	sent, acknowledged [pairSeries][]series.Sample
}

// newPair starts both replicas with five minutes of history, and plans a query of their counters.
func newPair(w *world, agents ...*rig.Node) *pair {
	p := &pair{w: w, host: fmt.Sprint("pair-", len(w.Planned))}
	p.sendTo(agents...)
	w.Planned = append(w.Planned, p.increase())
	w.Install(w.Nodes)
	for replica := range p.ends {
		p.start(replica, time.Now().Add(-5*time.Minute))
	}
	p.awaitScrapes()
	w.Settle()
	return p
}

func (p *pair) increase() string {
	return fmt.Sprintf("sum(increase(paired_total{host=%q}[5m]))", p.host)
}

func (p *pair) sendTo(agents ...*rig.Node) { p.agents.Store(new(rig.Nodes(agents))) }

// start has a replica scrape from a time on.
func (p *pair) start(replica int, from time.Time) {
	ctx, cancel := context.WithCancel(p.w.T.Context())
	var queues sync.WaitGroup
	for series := range pairSeries {
		queues.Go(func() { p.send(ctx, replica, series, from) })
	}
	p.ends[replica] = func() {
		cancel()
		queues.Wait()
	}
	p.w.T.Cleanup(p.ends[replica])
}

// send is one queue. It sends all that is due in one request, and tries the agents in turn until one takes it.
func (p *pair) send(ctx context.Context, replica, all int, from time.Time) {
	name := labels.FromStrings("__name__", "paired_total", "__replica__", fmt.Sprint(replica), "host", p.host, "series", fmt.Sprint(all))
	next, turn := from.Truncate(pairInterval).Add(pairInterval).UnixMilli()+int64(replica*secondPhase), replica+all
	// The queues' delays differ, so that each replica is ahead on some series.
	delay := time.Duration((replica+all)%2) * 1500 * time.Millisecond
	for await.Sleep(ctx, time.Until(time.UnixMilli(next))+delay) {
		var samples []series.Sample
		for ; next <= time.Now().UnixMilli(); next += pairInterval.Milliseconds() {
			samples = append(samples, series.Sample{T: next, F: float64(next-int64(replica*secondDelay)) / 1000})
		}
		p.note(&p.sent[all], samples)
		for taken := false; !taken; {
			agents := *p.agents.Load()
			turn++
			taken = p.w.Write(agents[turn%len(agents)], series.Series{Labels: name, Samples: samples}).Taken()
			if taken {
				p.note(&p.acknowledged[all], samples)
			} else if !await.Sleep(ctx, 200*time.Millisecond) {
				return
			}
		}
	}
}

func (p *pair) note(list *[]series.Sample, samples []series.Sample) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*list = append(*list, samples...)
}

// awaitScrapes waits until every series has had a sample acknowledged that is three intervals from now.
func (p *pair) awaitScrapes() {
	p.w.T.Helper()
	wanted := time.Now().Add(3 * pairInterval).UnixMilli()
	p.w.Await("the pair's writes are acknowledged", func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		for all, samples := range p.acknowledged {
			if !slices.ContainsFunc(samples, func(s series.Sample) bool { return s.T >= wanted }) {
				return fmt.Errorf("series %d has had %d of %d samples acknowledged", all, len(samples), len(p.sent[all]))
			}
		}
		return nil
	})
}

// judge stops both replicas, and checks that they count once.
func (p *pair) judge() {
	var stopping sync.WaitGroup
	for _, end := range p.ends {
		stopping.Go(end) // Each waits for its last write. The other must not scrape on meanwhile.
	}
	stopping.Wait()
	t, interval := p.w.T, pairInterval.Milliseconds()
	p.w.Settle()
	stored, err := p.w.fromRaw(fmt.Sprintf("paired_total{host=%q}", p.host))
	p.w.Must(err)
	require.Len(t, stored, pairSeries, "the replicas must count once")
	for all := range pairSeries {
		want := map[string]string{"__name__": "paired_total", "host": p.host, "series": fmt.Sprint(all)}
		i := slices.IndexFunc(stored, func(s check.Series) bool { return assert.ObjectsAreEqual(want, s.Metric) })
		require.GreaterOrEqual(t, i, 0, "no series is %v", want)
		points := stored[i].Values
		for j, point := range points {
			require.True(t, mayShow(p.sent[all], points, point), "%v has %v, which was never sent", want, point)
			if j > 0 {
				require.GreaterOrEqual(t, point.V, points[j-1].V, "%v has a false reset at %d", want, point.T)
				require.InDelta(t, interval, point.T-points[j-1].T, secondPhase, "%v lacks a scrape, or has one twice, before %d", want, point.T)
			}
		}
		for _, sample := range p.acknowledged[all] {
			reach := interval
			if sample.T > points[len(points)-1].T { // Both stopped at once, and the leader may not have sent its last scrape.
				reach += secondPhase
			}
			near := func(point check.Point) bool { return max(point.T-sample.T, sample.T-point.T) <= reach }
			require.True(t, slices.ContainsFunc(points, near), "%v has nothing within an interval of the acknowledged sample at %d", want, sample.T)
		}
	}
	for series := range pairSeries {
		p.judgeEachReplica(series)
	}
	for back := 15 * time.Second; back < 3*time.Minute; back += 15 * time.Second {
		p.w.Must(p.w.agree(load.Instant(p.increase(), time.Now().Add(-back).Truncate(15*time.Second))))
	}
}

// mayShow reports whether a point is a sample that was sent. At a change of leader, one that is below the other replica's
// scrape just before it may have that scrape's value.
func mayShow(sent []series.Sample, shown []check.Point, point check.Point) bool {
	i := slices.IndexFunc(sent, func(s series.Sample) bool { return s.T == point.T })
	if i < 0 || sent[i].F > point.V {
		return false
	}
	ledBefore := slices.ContainsFunc(shown, func(p check.Point) bool { return p.T == point.T-pairInterval.Milliseconds() })
	return sent[i].F == point.V || !ledBefore && slices.Contains(sent, series.Sample{T: point.T - secondPhase, F: point.V})
}

// judgeEachReplica checks that the store has every sample of a series that was acknowledged, and none that was never sent.
func (p *pair) judgeEachReplica(all int) {
	copies, err := p.w.fromRaw(fmt.Sprintf(`paired_total{host=%q,series="%d",__replica__!=""}`, p.host, all))
	p.w.Must(err)
	require.Len(p.w.T, copies, len(p.ends))
	var stored []series.Sample
	for _, c := range copies {
		for _, point := range c.Values {
			stored = append(stored, series.Sample{T: point.T, F: point.V})
		}
	}
	require.Subset(p.w.T, stored, p.acknowledged[all])
	require.Subset(p.w.T, p.sent[all], stored)
}

// replicasDie kills each replica in turn, so one of them is the leader. It comes back without the scrapes that it missed.
func replicasDie(w *world, agents int) harm {
	p := newPair(w, w.all("agent")[:agents]...)
	return harm{begin: func() {}, mend: p.judge, during: func() {
		for replica := range p.ends {
			p.ends[replica]()
			p.awaitScrapes()
			p.start(replica, time.Now())
			p.awaitScrapes()
		}
	}}
}

// pairsAgentKilled has both replicas come back with a backlog.
func pairsAgentKilled(w *world) harm {
	agent := w.one("agent")
	p, h := newPair(w, agent), killed(w, agent)
	h.mend = func() {
		w.Boot(agent)
		p.awaitScrapes()
		p.judge()
	}
	return h
}

// pairsAgentReplaced has another agent take over.
func pairsAgentReplaced(w *world) harm {
	old := w.Make("agent", w.one("agent").Region)
	w.Boot(old)
	p := newPair(w, old)
	return harm{mend: p.judge, during: p.awaitScrapes, begin: func() {
		w.destroy(old)
		p.sendTo(w.one("agent"))
	}}
}
