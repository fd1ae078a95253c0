package replicas

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	// maxInterval is PromQL's look-back: no sample stands for another that is further away.
	maxInterval = int64(5 * time.Minute / time.Millisecond)
	// A series whose interval is yet to be seen is taken to have one between these.
	leastAssumed, mostAssumed = 1000, 15_000
)

// replica is the hash of a replica's labels.
type replica uint32

const nobody replica = 0

// cadence is how one replica sends a series.
type cadence struct {
	replica replica
	// gaps are the last two times between its samples, or 0. last is the time of its newest.
	gaps [2]int32
	last int64
}

// track is what the agent remembers of one series. It belongs to the write whose turn it is.
//
// The rule is that a sample is dropped if another replica's is stored within an interval of it, and is otherwise kept.
// So the replica that is chosen stays so while it keeps sending. When it stops, the other's next sample is within
// an interval and is dropped, and the one after is kept: over one interval after the last, so that a counter does not seem
// to go back between two nearly simultaneous scrapes, and at most two.
//
// A staleness marker stands only for another marker. A replica that alone has lost a target must not silence the other.
type track struct {
	// turn and swept are guarded by the filter's mutex. turn is that of the last write to begin, until it ends.
	turn  chan struct{}
	swept uint32

	tenure   tenure
	cadences [3]cadence
	// inDoubt means that the last write failed.
	inDoubt bool
	stored
}

// stored is what is known of a series in the raw store. Its zero value knows nothing.
type stored struct {
	known bool
	// newest is the time of the newest sample, and ended is set if that is a staleness marker.
	ended  bool
	newest int64
	// chosen sent every sample from since on, at its interval. It is nobody if those were found in the store.
	chosen   replica
	interval int64
	since    int64
	// From covered to newest, no two samples of chosen are further apart than widest. The gap is kept, and not a verdict
	// on it, because the interval may turn out shorter: the first gap seen after a restart may be an outage.
	covered, widest int64
}

func (t *track) forget() { t.stored = stored{} }

// pace notes the times at which a replica has sent the series, and returns the scrape interval, or 0 if it is unknown.
//
// Remote Write does not carry the interval. The least recent gap serves: a missed scrape does not stretch it,
// and too short a guess only keeps a sample that could have been dropped.
func (t *track) pace(r replica, sent []rawclient.Sample) (interval int64) {
	i := t.cadenceOf(r)
	if i < 0 {
		i = slices.Index(t.cadences[:], slices.MinFunc(t.cadences[:], func(a, b cadence) int { return cmp.Compare(a.last, b.last) }))
		t.cadences[i] = cadence{replica: r, last: sent[0].T}
	}
	c := &t.cadences[i]
	interval = int64(least(c.gaps[0], c.gaps[1]))
	for i, s := range sent {
		if i > 0 {
			interval = least(interval, int64(gap(sent[i-1].T, s.T)))
		}
		if s.T > c.last {
			c.gaps, c.last = [2]int32{gap(c.last, s.T), c.gaps[0]}, s.T
			interval = least(interval, int64(c.gaps[0]))
		}
	}
	if t.chosen == r {
		t.interval = interval
	}
	return least(interval, t.interval)
}

func (t *track) cadenceOf(r replica) int {
	return slices.IndexFunc(t.cadences[:], func(c cadence) bool { return c.replica == r })
}

