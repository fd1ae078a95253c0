package replicas

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// readTimeout is within a sender's usual 30 s.
	readTimeout = 20 * time.Second
	readsAtOnce = 8
)

// decide returns what to store now of each entry, and notes it in the tracks. It is the caller's turn at all of them.
func (f *Filter) decide(ctx context.Context, entries []*entry, waits map[*group]wait) ([]rawclient.Series, error) {
	near, far := f.prepare(entries)
	// A write that failed may still be on its way to the store, where the read would miss it.
	if slices.ContainsFunc(entries, func(e *entry) bool { return e.track.inDoubt }) {
		if err := f.env.Settle(ctx); err != nil {
			return nil, err
		}
	}
	found := make([][]rawclient.Sample, len(entries))
	if err := f.read(ctx, f.env.Raw, entries, near, math.MinInt64, found); err != nil {
		return nil, err
	}
	if err := f.read(ctx, f.env.Raw, entries, far, rawclient.EndOfTime, found); err != nil {
		return nil, err
	}
	if err := f.read(ctx, f.env.Patched, entries, f.fillingHoles(entries, slices.Concat(near, far), found), rawclient.EndOfTime, found); err != nil {
		return nil, err
	}
	if err := f.recall(ctx, entries); err != nil {
		return nil, err
	}
	if f.moveToSiblings(entries) {
		return f.decide(ctx, entries, waits)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	stored := make([][]point, len(entries))
	for _, i := range slices.Concat(near, far) {
		e := entries[i]
		stored[i] = e.track.learn(e.target, e.rest[0].T, found[i])
	}
	kept, now := make([]rawclient.Series, len(entries)), f.now()
	f.seekOwners(entries, now, waits)
	for i, e := range entries {
		e.markers, e.takings, e.cuts, e.waits = nil, nil, nil, store
		if e.heeded = waits[e.group].until == 0; !e.heeded {
			kept[i] = rawclient.Series{Labels: e.labels}
			continue
		}
		e.interval, e.now, e.longestScrape = e.track.interval(e.from, e.target, e.rest), now, f.longestScrape
		e.useRulesInterval()
		kept[i] = rawclient.Series{Labels: e.labels, Samples: e.sift(stored[i]), Metadata: e.metadata}
	}
	for _, e := range entries {
		if g := e.group; e.waits == holdForPartner {
			waits[g] = wait{until: e.partnersDue, only: func() bool { return g.Paired }}
		} else if e.waits == holdForTwin {
			waitUntil(waits, g, e.twinUntil)
		} else if e.waits != store {
			f.hold(e, now, waits)
		}
		if t := e.track; e.heeded && t.waiter == e.from && (e.waits == store || e.waits == holdForTwin) && (!e.retried || e.isNewest()) {
			t.waiting = 0
		}
		f.postpone(e.cuts...)
	}
	return kept, ctx.Err()
}

// prepare brings the tracks up to date, and returns the entries that need the stored samples near theirs, or all from theirs on.
func (f *Filter) prepare(entries []*entry) (near, far []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, e := range entries {
		t, g := e.track, e.group
		if t.tenure != g.tenure {
			t.reset(g.tenure)
		}
		if t.adopted != g.adopted {
			t.forget() // It does not know whose its samples are.
		}
		if !e.overdue {
			t.pace(e.from, e.sent, e.target)
			e.noteRulesInterval()
		}
		if c := t.cadenceOf(e.from); c.steady() || g.Interval == 0 && c.interval > 0 {
			if g.Interval == 0 {
				f.edit(g)
			}
			g.Interval = int64(c.interval)
		}
		if c := t.cadenceOf(e.from); (c.steady() || e.target.interval == 0) && isUpSeries(e.labels) && !e.target.several {
			if e.target.interval, e.target.steady = int64(c.interval), c.steady(); c.steady() {
				f.longestScrape = max(f.longestScrape, e.target.interval)
			}
		}
		if f.longestScrape == 0 && isUpSeries(e.labels) {
			f.longestScrape = 1
		}
		switch {
		case !t.known:
			far = append(far, i)
		case e.cut != 0, !t.recalls(e.from, g, e.rest[0].T, t.interval(e.from, e.target, e.rest)), e.cutsIn():
			near = append(near, i)
		}
	}
	return near, far
}

// cutsIn reports whether a sample may have to be stored within another replica's run.
func (e *entry) cutsIn() bool {
	t := e.track
	if !e.group.Paired || t.newest.by == e.from || e.rest[0].T >= t.newest.T {
		return false
	}
	family, _ := familyOf(e.labels)
	return slices.ContainsFunc(e.rest, func(s rawclient.Sample) bool {
		young := t.began < s.T && s.T < t.began+e.target.every() && !e.target.resumes(scrape{e.from, s.T})
		return s.T < t.newest.T && (young || e.mayBeInDoubt(s) || e.target.wants(e.from, family, s) || e.isUp(s) && t.newest.F == 0)
	})
}

// fillingHoles returns those of some entries that are a backlog of a replica that does not lead, where the store has a gap.
// The store may have lost the leader's samples, which the agent will send again.
func (f *Filter) fillingHoles(entries []*entry, read []int, found [][]rawclient.Sample) []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(read, func(i int) bool {
		e, g := entries[i], entries[i].group
		return e.overdue || !slices.ContainsFunc(e.rest, func(s rawclient.Sample) bool {
			k, _ := rawclient.Find(found[i], s.T-e.target.every())
			return s.T < e.fresh-longestHold.Milliseconds() && !s.Stale() && !g.leads(e.from, s.T) && (k == len(found[i]) || found[i][k].T > s.T+e.target.every())
		})
	})
}

