package replicas

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	twins    bool
	// blind is one more than the index of the server that reaches no target, or 0.
	blind atomic.Int32

	mu sync.Mutex
	// scraped has each server's scrapes of each target, in order.
	scraped [][][]scraped
	// deaths are the moments at which each server was killed.
	deaths [][]int64
}

type scraped struct {
	at   int64
	page map[string]float64
}

const routes = 3

// newEstate starts servers whose targets are all in one group, or each in its own.
func newEstate(t *testing.T, seed uint64, c modelStory, oneGroup bool) *estate {
	n, targets, fails := cmp.Or(c.servers, 2), c.targets, c.fails
	m := &estate{fleet: emptyFleet(t, n, rand.NewPCG(seed, 3)), seed: seed, began: time.Now(), targets: targets, twins: c.twins}
	m.scraped, m.deaths = make([][][]scraped, n), make([][]int64, n)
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
			// No two scrapes of a target share a millisecond.
			s.phases = append(s.phases, time.Duration(int64(n)*m.rng.Int64N(m.interval.Milliseconds()/int64(n))+int64(i))*time.Millisecond)
		}
		if c.twins && i > 0 {
			s.phases = m.servers[0].phases
		}
		m.scraped[i] = make([][]scraped, targets)
		s.page = func(target int, at time.Time) map[string]float64 {
			page := map[string]float64{"up": 0}
			if m.blind.Load() != int32(i)+1 && (fails == nil || !fails(m, i, target, at)) {
				if c.twins {
					page = m.evaluate(target, at.Add(-m.interval*time.Duration((i+int(seed))%n)/4))
				} else if page = m.page(target, at); seed%2 == 0 { // A sender may drop this series, or some of those that it counts.
					page["scrape_samples_post_metric_relabeling"] = float64(len(page) - 1)
				}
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

// evaluate is page for a rule.
func (m *estate) evaluate(target int, at time.Time) map[string]float64 {
	page := m.page(target, at)
	maps.DeleteFunc(page, func(name string, _ float64) bool { return name == "up" || strings.HasPrefix(name, "state") })
	page[fmt.Sprint("job:state,is=", m.spell(0, target, at, 2, 6)%3)] = 1
	return page
}

func histogram(route int) []string {
	return []string{fmt.Sprint("h_bucket,le=1,route=", route), fmt.Sprint("h_bucket,le=+Inf,route=", route), fmt.Sprint("h_count,route=", route)}
}

func (m *estate) some(most time.Duration) time.Duration {
	return time.Duration(m.rng.Int64N(most.Milliseconds())) * time.Millisecond
}

// hangOnce holds up one of a server's queues for as long as Prometheus waits for an answer.
func (m *estate) hangOnce(server int) {
	m.servers[server].mu.Lock()
	defer m.servers[server].mu.Unlock()
	m.servers[server].hungUntil = time.Now().Add(35 * time.Second)
}

// view is what the store has of one target, from when both servers ran until all was sent.
type view struct {
	*estate
	target   int
	runs     map[string][]rawclient.Sample
	from, to int64
	// reach is how far from an acknowledged sample the one that stands for it may be.
	reach int64
	// wrong has the first instance of each kind of wrong answer.
	wrong map[string]string
}

// judge ends the story. It returns the kinds of wrong answer that the store gives, each with an instance.
// A target may have some more scrapes stored than one server made.
func (m *estate) judge(c modelStory) map[string]string {
	from, to, wrong := m.began.Add(4*m.interval+patience).UnixMilli(), time.Now().UnixMilli(), map[string]string{}
	time.Sleep(3*m.interval + 3*patience)
	for _, kill := range m.kill {
		kill()
	}
	m.killAgent()
	m.tb.Log("leaders:", m.saved, "interval:", m.interval, "queues:", m.servers[0].queues, m.servers[1].queues)
	for target := range m.targets {
		v := view{m, target, map[string][]rawclient.Sample{}, from, to, m.interval.Milliseconds() - 1, wrong}
		if c.twins {
			v.reach++
		}
		sets := [][]string{append(histogram(0), "errors_total", "requests_total")}
		for route := 1; route < routes; route++ {
			sets = append(sets, histogram(route))
		}
		states := []string{"job:state,is=0", "job:state,is=1", "job:state,is=2"}
		if !c.twins {
			states = []string{"state,is=0", "state,is=1", "state,is=2"}
		}
		for _, name := range slices.Concat(slices.Concat(sets...), states, []string{"up"}) {
			v.runs[name] = m.read(m.servers[0].seriesOf(target, name))
			v.checkSeries(name)
		}
		for _, set := range sets {
			v.checkTogether(set)
		}
		if v.checkState(states); c.steadyUp {
			v.checkUp()
		}
		stored := len(slices.DeleteFunc(slices.Clone(v.runs["errors_total"]), func(s rawclient.Sample) bool { return s.Stale() || s.T < from || s.T > to }))
		if most := int((to-from)/m.interval.Milliseconds()) + 1 + c.extra; stored > most {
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
				fmt.Fprintf(&text, " %s%c%d", map[bool]string{true: "-"}[s.Stale()], 'a'+v.senderOf(s.T), s.T-epoch)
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
	for _, scrapes := range v.scraped {
		for _, s := range scrapes[v.target] {
			if v.from <= s.at && s.at <= v.to {
				times = append(times, s.at)
			}
		}
	}
	return slices.Sorted(slices.Values(times))
}

func (v view) senderOf(at int64) int {
	return max(0, slices.IndexFunc(v.scraped, func(scrapes [][]scraped) bool {
		return slices.ContainsFunc(scrapes[v.target], func(s scraped) bool { return s.at == at })
	}))
}

// reaching returns how many servers reach the target at a time.
func (v view) reaching(at int64) (n int) {
	for _, page := range v.pages(at) {
		n += int(page["up"])
	}
	return n
}

// pages returns each server's last page at a time.
func (v view) pages(at int64) []map[string]float64 {
	pages := make([]map[string]float64, len(v.servers))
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
	return slices.ContainsFunc(v.deaths[v.senderOf(at)], func(death int64) bool { return at <= death && death-at < (2*patience).Milliseconds() })
}

// followsCut reports whether a query at a time may get such a scrape.
func (v view) followsCut(at int64) bool {
	return slices.ContainsFunc(slices.Concat(v.deaths...), func(death int64) bool {
		return death-at < (2*patience).Milliseconds() && at-death < 2*v.interval.Milliseconds()
	})
}

func (v view) checkSeries(name string) {
	live := slices.DeleteFunc(slices.Clone(v.runs[name]), rawclient.Sample.Stale)
	for _, server := range v.servers {
		for _, s := range server.acknowledged[server.seriesOf(v.target, name).String()] {
			near := func(o rawclient.Sample) bool { return max(o.T-s.T, s.T-o.T) <= v.reach }
			if !s.Stale() && !slices.ContainsFunc(live, near) {
				v.fail("nothing stands for an acknowledged sample", s.T, name)
			}
		}
	}
	for _, at := range v.moments() {
		has := len(slices.DeleteFunc(v.pages(at), func(page map[string]float64) bool { _, has := page[name]; return !has }))
		if _, shown := v.shown(name, at); (shown && has == 0 || !shown && has == len(v.servers)) && !v.followsCut(at) {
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
			case first.F != other.F && !v.followsCut(at):
				v.fail("a scrape has values of two servers", at, set...)
			}
		}
	}
}

func (v view) checkState(states []string) {
	for _, at := range v.moments() {
		if v.twins {
			at++ // In the millisecond of an evaluation a state that only one server has yet counts too.
		}
		live := len(slices.DeleteFunc(slices.Clone(states), func(name string) bool { _, shown := v.shown(name, at); return !shown }))
		if !v.followsCut(at) && (live > 1 || live == 0 && v.reaching(at) == len(v.servers)) {
			v.fail(map[bool]string{true: "a target has two states", false: "a target has no state"}[live > 1], at, states...)
		}
	}
}

func (v view) checkUp() {
	for _, at := range v.moments() {
		since := at - 4*v.interval.Milliseconds() - patience.Milliseconds()
		if up, _ := v.shown("up", at); up.F != 1 && v.reaching(at) > 0 && v.reaching(since) == v.reaching(at) {
			v.fail("a target is down that a server reaches", at, "up")
		}
	}
}

type modelStory struct {
	targets int
	// servers is 2 unless it is set.
	servers int
	// twins gives all servers the same times, and no two the same values, as with rules.
	twins bool
	// steadyUp means that `up` must be 1 once a server has reached the target for a while.
	steadyUp bool
	fails    func(m *estate, server, target int, at time.Time) bool
	// fault happens twice, and is given each server in turn.
	fault func(m *estate, server int)
	extra int
}

func (c modelStory) run(t *testing.T, seed uint64) {
	m := newEstate(t, seed, c, seed%4 != 3)
	for server := range m.servers {
		time.Sleep(8*m.interval + 2*patience + m.some(m.interval))
		if c.fault != nil {
			t.Log("a fault begins at", time.Now().UnixMilli()-epoch)
			c.fault(m, server)
			t.Log("and ends at", time.Now().UnixMilli()-epoch)
		}
	}
	time.Sleep(6*m.interval + 2*patience)
	wrong := m.judge(c)
	for _, kind := range slices.Sorted(maps.Keys(wrong)) {
		assert.Fail(t, kind, wrong[kind])
	}
}

func TestATargetLooksAsOnOneOfTheServers(t *testing.T) {
	for name, c := range modelStories() {
		t.Run(name, func(t *testing.T) { forSeeds(t, c.run) })
	}
}

func modelStories() map[string]modelStory {
	const many = 1000
	return map[string]modelStory{
		"no fault":     {targets: 4},
		"many targets": {targets: 40},
		"scrapes fail now and then": {targets: 4, extra: many, fails: func(m *estate, server, target int, at time.Time) bool {
			return m.spell(10+server, target, at, 0.5, 1.5)%13 == 12
		}},
		"targets are down now and then": {targets: 4, extra: 4, fails: func(m *estate, _, target int, at time.Time) bool {
			return m.spell(10, target, at, 2, 6)%3 == 0
		}},
		"each server loses another target": {targets: 4, extra: 3, fails: func(m *estate, server, target int, at time.Time) bool {
			return server == target && at.Sub(m.began) > 8*m.interval
		}},
		"each server in turn loses all targets": {targets: 12, extra: 8, steadyUp: true, fault: func(m *estate, server int) {
			m.blind.Store(int32(server) + 1)
			time.Sleep(10*m.interval + patience)
			m.blind.Store(0)
		}},
		"three servers":                {targets: 4, servers: 3},
		"five servers":                 {targets: 4, servers: 5},
		"one of three servers hangs":   {targets: 4, servers: 3, extra: 9, fault: func(m *estate, server int) { m.pause(server, m.some(time.Minute)) }},
		"a request hangs":              {targets: 4, extra: 6, fault: (*estate).hangOnce},
		"rules":                        {targets: 4, twins: true},
		"a request of the rules hangs": {targets: 4, twins: true, fault: (*estate).hangOnce},
		"a server hangs":               {targets: 4, extra: 6, fault: func(m *estate, server int) { m.pause(server, m.some(time.Minute)) }},
		"a server is killed": {targets: 4, extra: 2, fault: func(m *estate, server int) {
			m.kill[server]()
			m.deaths[server] = append(m.deaths[server], time.Now().UnixMilli())
			time.Sleep(m.some(time.Minute))
			m.start(server)
		}},
		"the agent is killed": {targets: 4, fault: func(m *estate, _ int) {
			m.killAgent()
			time.Sleep(m.some(20 * time.Second))
			m.startAgent()
		}},
		"it is killed as a server hangs": {targets: 4, extra: 6, fault: func(m *estate, server int) {
			hang := patience + m.some(2*m.interval)
			m.pause(server, hang)
			time.Sleep(hang)
			m.killAgent()
			time.Sleep(m.some(2 * time.Second))
			m.startAgent()
		}},
		"the store is down": {targets: 4, fault: func(m *estate, _ int) {
			m.storeDown.Store(true)
			time.Sleep(m.some(time.Minute))
			m.storeDown.Store(false)
		}},
		"another agent takes over": {targets: 4, fault: func(m *estate, _ int) {
			m.killAgent()
			time.Sleep(2 * time.Minute)
			m.takeOver()
			m.startAgent()
		}},
		"it does so after the lead has passed behind a partition": {targets: 4, extra: 8, fault: func(m *estate, server int) {
			m.cutOffAt(time.Now())
			m.pause(server, 35*time.Second)
			time.Sleep(50 * time.Second)
			m.killAgent()
			time.Sleep(2 * time.Minute)
			m.takeOver()
			m.startAgent()
		}},
		"the agent is upgraded": {targets: 4, fault: func(m *estate, _ int) {
			m.killAgent()
			time.Sleep(m.some(20 * time.Second))
			m.upgrade()
			m.startAgent()
		}},
	}
}
