package pairs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// server is a Prometheus server and its faults.
type server struct {
	name string
	// first is its first target. Another pair has others.
	first int
	skew  int64
	stops []stop
	// It cannot reach the targets of blind, the queues of stalls send nothing, and in pauses it does nothing at all.
	blind, stalls, pauses []fault
}

// stop is a time in which a server is down. A kill loses its queues, and it may come back with an empty disk or a new name.
type stop struct {
	from, to            int64
	kill, empty, rename bool
}

// rules stands in an event for the evaluation of rules, in place of a target.
const rules = -1

type event struct {
	t      int64
	target int
}

type scrape struct {
	t    int64
	page []point
}

// run is a server at work. It has Prometheus's staleness markers, its loss of them at a restart, its rules and its queues.
type run struct {
	*world
	server
	now int64
	// salt spreads series over queues, and flushes has the phase of each queue.
	salt    uint64
	flushes []int
	// disk has each target's last scrape. Ghosts are those from before a restart, whose series nothing ends.
	disk, ghosts map[int]scrape
	scraped      map[int]bool
	// exposed has the series of each target's last event, and showing those of the present one.
	exposed map[int]map[string]labels.Labels
	showing map[string]labels.Labels
	// newest has the last timestamp of each stamped series.
	newest map[string]int64
	sent   []Sent
}

// run plays one server.
func (w *world) run(s *server) []Sent {
	events := w.schedule(s)
	r := &run{
		world: w, server: *s, salt: w.Uint64(), flushes: w.Perm(5000),
		disk: map[int]scrape{}, scraped: map[int]bool{}, exposed: map[int]map[string]labels.Labels{}, newest: map[string]int64{},
	}
	r.stops = slices.SortedFunc(slices.Values(s.stops), func(a, b stop) int { return cmp.Compare(a.from, b.from) })
	for _, e := range events {
		r.now = e.t
		for len(r.stops) > 0 && r.stops[0].to <= e.t {
			r.restart(r.stops[0])
			r.stops = r.stops[1:]
		}
		if len(r.stops) > 0 && r.stops[0].from <= e.t || anyHas(r.pauses, e.t, 0) {
			continue
		}
		r.showing = map[string]labels.Labels{}
		if e.target != rules {
			r.scrapeTarget(r.first + e.target)
		} else if e.t > w.scrape { // so that the first sums are whole
			r.evaluateRules()
		}
		for _, key := range slices.Sorted(maps.Keys(r.exposed[e.target])) {
			if _, still := r.showing[key]; !still {
				r.send(r.exposed[e.target][key], e.t+r.skew, math.Float64frombits(value.StaleNaN))
			}
		}
		r.exposed[e.target] = r.showing
	}
	return r.sent
}

func (w *world) schedule(s *server) []event {
	var events []event
	for target := rules; target < targets; target++ {
		interval, phase := w.scrape, w.Int64N(w.scrape)
		if target == rules {
			interval, phase = w.eval, w.evalPhase+w.eval-s.skew
			if w.rulesApart {
				phase = w.Int64N(w.eval)
			}
		}
		for t := phase; t < length; t += interval {
			events = append(events, event{t, target})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.t, b.t) })
	return events
}

func (r *run) restart(how stop) {
	clear(r.exposed)
	clear(r.scraped)
	if how.empty {
		clear(r.disk)
	}
	r.ghosts = maps.Clone(r.disk)
	if how.rename {
		r.name = fmt.Sprintf("%c%s", 'a'+r.IntN(26), r.name)
	}
}

// send puts a sample in its series' queue, which flushes every 5 s.
func (r *run) send(name labels.Labels, t int64, v float64) {
	queue := int((name.Hash() ^ r.salt) * 0x9E3779B97F4A7C15 >> 40 % uint64(r.queues))
	phase := int64(r.flushes[queue])
	at := r.now + 5000 - (r.now+minute+phase)%5000
	for _, stall := range slices.Concat(r.stalls, r.pauses) {
		if stall.has(at, queue) {
			at = stall.to + phase/5
		}
	}
	if len(r.stops) > 0 && at > r.stops[0].from && r.stops[0].kill {
		return
	}
	r.sent = append(r.sent, Sent{Labels: name, Replica: r.name, Sample: series.Sample{T: t, F: v}, At: at})
}

// show sends a point with more labels.
func (r *run) show(p point, more ...string) {
	pairs := append([]string{"__name__", p.name, "cluster", "eu"}, more...)
	if p.key != "" {
		pairs = append(pairs, p.key, p.value)
	}
	name := labels.FromStrings(pairs...)
	key := string(name.Bytes(nil))
	if p.stamp == 0 {
		r.showing[key] = name
		r.send(name, r.now+r.skew, p.v)
	} else if p.stamp > r.newest[key] {
		r.newest[key] = p.stamp
		r.send(name, p.stamp, p.v)
	}
}

func (r *run) targetLabels(k int) []string {
	instance := k
	if r.paths {
		instance = k / 2
	}
	pairs := []string{"job", "app", "instance", fmt.Sprint("t", instance), "name", fmt.Sprint("t", k)}
	if r.relabel > 0 && r.now >= r.relabel {
		pairs = append(pairs, "zone", "new")
	}
	return pairs
}

func (r *run) scrapeTarget(k int) {
	page := r.page(k, r.now+r.Int64N(200))
	if anyHas(r.blind, r.now, k) {
		page = nil
	}
	if old := r.ghosts[k].page; !r.scraped[k] && old != nil && page != nil && old[statePlace] == page[statePlace] {
		delete(r.ghosts, k)
	}
	r.disk[k] = scrape{r.now, page}
	r.scraped[k] = true
	for _, p := range page {
		r.show(p, r.targetLabels(k)...)
	}
	r.show(point{name: "scrape_samples_scraped", v: float64(len(page))}, r.targetLabels(k)...)
	if !r.dropUp {
		r.show(point{name: "up", v: float64(min(len(page), 1))}, r.targetLabels(k)...)
	}
}

// summed has the rule that sums each metric over a shard of two targets.
var summed = map[string]string{
	"requests_total": "shard:requests", "left_total": "shard:left", "right_total": "shard:right", "lat_bucket": "shard:lat_bucket",
}

func (r *run) evaluateRules() {
	type group struct{ rule, key, value, shard string }
	sums := map[group]float64{}
	var groups []group
	for _, k := range slices.Sorted(maps.Keys(r.disk)) {
		if r.disk[k].t <= r.now-5*minute {
			continue
		}
		page := r.disk[k].page
		if page == nil && r.hostRules {
			r.show(point{name: "ALERTS", v: 1}, r.targetLabels(k)...)
		}
		if old := r.ghosts[k]; old.page != nil && old.t > r.now-5*minute && !slices.Contains(page, old.page[statePlace]) {
			page = append(slices.Clip(page), old.page[statePlace])
		}
		for _, p := range page {
			if r.hostRules && p.key != "" {
				r.show(point{name: "host:" + p.name, key: p.key, value: p.value, v: p.v}, r.targetLabels(k)...)
			}
			if p.name == "state" {
				r.show(point{name: "name:state", key: p.key, value: p.value, v: 1}, "name", fmt.Sprint("t", k))
			}
			if rule := summed[p.name]; rule != "" {
				g := group{rule, p.key, p.value, strconv.Itoa(k / 2)}
				if _, found := sums[g]; !found {
					groups = append(groups, g)
				}
				sums[g] += p.v
			}
		}
	}
	for _, g := range groups {
		r.show(point{name: g.rule, key: g.key, value: g.value, v: sums[g]}, "shard", g.shard)
	}
}
