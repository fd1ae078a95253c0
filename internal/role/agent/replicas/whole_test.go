package replicas

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// server is a Prometheus that scrapes some targets, and sends each series through one of its queues.
type server struct {
	name     string
	interval time.Duration
	// host, if there is one, puts all targets in one group.
	host string
	// phases has the moment of each target's scrape within the interval.
	phases []time.Duration
	// instances, unless it is 0, is how many instances the targets take turns to have, as a rule's output has that of its input.
	instances int
	queues    int
	// batch is the most samples that a request has, or 0 for any number.
	batch int
	// page returns the value of each of a target's series at a moment.
	page func(target int, at time.Time) map[string]float64
	send func(context.Context, []rawclient.Series) error

	mu sync.Mutex
	// pausedUntil freezes its queues, and hungUntil the first of them.
	pausedUntil, hungUntil time.Time
	acknowledged           map[string][]rawclient.Sample
}

// nameOf takes a metric, and perhaps a label, as in "seconds_bucket,le=1".
func nameOf(target int, name string) labels.Labels {
	words := strings.FieldsFunc(name, func(r rune) bool { return r == ',' || r == '=' })
	return labels.FromStrings(append([]string{"instance", fmt.Sprint("web-", target), "__name__"}, words...)...)
}

func (s *server) seriesOf(target int, name string) labels.Labels {
	if s.instances > 0 {
		target %= s.instances
	}
	return labels.NewBuilder(nameOf(target, name)).Set("host", s.host).Labels()
}

// run scrapes and sends until ctx ends. What is then in the queues is lost.
func (s *server) run(ctx context.Context, rng *rand.Rand) {
	var all sync.WaitGroup
	defer all.Wait()
	queues := make([]chan rawclient.Series, s.queues)
	for i := range queues {
		queues[i] = make(chan rawclient.Series, 10_000)
		phase := time.Duration(rng.Int64N(int64(5 * time.Second)))
		all.Go(func() { s.drain(ctx, queues[i], i == 0, phase) })
	}
	for target, phase := range s.phases {
		all.Go(func() {
			var last map[string]float64
			for await.Sleep(ctx, time.Until(time.Now().Add(-phase).Truncate(s.interval).Add(s.interval+phase))) {
				page := s.page(target, time.Now())
				out := maps.Clone(page)
				for name := range last {
					if _, ok := page[name]; !ok {
						out[name] = stale
					}
				}
				for _, name := range slices.Sorted(maps.Keys(out)) {
					series := labels.NewBuilder(s.seriesOf(target, name)).Set("__replica__", s.name).Labels()
					sample := rawclient.Sample{T: time.Now().UnixMilli(), F: out[name]}
					if strings.HasPrefix(name, "stamped") { // Its value is its time, and it ends with no marker.
						if sample.T = int64(sample.F); sample.Stale() || sample.F == last[name] {
							continue
						}
					}
					queues[series.Hash()%uint64(len(queues))] <- rawclient.Series{Labels: series, Samples: []rawclient.Sample{sample}}
				}
				last = page
			}
		})
	}
}

// drain sends a batch every 5 s, or sooner if it is full, each until it is acknowledged.
func (s *server) drain(ctx context.Context, queue chan rawclient.Series, first bool, phase time.Duration) {
	for pause := phase; await.Sleep(ctx, pause); {
		s.mu.Lock()
		until := s.pausedUntil
		if first && s.hungUntil.After(until) {
			until = s.hungUntil
		}
		s.mu.Unlock()
		if !await.Sleep(ctx, time.Until(until)) {
			return
		}
		var batch []rawclient.Series
		for n := 0; len(queue) > 0 && (s.batch == 0 || n < s.batch); n++ {
			next := <-queue
			if i := slices.IndexFunc(batch, func(s rawclient.Series) bool { return labels.Equal(s.Labels, next.Labels) }); i >= 0 {
				batch[i].Samples = append(batch[i].Samples, next.Samples...)
			} else {
				batch = append(batch, next)
			}
		}
		for len(batch) > 0 && s.send(ctx, batch) != nil {
			if !await.Sleep(ctx, time.Second) {
				return
			}
		}
		s.mu.Lock()
		for _, series := range batch {
			key := labels.NewBuilder(series.Labels).Del("__replica__").Labels().String()
			s.acknowledged[key] = append(s.acknowledged[key], series.Samples...)
		}
		s.mu.Unlock()
		if pause = 5 * time.Second; s.batch > 0 && len(queue) >= s.batch {
			pause = time.Millisecond
		}
	}
}