// read finds the stored samples around those of the chosen entries, and the newest one up to a time.
func (f *Filter) read(ctx context.Context, store storage.Queryable, entries []*entry, chosen []int, to int64, found [][]rawclient.Sample) error {
	if len(chosen) == 0 || store == nil {
		return nil
	}
	some := make([]rawclient.Series, len(chosen))
	for k, i := range chosen {
		some[k] = rawclient.Series{Labels: entries[i].labels, Samples: entries[i].rest}
	}
	if f.env.Claim != nil {
		if err := f.env.Claim(ctx, some); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hull := rawclient.Hull(some)
	span := pane.Span{From: hull.From - maxInterval, To: max(hull.To+maxInterval, to)}
	// A selector for several sources can find one that the agent has not claimed, which the store may refuse.
	bySource := map[plan.Source][]int{}
	for k, s := range some {
		source := f.env.SourceLabels.Of(s.Labels)
		bySource[source] = append(bySource[source], k)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, places := range bySource {
		series := make([]rawclient.Series, len(places))
		for j, k := range places {
			series[j] = some[k]
		}
		reads.Go(func() error {
			return rawclient.ReadEach(ctx, store, series, span, max(1, readsAtOnce/len(bySource)), func(j int, it chunkenc.Iterator) error {
				found[chosen[places[j]]] = around(series[j].Samples, it)
				return it.Err()
			})
		})
	}
	err := reads.Wait()
	if err != nil {
		return fmt.Errorf("cannot read what other replicas have sent; retry: %w", err)
	}
	return nil
}

// around returns the stored samples near some that were sent, and the last of those after them.
func around(sent []rawclient.Sample, it chunkenc.Iterator) (run []rawclient.Sample) {
	end := sent[len(sent)-1].T + maxInterval
	for kind := it.Seek(sent[0].T - maxInterval); kind != chunkenc.ValNone; kind = it.Next() {
		if n := len(run); n > 0 && run[n-1].T > end {
			run = run[:n-1]
		}
		run = append(run, rawclient.SampleAt(it, kind))
	}
	return run
}

// sift judges an entry's samples in order, among the stored ones, which are nil if the track recalls enough. It returns
// those to store, and leaves the others in the entry. It stops at one that must wait.
func (e *entry) sift(stored []point) (out []rawclient.Sample) {
	t, g := e.track, e.group
	recalled := stored == nil
	if recalled && t.newest.T != never {
		stored = []point{t.newest}
	}
	var rest []rawclient.Sample
	before, resent := noPoint, false
	for i, s := range e.rest {
		for ; len(stored) > 0 && stored[0].T < s.T; stored = stored[1:] {
			before = stored[0]
		}
		after := noPoint
		if len(stored) > 0 {
			after = stored[0]
		}
		if g.last().Leader == e.from {
			if g.frontier, t.unled, t.ended = max(g.frontier, s.T), s.Stale(), (scrape{}); s.Stale() {
				t.ended = scrape{e.from, s.T}
			}
		}
		v, cover := store, noPoint
		switch {
		case e.cut != 0:
			v = e.judgeCut(before, s, after)
		case after.T == s.T:
			if after.by != e.from && after.by != nobody {
				t.shared = s.T
				e.compareTwins(s, after)
			}
			// Otherwise it is a resend, or a conflict for the writer to refuse.
			if e.mayBeAnothers(after) && (!after.read || !after.Same(s)) {
				v, cover, e.cuts = drop, after, append(e.cuts, e.displace(s, after)...)
			}
		case recalled && after.T > s.T: // It lies within one replica's unbroken run.
			if g.Paired && after.by != e.from {
				v = drop
			}
		default:
			v, cover = e.judge(before, s, after)
		}
		if v > postpone {
			// A stamped sample would wait for a later scrape, which may be behind a held request. Both replicas have the same value for it.
			if e.stoodFor = e.isStoodFor(e.rest[i:], before); v == hold && !e.stoodFor && e.goesOnStamped(before, s) {
				v = store
			}
		}
		if v > postpone {
			rest, e.waits, e.waitsAt = append(rest, e.rest[i:]...), v, s.T
			if v >= challenge {
				g.challenge(s.T)
			}
			if e.stoodFor && before.read && !e.retried { // It may be there by a write that failed.
				out, resent = append(out, before.Sample), true
			}
			break
		}
		if v == store {
			// A sample that was read may be there by a write that failed.
			_, twin := e.target.twinOf(scrape{e.from, s.T}, e.labels)
			if x := e.extentOf(before, s, after); x != itself && (after.T != s.T || after.read && twin == nil) {
				e.takings = append(e.takings, taking{s.T, x})
			}
			if out = append(out, s); after.T != s.T {
				e.cuts = slices.Concat(e.cuts, e.target.noteChange(e.labels, before, s, after, e.now), e.outvote(before, s))
				if t.keep(e.from, s, e.interval); s.F != before.F && isUpSeries(e.labels) {
					t.since, t.widest = t.newest.T, 0 // A run must not hide a failed scrape.
				}
				before = before.then(s)
				if before.by = e.from; after.T != never {
					next := before.then(after.Sample)
					stored[0].first, stored[0].opened = next.first, next.opened
					t.noteFirst(stored[0])
				}
				t.noteFirst(before)
			}
			continue
		}
		if rest = append(rest, s); cover.read {
			out, resent = append(out, cover.Sample), true
		}
		if v == postpone {
			e.markers = append(e.markers, s)
		}
	}
	if e.rest = rest; resent {
		slices.SortStableFunc(out, func(a, b rawclient.Sample) int { return cmp.Compare(a.T, b.T) })
		out = slices.CompactFunc(out, func(a, b rawclient.Sample) bool { return a.T == b.T })
	}
	return out
}

// hold makes a request wait for the leader, or acts on the entry's verdict if it has waited long enough.
// Either way the entry has another round. The caller holds mu.
func (f *Filter) hold(e *entry, now time.Duration, waits map[*group]wait) {
	t, g := e.track, e.group
	if t.waiting == 0 {
		t.waiting, t.waiter = now, e.from
	}
	since := min(max(t.waiting, g.failed), t.waiting+idleAfter) // While the store is down, the leader is not at fault.
	silent, keepsUp := g.heard == 0 || now-g.heard >= patience, g.frontier+e.interval >= e.fresh
	if gaveUp, ok := f.gaveUp[e.from]; ok && now-gaveUp <= longestHold && (silent || keepsUp && e.waits < challenge) {
		// A large sender meets a dead leader in one request after another. The time that a sample spent behind them counts.
		// Against a leader that is sending a backlog it must not: each replica would give up on the other with every request.
		since = min(since, now-f.env.Clock().Sub(time.UnixMilli(e.waitsAt)))
	}
	until := since + patience
	if g.heard != 0 {
		until = min(max(since, g.heard)+patience, since+longestHold)
	}
	if e.waits == challenge && g.heard != 0 && g.frontier > e.waitsAt {
		until = min(max(since, g.heard)+time.Duration(e.interval)*time.Millisecond+patience, since+overtakenHold)
	}
	if e.waits == holdLonger {
		until = since + time.Duration(e.interval)*time.Millisecond + patience
	}
	if e.waits == usurp || g.last().Leader == e.from {
		until = now
	} else if now >= until {
		f.gaveUp[e.from] = now
	}
	switch {
	case now < until, g.last().Leader == e.from:
	case e.waits < challenge:
		t.unled, t.waitedOut = true, e.waitsAt
	default:
		g.pass(e.from, e.waitsAt)
		g.hear(now)
		f.edit(g)
		for t := range g.eachTarget {
			f.restore(t)
		}
	}
	if now-since >= patience || until-since > longestHold {
		g.driftsUntil = max(g.driftsUntil, until+patience)
	}
	waitUntil(waits, g, until)
}

// waitUntil has a request wait for news of a group, up to a moment. The caller holds mu.
func waitUntil(waits map[*group]wait, g *group, until time.Duration) {
	if w, ok := waits[g]; ok {
		until = min(until, w.until)
	}
	waits[g] = wait{until: max(until, 1), news: g.news}
}