// least returns the lesser of two intervals, either of which may be unknown.
func least[T int32 | int64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func gap(from, to int64) int32 { return int32(max(0, min(to-from, maxInterval))) }

// recurringGap returns the least gap that is seen twice among a replica's samples and the stored ones, or 0.
// A gap that is seen once may be an outage, or the step from one replica to another.
func (t *track) recurringGap(r replica, sent, stored []rawclient.Sample) int64 {
	// The cadence has the last two gaps of the sent samples already.
	gaps := slices.Clone(t.cadences[t.cadenceOf(r)].gaps[:])
	for _, run := range [][]rawclient.Sample{sent[:max(len(sent)-2, 0)], stored} {
		for i := 1; i < len(run); i++ {
			gaps = append(gaps, gap(run[i-1].T, run[i].T))
		}
	}
	// A replica that has shown no gap yet may be carrying on from the stored samples.
	if last := len(stored) - 1; gaps[0] == 0 && last >= 0 {
		gaps = append(gaps, gap(stored[last].T, sent[0].T))
	}
	slices.Sort(gaps)
	for i := 1; i < len(gaps); i++ {
		if g := gaps[i-1]; g > 0 && gaps[i]-g <= g/50 {
			return int64(g)
		}
	}
	return 0
}

// recall returns the samples to keep. It reports false, and changes nothing, if that takes a look at the store.
func (t *track) recall(r replica, sent []rawclient.Sample, interval int64) (kept []rawclient.Sample, ok bool) {
	switch first := sent[0].T; {
	case t.chosen == r && first >= t.since:
		kept = sent
	case t.chosen != r && t.chosen != nobody && interval > 0 && !t.ended && first >= t.covered && t.widest <= 2*interval:
		beyond, _ := rawclient.Find(sent, t.newest+interval+1)
		kept = sent[beyond:]
	default:
		return nil, false
	}
	for _, s := range kept {
		t.keep(r, s, interval)
	}
	return kept, true
}

// keep notes that a replica's sample is to be stored.
func (t *track) keep(r replica, s rawclient.Sample, interval int64) {
	if s.T <= t.newest {
		if r != t.chosen && s.T >= t.since { // It fills a gap of the chosen replica.
			t.since, t.covered = s.T+max(interval, 1), max(t.covered, s.T+max(interval, 1))
		}
		return
	}
	follows := !t.ended && s.T-t.newest <= 2*interval
	switch {
	case !follows:
		t.covered, t.widest = s.T, 0
	case r != t.chosen:
		t.covered, t.widest = s.T-interval, 2*interval-interval/10
	case t.widest > 2*interval:
		t.covered, t.widest = t.newest, s.T-t.newest
	default:
		t.widest = max(t.widest, s.T-t.newest)
	}
	if r != t.chosen {
		t.chosen, t.since, t.interval = r, s.T, interval
	}
	t.newest, t.ended = s.T, samples.IsStale(s)
}

// needsAllLater reports whether compare must be shown the samples up to the newest, and not just those nearby.
// It then learns enough for recall to decide the rest of a backlog.
func (t *track) needsAllLater(r replica) bool { return !t.known || t.chosen == r }

// neighbours are the stored samples around those of a write.
type neighbours struct {
	near []rawclient.Sample
	// later has the first and the last of those that were read after them.
	later []rawclient.Sample
}

// around returns the times of the stored samples that bear on the ones sent.
func around(sent []rawclient.Sample) pane.Span {
	return pane.Span{From: sent[0].T - maxInterval, To: sent[len(sent)-1].T + maxInterval}
}

func (n *neighbours) read(it chunkenc.Iterator, span pane.Span) error {
	for kind := it.Seek(span.From); kind != chunkenc.ValNone; kind = it.Next() {
		if s := rawclient.SampleAt(it, kind); s.T <= span.To {
			n.near = append(n.near, s)
		} else {
			n.later = append(n.later[:min(len(n.later), 1)], s)
		}
	}
	return it.Err()
}

// compare decides by the samples in the store. It returns those to store, and how many of the sent ones are not among them.
//
// In place of a dropped sample it returns the stored one that stands for it. That may be left from a write that never
// finished, on an agent that died: then it has no marker, and may be on too few of the store's machines.
func (t *track) compare(r replica, sent []rawclient.Sample, interval int64, n neighbours, counter bool) (out []rawclient.Sample, dropped int) {
	t.learn(r, around(sent).From, slices.Concat(n.near, n.later))
	recurring := t.recurringGap(r, sent, n.near)
	interval = least(interval, recurring)
	before := t.stored
	// The store does not say whose a sample is. One that this replica sends too is its own, and so is one that is
	// nearly a whole interval away, for all that can be told.
	covers := func(other, s rawclient.Sample) bool {
		i, found := rawclient.Find(sent, other.T)
		distance, remembered := max(s.T-other.T, other.T-s.T), before.chosen != nobody && other.T >= before.since
		switch {
		case found && sent[i].Same(other), remembered && before.chosen == r, samples.IsStale(other) && !samples.IsStale(s):
			return false
		case recurring > 0, remembered && interval > 0:
			return distance < interval-interval/10
		case remembered:
			return distance <= leastAssumed || distance <= mostAssumed && goesBack(other, s)
		default:
			// Nothing tells a second replica from a short interval. A false reset would add a counter's whole value to its rate.
			return (distance < leastAssumed || counter && distance < mostAssumed) && goesBack(other, s)
		}
	}
	previous := int64(math.MinInt64) // the last sample that is kept
	for _, s := range sent {
		i, found := rawclient.Find(n.near, s.T)
		if i > 0 {
			previous = max(previous, n.near[i-1].T)
		}
		switch {
		case found && (n.near[i].Same(s) || before.chosen == r && s.T >= before.since):
			out = append(out, s) // a resend, or a conflict for the writer to refuse
		case found:
			out, dropped = append(out, n.near[i]), dropped+1
		case i > 0 && covers(n.near[i-1], s):
			out, dropped = append(out, n.near[i-1]), dropped+1
		case i < len(n.near) && covers(n.near[i], s) && !closesGap(previous, s, n.near[i], interval):
			out, dropped = append(out, n.near[i]), dropped+1
		default:
			out, previous = append(out, s), s.T
			t.keep(r, s, interval)
		}
	}
	slices.SortStableFunc(out, func(a, b rawclient.Sample) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(out, func(a, b rawclient.Sample) bool { return a.T == b.T }), dropped
}

// closesGap reports whether a sample is needed between two others that are over two intervals apart. It is not worth a
// false reset, which a sample that comes just before another replica's shows if the replicas' clocks differ.
func closesGap(previous int64, s, next rawclient.Sample, interval int64) bool {
	safe := interval > 0 && next.T-s.T >= interval/2 || !goesBack(s, next)
	return safe && previous > s.T-maxInterval && next.T-previous > 2*cmp.Or(interval, mostAssumed)
}

// learn takes in what a read found from a time on.
func (t *track) learn(r replica, from int64, found []rawclient.Sample) {
	switch t.inDoubt = false; {
	case !t.known && len(found) > 0:
		last := found[len(found)-1]
		t.stored = stored{known: true, newest: last.T, ended: samples.IsStale(last), since: last.T + 1}
	case !t.known:
		t.stored = stored{known: true, newest: from - 1, ended: true, chosen: r, since: from}
	case t.chosen == r && (len(found) == 0 || found[0].T >= t.since):
		t.since = min(t.since, from)
	}
}

// goesBack reports whether a counter with these two samples would seem to reset.
func goesBack(a, b rawclient.Sample) bool {
	if a.T > b.T {
		a, b = b, a
	}
	if a.H != nil && b.H != nil {
		return b.H.Count < a.H.Count
	}
	return b.F < a.F
}

// isCounter goes by the conventions for names, since senders seldom give the type.
func isCounter(s rawclient.Series) bool {
	name := s.Labels.Get(model.MetricNameLabel)
	return s.Samples[0].H != nil || slices.Contains([]string{"_total", "_count", "_sum", "_bucket"}, name[max(strings.LastIndexByte(name, '_'), 0):])
}