// fleet is some servers before an agent that can be killed.
type fleet struct {
	*bench
	rng     *rand.Rand
	servers []*server
	kill    []func()

	mu sync.Mutex
	// life ends with the agent's process. It is nil while the agent is down.
	life      context.Context
	killAgent func()
	calls     sync.WaitGroup
}

const targets, buckets = 2, 8

// version is that of the program which a target runs. It changes every three minutes.
func version(target int, at time.Time) string {
	return fmt.Sprint("info_", (at.Unix()+int64(target)*47)/180)
}

func emptyFleet(t *testing.T, servers int, chance rand.Source) *fleet {
	return &fleet{bench: newBench(t), rng: rand.New(chance), servers: make([]*server, servers), kill: make([]func(), servers)}
}

func newFleet(t *testing.T, seed uint64) *fleet {
	f := emptyFleet(t, 2, rand.NewPCG(seed, 1))
	interval, began := []time.Duration{10 * time.Second, 15 * time.Second, time.Minute}[f.rng.IntN(3)], time.Now()
	f.startAgent()
	for i := range f.servers {
		s := &server{name: fmt.Sprint(i), interval: interval, queues: 1 + f.rng.IntN(4), send: f.send, acknowledged: map[string][]rawclient.Sample{}}
		for range targets {
			s.phases = append(s.phases, time.Duration(f.rng.Int64N(interval.Milliseconds()))*time.Millisecond)
		}
		s.page = func(target int, at time.Time) map[string]float64 {
			page := map[string]float64{"up": 1, version(target, at): 1}
			for b := range buckets {
				page[fmt.Sprint("le", b, "_bucket")] = at.Sub(began).Seconds()
			}
			return page
		}
		f.servers[i] = s
		f.start(i)
	}
	return f
}

func (f *fleet) start(i int) {
	ctx, cancel := context.WithCancel(f.tb.Context())
	var running sync.WaitGroup
	rng := rand.New(rand.NewPCG(f.rng.Uint64(), 0))
	running.Go(func() { f.servers[i].run(ctx, rng) })
	f.kill[i] = func() { cancel(); running.Wait() }
}

func (f *fleet) pause(i int, d time.Duration) {
	f.servers[i].mu.Lock()
	defer f.servers[i].mu.Unlock()
	f.servers[i].pausedUntil = time.Now().Add(d)
}

func (f *fleet) startAgent() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.restart()
	f.tb.Log("the agent starts at", time.Now().UnixMilli())
	life, cancel := context.WithCancel(f.tb.Context())
	f.life = life
	f.calls.Go(func() { f.Run(life) })
	f.killAgent = func() {
		f.mu.Lock()
		f.life = nil
		f.mu.Unlock()
		cancel()
		f.calls.Wait()
	}
}

func (f *fleet) send(ctx context.Context, series []rawclient.Series) error {
	f.mu.Lock()
	life := f.life
	if life == nil {
		f.mu.Unlock()
		return errDown
	}
	filter := f.Filter
	f.calls.Add(1)
	f.mu.Unlock()
	defer f.calls.Done()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	defer context.AfterFunc(life, cancel)()
	refusals, err := filter.Write(ctx, series)
	assert.Empty(f.tb, refusals)
	return err
}

