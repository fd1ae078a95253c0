package pairs

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	// length is that of a story.
	length = 36 * minute
	// targets is how many each server scrapes.
	targets = 4
	// all stands for every target or queue.
	all = -1
	// statePlace is the index of the metric "state" in a page.
	statePlace = 5
)

// fault lasts from one time to another. It is of target or queue n, or of all.
type fault struct {
	from, to int64
	n        int
}

func (f fault) has(t int64, n int) bool { return f.from <= t && t < f.to && (f.n == all || f.n == n) }

func anyHas(faults []fault, t int64, n int) bool {
	return slices.ContainsFunc(faults, func(f fault) bool { return f.has(t, n) })
}

// world is the targets, and the Prometheus servers that scrape them.
type world struct {
	*rand.Rand
	scrape, eval, evalPhase, shift int64
	queues                         int
	servers                        []*server
	// paths makes two targets share each instance, and hostRules adds rules that keep `instance`.
	paths, hostRules bool
	// stamps adds a metric with its own timestamps, and rulesApart has each server evaluate its rules at other times.
	stamps, dropUp, rulesApart bool
	// At relabel the targets get a new label.
	upgrade, relabel int64
	// reboots are the targets' own.
	reboots []fault
}

// point is a line of a page. It has at most one label of its own.
type point struct {
	name, key, value string
	v                float64
	stamp            int64
}

// page is what target k shows at a time, or nil if it is down.
func (w *world) page(k int, now int64) []point {
	if anyHas(w.reboots, now, k) {
		return nil
	}
	base, born := 100000.0, int64(0)
	for _, r := range w.reboots {
		if r.n == k && now >= r.to {
			base, born = 30, max(born, r.to)
		}
	}
	t := float64(now+w.shift)/1000 + 13*float64(k)
	age := float64(now-born) / 1000
	left := 10 * math.Floor(base+5*age+20*math.Sin(t/7))
	right := 10 * math.Floor(base+5*age+20*math.Sin(t/5))
	state := int(t)/100*2 + int(t)%100/94 // Every other value lasts 6 s.
	page := []point{
		{name: "left_total", v: left},
		{name: "right_total", v: right},
		{name: "requests_total", v: left + right},
		{name: "errors_total", v: (left + right) / 10},
		{name: "load", v: 50 + 40*math.Sin(t/40)},
		{name: "state", key: "v", value: strconv.Itoa(state), v: 1},
	}
	if k%2 == 0 || int(t)%400 < 330 { // Some histograms come and go.
		for _, le := range []string{"0.005", "10.0", "+Inf"} {
			page = append(page, point{name: "lat_bucket", key: "le", value: le, v: left + right})
		}
	}
	if w.stamps {
		stamp := now/10_000*10_000 - now/10_000*7919%3000
		page = append(page, point{name: "stamped_total", v: 100000 + float64(stamp/1000), stamp: stamp})
	}
	return page
}

// play runs a story.
func play(s story, seed uint64) Trace {
	w := &world{
		Rand:   rand.New(rand.NewPCG(seed, 1)),
		scrape: 15 * second, eval: 15 * second, queues: 4,
		servers: []*server{{name: "a"}, {name: "b"}},
	}
	s.set(w, w.servers[0], w.servers[1], 10*minute+w.Int64N(3*minute))
	w.evalPhase = w.Int64N(w.eval)
	w.shift = w.Int64N(400 * second)

	trace := Trace{Truth: w.run(&server{}), From: 2 * minute, To: length - 3*minute, Scrape: w.scrape, Eval: w.eval, Upgrade: w.upgrade}
	for _, s := range w.servers {
		trace.Sent = append(trace.Sent, w.run(s)...)
		trace.Skew = max(trace.Skew, s.skew, -s.skew)
	}
	if first := w.servers[len(w.servers)-1].first; first > 0 {
		trace.Truth = append(trace.Truth, w.run(&server{first: first})...)
	}
	slices.SortStableFunc(trace.Sent, func(a, b Sent) int { return cmp.Compare(a.At, b.At) })
	return trace
}
