package replicas

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// newBusyPair starts two servers with four queues. Some of their targets stamp their samples, and all have the output of some groups of rules.
func newBusyPair(t *testing.T, seed uint64, targets, stamping, ruleGroups int, churn bool) *estate {
	m := &estate{fleet: emptyFleet(t, 2, rand.NewPCG(seed, 5)), seed: seed, began: time.Now(), targets: targets}
	m.interval = []time.Duration{10 * time.Second, 15 * time.Second, 30 * time.Second}[seed%3]
	m.write = func([]rawclient.Series) error { time.Sleep(3 * time.Millisecond); return nil }
	m.startAgent()
	var evaluations []time.Duration
	for range ruleGroups {
		phase := m.some(m.interval)
		for range targets {
			evaluations = append(evaluations, phase)
		}
	}
	for i := range m.servers {
		s := &server{name: fmt.Sprint(i), interval: m.interval, instances: targets, queues: 4, batch: 40, send: m.send, acknowledged: map[string][]rawclient.Sample{}}
		for range targets {
			s.phases = append(s.phases, m.some(m.interval))
		}
		s.phases = append(s.phases, evaluations...)
		s.page = func(target int, at time.Time) map[string]float64 {
			if group := target / targets; group > 0 {
				seen := at.Add(-(at.Sub(m.began) + m.interval - s.phases[target%targets]) % m.interval)
				v := seen.Sub(m.began).Seconds()
				page := map[string]float64{
					fmt.Sprint("instance:errors:", group): v, fmt.Sprint("instance:requests:", group): v,
					fmt.Sprint("ALERTS,group=", group, ",is=", m.spell(20, target, seen, 2, 8)): 1,
				}
				for i := 0; churn && i < 8; i++ {
					page[fmt.Sprint("route:seconds_bucket,le=", i%4, ",route=", int(v/m.interval.Seconds()/2)+i/4)] = v
				}
				return page
			}
			page := m.page(target, at)
			if target >= stamping {
				return page
			}
			for container := range 6 {
				period := int64(10_000 + 1700*container + target)
				for _, name := range []string{"stamped_cpu", "stamped_memory"} {
					page[fmt.Sprint(name, ",id=", container, "-", m.spell(30+container, target, at, 4, 10))] = float64(at.UnixMilli() / period * period)
				}
			}
			return page
		}
		m.servers[i] = s
		m.start(i)
	}
	return m
}

type busyStory struct {
	stamping, ruleGroups int
	// late is how long the next `up` may be overdue.
	late time.Duration
	// churn gives the rules histograms that come and go.
	churn bool
}

var busyStories = map[string]busyStory{"stamps": {4, 0, longestHold + 5*time.Second, false}, "rules": {0, 2, patience, false}, "both": {4, 2, patience, false}}

// A request that is held also holds up its queue. If each replica leads some groups, they can come to wait for each other.
func TestAPairWithNoFaultKeepsUp(t *testing.T) {
	for name, c := range busyStories {
		t.Run(name, func(t *testing.T) { forSeeds(t, c.run) })
	}
}

func (c busyStory) run(t *testing.T, seed uint64) {
	const targets = 12
	m := newBusyPair(t, seed, targets, c.stamping, c.ruleGroups, c.churn)
	defer m.killAgent()
	defer m.kill[0]()
	defer m.kill[1]()
	time.Sleep(8 * m.interval)
	for range 14 * m.interval / (5 * time.Second) {
		time.Sleep(5 * time.Second)
		for target := range targets {
			up := m.read(nameOf(target, "up"))
			require.LessOrEqual(t, time.Since(time.UnixMilli(up[len(up)-1].T)), m.interval+c.late, "the store is behind")
		}
	}
	for target := range targets {
		m.requireAlike(nameOf(target, "errors_total"), nameOf(target, "requests_total"))
		m.requireAlike(nameOf(target, "instance:errors:1"), nameOf(target, "instance:requests:1"))
	}
}

// requireAlike checks that two series with equal values have the same samples, and that those of both servers lie close together
// at most where the lead has passed. It leaves out the time in which the interval is not yet known, and the samples that may be on their way.
func (m *estate) requireAlike(one, other labels.Labels) {
	settled := func(series labels.Labels) []rawclient.Sample {
		from, to := m.began.Add(4*m.interval).UnixMilli(), time.Now().Add(-2*longestHold).UnixMilli()
		return slices.DeleteFunc(m.read(series), func(s rawclient.Sample) bool { return s.T <= from || s.T > to })
	}
	run, crowded := settled(one), 0
	require.Equal(m.tb, run, settled(other))
	for i := 1; i < len(run); i++ {
		if run[i].T-run[i-1].T < m.interval.Milliseconds() {
			crowded++
		}
	}
	require.LessOrEqual(m.tb, crowded, 2, "both servers' scrapes are stored: %v", run)
}