// finish stops everything, and checks each series' promises. It returns how many scrapes are stored in part,
// and how many lie within an interval of the one before, for the worst target.
func (f *fleet) finish(story string) (torn, crowded int) {
	end := time.Now().Add(-2 * time.Minute).UnixMilli() // The last scrapes are cut short.
	f.kill[0]()
	f.kill[1]()
	f.killAgent()
	interval := f.servers[0].interval.Milliseconds()
	f.tb.Log("leaders:", f.saved, f.servers[0].phases, f.servers[1].phases)
	for target := range targets {
		scrapes := map[int64]int{}
		for b := range buckets {
			series := nameOf(target, fmt.Sprint("le", b, "_bucket"))
			run := f.read(series)
			for i, s := range run {
				if scrapes[s.T]++; i > 0 {
					require.GreaterOrEqual(f.tb, s.F, run[i-1].F, "%s: %v has a false reset at %d", story, series, s.T)
					require.LessOrEqual(f.tb, s.T-run[i-1].T, 2*interval, "%s: %v has a gap before %d", story, series, s.T)
				}
			}
			for _, server := range f.servers {
				for _, s := range server.acknowledged[series.String()] {
					near := func(o rawclient.Sample) bool { return max(o.T-s.T, s.T-o.T) < interval }
					if !slices.ContainsFunc(run, near) {
						f.tb.Fatalf("%s: nothing stands for %v of %v", story, s, series)
					}
				}
			}
		}
		times := slices.DeleteFunc(slices.Sorted(maps.Keys(scrapes)), func(t int64) bool { return t > end })
		var part, near int
		for i, t := range times {
			if scrapes[t] != buckets {
				part++
				f.tb.Logf("target %d has %d buckets at %d", target, scrapes[t], t)
			}
			if i > 0 && t-times[i-1] < interval {
				near++
				f.tb.Logf("target %d has scrapes at %d and %d, for an interval of %d", target, times[i-1], t, interval)
			}
		}
		torn, crowded = max(torn, part), max(crowded, near)
	}
	return torn, crowded
}

// requireOneVersion checks that each target shows one version at every second, as it does on each server.
func (f *fleet) requireOneVersion(story string, from, to time.Time) {
	for target := range targets {
		runs := map[string][]rawclient.Sample{}
		for at := from.Add(-3 * time.Minute); at.Before(to); at = at.Add(time.Minute) {
			runs[version(target, at)] = f.read(nameOf(target, version(target, at)))
		}
		runs[version(target, to)] = f.read(nameOf(target, version(target, to)))
		for at := from; at.Before(to); at = at.Add(time.Second) {
			var live []string
			for name, run := range runs {
				if i, _ := rawclient.Find(run, at.UnixMilli()+1); i > 0 && !run[i-1].Stale() && at.UnixMilli()-run[i-1].T < maxInterval {
					live = append(live, name)
				}
			}
			require.Len(f.tb, live, 1, "%s: target %d at %d: %v", story, target, at.UnixMilli(), runs)
		}
	}
}

// A scrape is stored whole or not at all, so a histogram's buckets, and the sides of a ratio or a join, are of one moment.
// Only a server that dies with half of a scrape sent leaves that half, beside the other server's whole one.
func TestScrapesAreStoredWhole(t *testing.T) {
	for name, c := range map[string]struct {
		fault         func(*fleet)
		torn, crowded int
	}{
		"no fault": {fault: func(*fleet) {}, crowded: 1},
		"each server pauses": {crowded: 3, fault: func(f *fleet) {
			for i := range f.servers {
				f.pause(i, time.Duration(1+f.rng.IntN(90))*time.Second)
				time.Sleep(4 * time.Minute)
			}
		}},
		"the agent is killed": {crowded: 1, fault: func(f *fleet) {
			f.killAgent()
			time.Sleep(time.Duration(f.rng.IntN(80)) * time.Second)
			f.startAgent()
		}},
		"each server is killed": {torn: 2, crowded: 3, fault: func(f *fleet) {
			for i := range f.servers {
				f.kill[i]()
				time.Sleep(time.Duration(f.rng.IntN(120_000)) * time.Millisecond)
				f.start(i)
				time.Sleep(4 * time.Minute)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 12 + *moreSeeds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						f, began, story := newFleet(t, seed), time.Now(), fmt.Sprint("seed ", seed)
						time.Sleep(4*time.Minute + time.Duration(f.rng.IntN(60_000))*time.Millisecond)
						c.fault(f)
						time.Sleep(6 * time.Minute)
						torn, crowded := f.finish(story)
						require.LessOrEqual(t, torn, c.torn, "%s: scrapes are stored in part", story)
						require.LessOrEqual(t, crowded, c.crowded, "%s: both servers' scrapes are stored", story)
						if c.torn == 0 {
							f.requireOneVersion(story, began.Add(2*time.Minute), time.Now().Add(-2*time.Minute))
						}
					})
				})
			}
		})
	}
}
