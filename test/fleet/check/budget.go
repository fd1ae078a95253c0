package check

import (
	"context"
	"log"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

const (
	// gridStep is the step, in milliseconds, that most answers share their times on.
	gridStep = 15_000
	// trialHosts is about how many hosts a stride is tried on.
	trialHosts = 200
	// These shares of Options.Within go to all up to the evaluation of hosts, and to judging. The rest is for torn writes.
	evaluateShare, judgeShare = 0.7, 0.2
	// A leaf that keeps every series or every sample gets one part in leafParts of the memory.
	leafParts = 32
	// totalsOnly is a stride that no time is on.
	totalsOnly = math.MaxInt32
)

// strides are mostly prime, so that the times chosen fall on every part of a minute.
var strides = []int64{1, 2, 3, 4, 5, 7, 11, 17, 29, 47, 97, totalsOnly}

// budget thins out the times at which answers other than fleet totals are checked. Each time costs the same
// however many answers have it, so checking all answers at some times covers far more than the reverse.
// The zero value thins out nothing.
type budget struct {
	// stride is how many times of the grid there are for each one that is checked.
	stride int64
	// record is of the whole fleet, whose data starts at first and lasts for span milliseconds.
	record      *fleet.Record
	first, span int64
	memory      int64
	// judging, if above 0, is the longest time for judging answers other than totals.
	judging time.Duration
}

// strideOf widens the stride for a program whose leaves would not fit in memory.
func (b budget) strideOf(p *program) int64 {
	if b.stride == 0 || b.stride == totalsOnly {
		return max(1, b.stride)
	}
	stride := b.stride
	for _, l := range p.leaves {
		if l.grouping != nil && l.fold != foldPool {
			continue
		}
		host, bytes := b.record.Model.Host(b.record.Hosts[0].Host), int64(0)
		for _, series := range host.Series(b.record.Hosts[0].First, b.record.Hosts[0].First) {
			// A series has a cell and a value at each time, and a sample is a float.
			if !slices.ContainsFunc(parser.ExtractSelectors(l.fragment.expr), func(m []*labels.Matcher) bool { return matches(m, series.Labels) }) {
				continue
			}
			bytes += 48
			if l.fold == foldPool {
				bytes += 8 * min(l.fragment.reach, b.span) / host.Interval
			}
		}
		// A multiple keeps to times that are evaluated anyway.
		stride = max(stride, b.stride*(1+bytes*int64(len(b.record.Hosts))*(b.span/gridStep/b.stride)/(b.memory/leafParts)))
	}
	return stride
}

// thin returns the times that are on a stride. A time off the grid is one answer's own, so fewer of those are taken.
// Nor are times before all data, where an answer would count as checked for being empty.
func (b budget) thin(times []int64, stride int64) []int64 {
	return slices.Clone(slices.DeleteFunc(times, func(t int64) bool {
		switch {
		case t < b.first || stride == totalsOnly:
			return true
		case t%gridStep != 0:
			return rand.NewPCG(uint64(t), 0).Uint64()%uint64(8*stride) != 0
		}
		return t%(gridStep*stride) != 0
	}))
}

// fitBudget finds the shortest stride that fits the options, by trying some on an even sample of the hosts.
// It also validates the checker on that sample, as the plain engine cannot hold a large fleet.
func fitBudget(ctx context.Context, engine *promql.Engine, record *fleet.Record, results []*Result, o Options, started time.Time) (b budget, validated int, err error) {
	share := func(part float64) time.Duration { return time.Duration(part * float64(o.Within)) }
	b = budget{record: record, first: math.MaxInt64, memory: int64(o.Memory * (1 << 30)), judging: max(1, share(judgeShare))}
	// Late hosts cost the most and are evenly spaced, so the sample's spacing must share no factor with theirs.
	spacing := max(1, len(record.Hosts)/trialHosts)
	for spacing%2 == 0 || spacing%5 == 0 {
		spacing++
	}
	sample, last := &fleet.Record{Model: record.Model}, int64(0)
	for i := 0; i < len(record.Hosts); i += spacing {
		h, clock := record.Hosts[i], record.Model.Clock(record.Hosts[i].Host)
		sample.Hosts = append(sample.Hosts, h)
		b.first, last = min(b.first, clock.Time(h.First)), max(last, clock.Time(h.SentBefore(math.MaxInt64)))
	}
	b.span = max(0, last-b.first)
	scale := float64(len(record.Hosts)) / float64(len(sample.Hosts))

	low, high := 0, len(strides)-1
	for first := true; low < high; first = false {
		middle := (low + high) / 2
		b.stride = strides[middle]
		c := newCompiler(b)
		work := c.collect(results, o)
		before := cpuTime()
		open, err := c.evaluateHosts(ctx, engine, sample, o.workers())
		took := cpuTime() - before
		if err != nil {
			return b, 0, err
		}
		if first {
			validated, err = validate(ctx, engine, sample, work, o.Validate)
			if err != nil {
				return b, 0, err
			}
		}
		takes, bytes := time.Duration(scale*float64(took)/float64(runtime.GOMAXPROCS(0))), int64(scale*float64(open))
		log.Printf("checking at one time in %d would take %.0fs, and %d MiB for writes in doubt", b.stride, takes.Seconds(), bytes>>20)
		if time.Since(started)+takes < share(evaluateShare) && bytes < b.memory/4 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	b.stride = strides[low]
	return b, validated, nil
}

// cpuTime is this process's so far. A trial lasts a second or two, and on a busy machine its wall time says little.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
