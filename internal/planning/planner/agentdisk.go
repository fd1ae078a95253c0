package planner

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// agentDiskUse is the disk that the open candidates have the worst agent fill, past the days for which it keeps everything.
// An agent keeps all of their metrics for as long as the longest needs, and a metric once however many read it.
type agentDiskUse struct {
	// running is what agents keep already.
	running plan.Keep
	metrics map[string]*keptMetric
	// rates has the bytes a second of all metrics, as their disk.
	rates agentTotals
	// ages counts the candidates that need each age, and more those that need what running lacks.
	ages    map[int64]int
	more    int
	longest int64
}

// keptMetric is the candidates that read a metric, and a copy of the one that needs the most bytes a second.
type keptMetric struct {
	name    string
	readers []*longKept
	most    longKept
}

// longKept is what one candidate adds to an agentDiskUse. Its age is 0 while it adds nothing.
type longKept struct {
	metric *keptMetric
	age    int64
	rate   float64
	// profiles are those of the candidate's load.
	profiles []int
	more     bool
}

func newAgentDiskUse(running *plan.Plan) agentDiskUse {
	k := agentDiskUse{metrics: map[string]*keptMetric{}, ages: map[int64]int{}}
	if running != nil {
		k.running = plan.KeepFor(running)
	}
	return k
}

// watch lets c be updated.
func (k *agentDiskUse) watch(c *candidate) {
	name := c.Input.Metric()
	if k.metrics[name] == nil {
		k.metrics[name] = &keptMetric{name: name}
	}
	c.long = &longKept{metric: k.metrics[name]}
	c.long.metric.readers = append(c.long.metric.readers, c.long)
}

// update takes in a change to c's spec or placement.
func (k *agentDiskUse) update(c *candidate) {
	kept, metric := c.long, c.long.metric
	age, rate := keptOf(c)
	if age == kept.age && rate == kept.rate && slices.Equal(c.load.profiles, kept.profiles) {
		return
	}
	wasMost := kept.rate == metric.most.rate
	k.count(kept, -1)
	kept.age = age
	kept.rate = rate
	kept.profiles = c.load.profiles
	_, has := slices.BinarySearch(k.running.Metrics, metric.name)
	kept.more = kept.age > k.running.All && (kept.age > k.running.Longest || !has)
	k.count(kept, 1)

	k.rates.add(usage{disk: metric.most.rate}, metric.most.profiles, -1)
	if rate >= metric.most.rate {
		metric.most = *kept
	} else if wasMost {
		metric.most = *slices.MaxFunc(metric.readers, func(a, b *longKept) int { return cmp.Compare(a.rate, b.rate) })
	}
	k.rates.add(usage{disk: metric.most.rate}, metric.most.profiles, 1)
}

func (k *agentDiskUse) count(kept *longKept, n int) {
	if kept.age == 0 {
		return
	}
	k.ages[kept.age] += n
	k.longest = max(k.longest, kept.age)
	if k.ages[kept.age] == 0 {
		delete(k.ages, kept.age)
		k.longest = 0
		for age := range k.ages {
			k.longest = max(k.longest, age)
		}
	}
	if kept.more {
		k.more += n
	}
}

func (k *agentDiskUse) bytes() float64 {
	if k.more == 0 { // Refusing what agents keep already would free nothing, and move its reads to the raw store.
		return 0
	}
	return keptBytes(k.longest, k.rates.worst()[disk])
}

// keptOf returns the age of the samples that c needs, and their bytes a second on the worst agent. Both are 0 if agents keep them anyway.
func keptOf(c *candidate) (age int64, rate float64) {
	age = c.spec.history + c.Input.Reach
	if !c.open() || age <= plan.AgentsKeep {
		return 0, 0
	}
	size := c.guessed(c.placements[c.placed].guess)
	return age, size.agentSeries * size.rate * plan.KeptSampleBytes
}

// keptAlone returns the disk that c alone would have the worst agent fill.
func keptAlone(c *candidate) float64 { return keptBytes(keptOf(c)) }

func keptBytes(age int64, rate float64) float64 {
	return rate * float64(max(age-plan.AgentsKeep, 0)) / float64(second)
}
