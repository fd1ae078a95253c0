package replicas

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// estate is a fleet whose targets' series come and go. It keeps all that each server has scraped, and judges the store by that:
// at each moment a target must look as it does on one of the servers.
type estate struct {
	*fleet
	seed     uint64
	interval time.Duration
	began    time.Time
	targets  int

	mu sync.Mutex
	// scraped has each server's scrapes of each target, in order.
	scraped [2][][]scraped
	// deaths are the moments at which each server was killed.
	deaths [2][]int64
}

type scraped struct {
	at   int64
	page map[string]float64
}

const routes = 3

// newEstate starts a pair whose targets are all in one group, or each in its own.
func newEstate(t *testing.T, seed uint64, targets int, oneGroup bool, fails func(*estate, int, int, time.Time) bool) *estate {
	m := &estate{fleet: &fleet{bench: newBench(t), rng: rand.New(rand.NewPCG(seed, 3))}, seed: seed, began: time.Now(), targets: targets}
	m.interval = []time.Duration{5 * time.Second, 15 * time.Second, time.Minute}[seed%3]
	m.write = func([]rawclient.Series) error { time.Sleep(3 * time.Millisecond); return nil }
	m.startAgent()
	for i := range m.servers {
		s := &server{
			name: fmt.Sprint(i), interval: m.interval, queues: 1 + m.rng.IntN(4), batch: 5 + m.rng.IntN(10*targets), send: m.send,
			acknowledged: map[string][]rawclient.Sample{},
		}
		if oneGroup {
			s.host = "all"
		}
		for range targets {
			// No two scrapes of a target share a millisecond, so a sample's time says whose it is.
			s.phases = append(s.phases, time.Duration(2*m.rng.Int64N(m.interval.Milliseconds()/2)+int64(i))*time.Millisecond)
		}
		m.scraped[i] = make([][]scraped, targets)
		s.page = func(target int, at time.Time) map[string]float64 {
			page := map[string]float64{"up": 0}
			if fails == nil || !fails(m, i, target, at) {
				page = m.page(target, at)
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			m.scraped[i][target] = append(m.scraped[i][target], scraped{at.UnixMilli(), page})
			return page
		}
		m.servers[i] = s
		m.start(i)
	}
	return m
}

// spell numbers the spells of something that changes after a random number of intervals, between two bounds.
func (m *estate) spell(what, target int, at time.Time, least, most float64) (n int) {
	rng := rand.New(rand.NewPCG(m.seed, uint64(what<<16+target)))
	for left := float64(at.Sub(m.began)) / float64(m.interval); left >= 0; n++ {
		left -= least + (most-least)*rng.Float64()
	}
	return n
}

// page has two counters, a state that can last under an interval, a histogram that stays, and some that come and go.
func (m *estate) page(target int, at time.Time) map[string]float64 {
	v := at.Sub(m.began).Seconds()
	page := map[string]float64{"up": 1, "errors_total": v, "requests_total": v, fmt.Sprint("state,is=", m.spell(0, target, at, 0.3, 4)%3): 1}
	for route := range routes {
		if route == 0 || m.spell(route, target, at, 2, 8)%2 == 0 {
			for _, name := range histogram(route) {
				page[name] = v
			}
		}
	}
	return page
}

func histogram(route int) []string {
	return []string{fmt.Sprint("h_bucket,le=1,route=", route), fmt.Sprint("h_bucket,le=+Inf,route=", route), fmt.Sprint("h_count,route=", route)}
}

func (m *estate) some(most time.Duration) time.Duration {
	return time.Duration(m.rng.Int64N(most.Milliseconds())) * time.Millisecond
}

// view is what the store has of one target, from when both servers ran until all was sent.
type view struct {
	*estate
	target   int
	runs     map[string][]rawclient.Sample
	from, to int64
	// wrong has the first instance of each kind of wrong answer.
	wrong map[string]string
}

// judge ends the story. It returns the kinds of wrong answer that the store gives, each with an instance.
// A target may have some more scrapes stored than one server made.
func (m *estate) judge(extra int) map[string]string {
	from, to, wrong := m.began.Add(4*m.interval+patience).UnixMilli(), time.Now().UnixMilli(), map[string]string{}
	time.Sleep(3*m.interval + 3*patience)
	m.kill[0]()
	m.kill[1]()
	m.killAgent()
	m.tb.Log("leaders:", m.saved, "interval:", m.interval, "queues:", m.servers[0].queues, m.servers[1].queues)
	for target := range m.targets {
		v := view{m, target, map[string][]rawclient.Sample{}, from, to, wrong}
		sets := [][]string{append(histogram(0), "errors_total", "requests_total")}
		for route := 1; route < routes; route++ {
			sets = append(sets, histogram(route))
		}
		states := []string{"state,is=0", "state,is=1", "state,is=2"}
		for _, name := range slices.Concat(slices.Concat(sets...), states, []string{"up"}) {
			v.runs[name] = m.read(m.servers[0].seriesOf(target, name))
			v.checkSeries(name)
		}
		for _, set := range sets {
			v.checkTogether(set)
		}
		v.checkState(states)
		stored := len(slices.DeleteFunc(slices.Clone(v.runs["errors_total"]), func(s rawclient.Sample) bool { return s.Stale() || s.T < from || s.T > to }))
		if most := int((to-from)/m.interval.Milliseconds()) + 1 + extra; stored > most {
			v.fail("both servers' scrapes are stored", 0, "errors_total")
		}
	}
	return wrong
}

// fail notes a wrong answer, with the samples around its time. Each has its sender, and a marker has a minus.
func (v view) fail(kind string, at int64, names ...string) {
	if v.wrong[kind] != "" {
		return
	}
	near := func(t int64) bool { return at == 0 || max(t-at, at-t) < 3*v.interval.Milliseconds() }
	var text strings.Builder
	fmt.Fprintf(&text, "target %d at %d", v.target, at-epoch)
	for _, name := range names {
		fmt.Fprintf(&text, "\n%26s:", name)
		for _, s := range v.runs[name] {
			if near(s.T) {
				fmt.Fprintf(&text, " %s%c%d", map[bool]string{true: "-"}[s.Stale()], 'a'+s.T%2, s.T-epoch)
			}
		}
		text.WriteString("\n" + strings.Repeat(" ", 20) + "scraped:")
		for i := range v.scraped {
			for _, s := range v.scraped[i][v.target] {
				if _, has := s.page[name]; near(s.at) {
					fmt.Fprintf(&text, " %s%c%d", map[bool]string{false: "-"}[has], 'a'+i, s.at-epoch)
				}
			}
		}
	}
	v.wrong[kind] = text.String()
}

// moments are those at which a server or the store may change.
func (v view) moments() (times []int64) {
	for _, s := range slices.Concat(v.scraped[0][v.target], v.scraped[1][v.target]) {
		if v.from <= s.at && s.at <= v.to {
			times = append(times, s.at)
		}
	}
	return slices.Sorted(slices.Values(times))
}

// pages returns each server's last page at a time.
func (v view) pages(at int64) (pages [2]map[string]float64) {
	for i := range pages {
		for _, s := range v.scraped[i][v.target] {
			if s.at <= at {
				pages[i] = s.page
			}
		}
	}
	return pages
}

// shown returns the sample that a query gets at a time.
func (v view) shown(name string, at int64) (rawclient.Sample, bool) {
	run := v.runs[name]
	if i, _ := rawclient.Find(run, at+1); i > 0 && !run[i-1].Stale() && at-run[i-1].T < maxInterval {
		return run[i-1], true
	}
	return rawclient.Sample{}, false
}

// mayBeCut reports whether a time is of a scrape that its server may have been killed in the middle of sending.
func (v view) mayBeCut(at int64) bool {
	return slices.ContainsFunc(v.deaths[at%2], func(death int64) bool { return at <= death && death-at < (2*patience).Milliseconds() })
}

// followsCut reports whether a query at a time may get such a scrape.
func (v view) followsCut(at int64) bool {
	return slices.ContainsFunc(slices.Concat(v.deaths[:]...), func(death int64) bool {
		return death-at < (2*patience).Milliseconds() && at-death < 2*v.interval.Milliseconds()
	})
}

func (v view) checkSeries(name string) {
	live := slices.DeleteFunc(slices.Clone(v.runs[name]), rawclient.Sample.Stale)
	for _, server := range v.servers {
		for _, s := range server.acknowledged[server.seriesOf(v.target, name).String()] {
			near := func(o rawclient.Sample) bool { return max(o.T-s.T, s.T-o.T) < v.interval.Milliseconds() }
			if !s.Stale() && !slices.ContainsFunc(live, near) {
				v.fail("nothing stands for an acknowledged sample", s.T, name)
			}
		}
	}
	for _, at := range v.moments() {
		pages := v.pages(at)
		_, a := pages[0][name]
		_, b := pages[1][name]
		if _, shown := v.shown(name, at); a == b && shown != a && !v.followsCut(at) {
			v.fail(map[bool]string{true: "a series is live that neither server has", false: "a series is absent that both servers have"}[shown], at, name)
		}
	}
}

// checkTogether checks that some series have the samples of the same scrapes, and end together.
func (v view) checkTogether(set []string) {
	for _, at := range v.moments() {
		first, live := v.shown(set[0], at)
		for _, name := range set[1:] {
			switch other, isLive := v.shown(name, at); {
			case v.followsCut(at) && (live != isLive || v.mayBeCut(max(first.T, other.T))):
			case live != isLive:
				v.fail("a part of a histogram has ended", at, set...)
			case first.T != other.T:
				v.fail("a scrape is stored in part", at, set...)
			}
		}
	}
}

func (v view) checkState(states []string) {
	for _, at := range v.moments() {
		live := len(slices.DeleteFunc(slices.Clone(states), func(name string) bool { _, shown := v.shown(name, at); return !shown }))
		if pages := v.pages(at); !v.followsCut(at) && (live > 1 || live == 0 && pages[0]["up"] == 1 && pages[1]["up"] == 1) {
			v.fail(map[bool]string{true: "a target has two states", false: "a target has no state"}[live > 1], at, states...)
		}
	}
}

type modelStory struct {
	targets int
	fails   func(m *estate, server, target int, at time.Time) bool
	// fault happens twice, and is given each server in turn.
	fault func(m *estate, server int)
	extra int
}

func (c modelStory) run(t *testing.T, seed uint64) {
	m := newEstate(t, seed, c.targets, seed%4 != 3, c.fails)
	for server := range m.servers {
		time.Sleep(8*m.interval + 2*patience + m.some(m.interval))
		if c.fault != nil {
			t.Log("a fault begins at", time.Now().UnixMilli()-epoch)
			c.fault(m, server)
			t.Log("and ends at", time.Now().UnixMilli()-epoch)
		}
	}
	time.Sleep(6*m.interval + 2*patience)
	wrong := m.judge(c.extra)
	for _, kind := range slices.Sorted(maps.Keys(wrong)) {
		assert.Fail(t, kind, wrong[kind])
	}
}

func TestATargetLooksAsOnOneOfTheServers(t *testing.T) {
	const many = 1000
	for name, c := range map[string]modelStory{
		"no fault":     {targets: 4},
		"many targets": {targets: 40},
		"scrapes fail now and then": {targets: 4, extra: many, fails: func(m *estate, server, target int, at time.Time) bool {
			return m.spell(10+server, target, at, 0.5, 1.5)%13 == 12
		}},
		"targets are down now and then": {targets: 4, extra: 4, fails: func(m *estate, _, target int, at time.Time) bool {
			return m.spell(10, target, at, 2, 6)%3 == 0
		}},
		"a server hangs": {targets: 4, extra: 6, fault: func(m *estate, server int) { m.pause(server, m.some(time.Minute)) }},
		"a server is killed": {targets: 4, extra: 2, fault: func(m *estate, server int) {
			m.kill[server]()
			m.deaths[server] = append(m.deaths[server], time.Now().UnixMilli())
			time.Sleep(m.some(time.Minute))
			m.start(server)
		}},
		"the store is down": {targets: 4, fault: func(m *estate, _ int) {
			m.storeDown.Store(true)
			time.Sleep(m.some(time.Minute))
			m.storeDown.Store(false)
		}},
	} {
		t.Run(name, func(t *testing.T) { forSeeds(t, c.run) })
	}
}
