package ruler

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// fleet is senders with a queue each. Some have no `up`, and one has no source label.
type fleet struct {
	*world
	lock    sync.Mutex
	senders []*sender
	final   []series.Series
	rules   ruleFiles
}

type sender struct {
	queue []series.Series
	// It sends nothing before resumes. Until mends, its new samples overtake the others.
	resumes, mends time.Time
	dies           time.Time
}

func startFleet(w *world, random *rand.Rand) *fleet {
	f := &fleet{world: w}
	w.isInUS = isInUS
	for host := range 9 + 12*random.IntN(2) {
		s, own := &sender{}, rand.New(rand.NewPCG(random.Uint64(), 0))
		f.senders = append(f.senders, s)
		hasMarkers := host == 2
		go func() {
			var latencies [4]float64
			level, work, next := 0.0, 0.0, time.Now().Add(upTo(own, scrapeInterval))
			for await.Sleep(w.t.Context(), time.Second) {
				if !time.Now().Before(next) {
					f.lock.Lock()
					dies := cmp.Or(s.dies, next)
					f.lock.Unlock()
					if own.IntN(5) == 0 {
						level = 10 * own.Float64()
					}
					work += 15 * min(1, math.Floor(level))
					latencies[int(level)%len(latencies)]++
					values := map[string]series.Sample{
						"level": {F: level + float64(host)/1024}, "work": {F: work}, "up": {F: 1}, "latency": {H: histogramOf(latencies[:])},
					}
					for metric, v := range values {
						name := labels.NewBuilder(labels.FromStrings("__name__", metric, "zone", fmt.Sprint(host%2)))
						if host > 0 {
							name.Set("host", fmt.Sprint(host))
						}
						v.T = next.UnixMilli()
						if next.After(dies) {
							v = marker(v.T)
						}
						if (metric != "up" || host%4 > 0) && (hasMarkers || !next.After(dies)) {
							s.queue = append(s.queue, series.Series{Labels: name.Labels(), Samples: []series.Sample{v}})
						}
					}
					if next.After(dies) {
						next = next.Add(24 * time.Hour)
					}
					next = next.Add(scrapeInterval)
				}
				f.deliver(s)
			}
		}()
	}
	return f
}

func histogramOf(buckets []float64) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: slices.Clone(buckets)}
	for i, count := range buckets {
		h.Count += count
		h.Sum += count * math.Exp2(float64(i))
	}
	return h
}

func (f *fleet) deliver(s *sender) {
	f.lock.Lock()
	defer f.lock.Unlock()
	if wrong := f.wrong(); wrong.storeDown || !wrong.fullSince.IsZero() || time.Now().Before(s.resumes) {
		return
	}
	s.queue = slices.DeleteFunc(s.queue, func(one series.Series) bool {
		if time.Now().Before(s.mends) && one.Samples[0].T < s.resumes.UnixMilli() {
			return false
		}
		_, _ = f.store.Write(context.Background(), []series.Series{one})
		f.final = append(f.final, one)
		return true
	})
}

// disturb returns once the store and the engines are up. Some senders may still be late.
func (f *fleet) disturb(random *rand.Rand, isPatient bool) {
	late, lasts := 100*time.Second, upTo(random, []time.Duration{9 * time.Second, time.Minute, 8 * time.Minute}[random.IntN(3)])
	if !isPatient {
		late = 10 * time.Minute
	}
	kinds := []string{"senders", "store", "full", "reboot", "engine", "torn", "late panes"}
	if !isPatient {
		kinds = append(kinds, "restore", "two runners")
	}
	kind := kinds[random.IntN(len(kinds))]
	back, share := time.Now(), []int{1, 1, 5}[random.IntN(3)]
	if kind == "store" || kind == "full" || kind == "reboot" {
		back = back.Add(lasts)
	}
	f.t.Log(time.Now().UnixMilli(), kind, lasts, "one sender in", share, "engines", len(f.engines))
	f.lock.Lock()
	for _, s := range f.senders {
		if s.resumes = back; random.IntN(share) == 0 {
			s.resumes, s.mends = back.Add(upTo(random, late)), back.Add(upTo(random, late))
		}
	}
	if s := f.senders[1+random.IntN(2)]; kind == "senders" && share > 1 && s.dies.IsZero() { // No outage covers it.
		s.dies = time.Now()
	}
	f.lock.Unlock()
	switch kind {
	case "store":
		f.failStore(lasts)
	case "full":
		f.set(faults{fullSince: time.Now(), writeErr: errDown})
		f.pass(lasts, random, isPatient)
	case "torn":
		f.set(faults{tearsWrites: true})
		time.Sleep(min(lasts, 20*time.Second))
	case "late panes":
		f.set(faults{panesLate: true})
		f.pass(lasts, random, isPatient)
	case "two runners":
		f.set(faults{lostMethod: healthMethod.Name})
		f.pass(lasts, random, isPatient)
	case "restore":
		f.restore(random, lasts)
	case "engine":
		id := fmt.Sprint(random.IntN(len(f.engines)))
		if e := f.stop(id); len(f.engines) > 1 {
			e.disk = nil
		}
		f.pass(lasts, random, isPatient)
		f.start(id)
	case "reboot":
		for id := range f.engines {
			f.stop(id)
		}
		f.pass(lasts, random, isPatient)
		for id := range f.engines {
			f.start(id)
		}
	}
	f.set(faults{})
	if !isPatient {
		f.pass(late, random, isPatient)
	}
}

// restore puts the store back by up to 10 minutes. After some time, agents resend what senders had written.
func (f *fleet) restore(random *rand.Rand, unmendedFor time.Duration) {
	f.set(faults{storeDown: true})
	time.Sleep(upTo(random, time.Minute))
	gap := f.store.restore(time.Now().Add(-upTo(random, 10*time.Minute)))
	f.set(faults{gapIn: gap.ID})
	f.pass(unmendedFor, random, false)
	f.lock.Lock()
	defer f.lock.Unlock()
	f.store.resend(f.final)
	f.store.changeLosses(func(l *Losses) { l.Unmended = nil })
}
