package replicas

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// What an earlier process knew of a target is found again in the store. Before a replica's first samples of a target are judged,
// all its series are read around their time. That shows which scrapes have been taken (scrape.go), which cuts may be
// yet to make (changes.go), at which moments the last leader scraped (owner.go), and whether it is several targets (siblings.go).

const (
	// recallFor is how long before its end, besides three intervals, a process can have had a cut to make.
	recallFor = int64(time.Minute / time.Millisecond)
	// recallTries is how often a read may fail while the store answers others. A target can be too large for one.
	recallTries = 3
)

// recall is the state of one replica's read of a target.
type recall struct {
	// reading is held across the read, so that a sender's queues share it.
	reading  await.Gate
	done     bool
	failures int
}

// relics is what the store has of a target.
type relics struct {
	// taken has the fates that its samples show, by time.
	taken map[int64]*fate
	turns []turning
	up    []rawclient.Sample
	steps map[step]bool
	// ups are the `up` series that have not ended.
	ups []labels.Labels
	// openings has the first times of the longest series of each metric.
	openings map[string]opening
}

type opening struct {
	length int
	times  [shortestRun]int64
}

// step has the times of a live sample, and of one just before it in its series.
type step struct{ from, to int64 }

// turning is a sample that begins or ends its series.
type turning struct {
	series labels.Labels
	before point
	rawclient.Sample
}

// recall reads the targets that the entries are their replica's first of.
func (f *Filter) recall(ctx context.Context, entries []*entry) error {
	due := map[*recall]*entry{}
	f.mu.Lock()
	for _, e := range entries {
		g, t := e.group, e.target
		// The terms say all that there is to know of a sender with no partner.
		if e.overdue || !g.Paired && g.inherited && g.doubtFrom == 0 || t.recalls[e.from] != nil && t.recalls[e.from].done || !e.labels.Has(model.InstanceLabel) {
			continue
		}
		if t.recalls == nil {
			t.recalls = map[replica]*recall{}
		}
		r := t.recalls[e.from]
		if r == nil {
			r = &recall{reading: await.NewGate(1)}
			t.recalls[e.from] = r
		}
		if due[r] == nil || e.rest[0].T < due[r].rest[0].T {
			due[r] = e
		}
	}
	f.mu.Unlock()
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for r, e := range due {
		reads.Go(func() error { return f.recallOne(ctx, r, e) })
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("cannot read what other replicas have sent; retry: %w", err)
	}
	return nil
}

func (f *Filter) recallOne(ctx context.Context, r *recall, e *entry) error {
	if err := r.reading.Enter(ctx); err != nil {
		return err
	}
	defer r.reading.Leave()
	if r.done {
		return nil
	}
	f.mu.Lock()
	interval, narrower := e.target.every(), e.target.matchers()
	f.mu.Unlock()
	found, err := f.readTarget(ctx, e.labels, narrower, e.rest[0].T, interval)
	if own := found.interval(); err == nil && interval != 0 && own != 0 && !alike(own, interval) { // It was the group's, so young series passed for old.
		found, err = f.readTarget(ctx, e.labels, narrower, e.rest[0].T, own)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.inherit(e, found)
	} else if ctx.Err() != nil {
		return err
	} else if r.failures++; r.failures < recallTries {
		return err
	} else {
		f.env.Log.Warn("could not read a replicated target; a scrape from before the agent's start may be stored in part", "series", e.labels, "err", err)
	}
	r.done = true
	return nil
}

// inherit takes in what the store has of an entry's target. The caller holds mu.
func (f *Filter) inherit(e *entry, found relics) {
	g, t, now := e.group, e.target, f.now()
	if len(found.ups) > 1 { // The slower ones may be an interval from sending theirs.
		for _, up := range found.ups {
			g.noteUp(up, now)
		}
	}
	// Whatever else is in the store by the time of a later read, this process has stored, and knows of.
	first := t.relics == nil
	if first {
		t.relics, t.began = map[int64]*fate{}, f.env.Clock().UnixMilli()
		t.probe, t.hasPast = new(track), len(found.up) > 0 && (!g.inherited || g.doubtFrom != 0)
		t.probe.learn(t, e.rest[0].T, found.up)
		t.stamped = found.stamped()
		if !t.steady && !t.several && t.probe.storedGap > 0 {
			t.interval, t.steady = int64(t.probe.storedGap), true
		}
		if g.Interval == 0 && t.probe.storedGap > 0 {
			g.Interval = int64(t.probe.storedGap)
			f.edit(g)
		}
	}
	for at, taken := range found.taken {
		if first || at < t.began && !t.hasScrapeAt(at) {
			taken.heard, t.relics[at] = now, taken
		}
	}
	for _, l := range t.logs {
		for _, known := range l.fates {
			t.resume(known)
		}
	}
	if t.changesRecalled || !g.Paired {
		return
	}
	// The cuts wait until both replicas have had time to show at which moments they scrape.
	t.changesRecalled, t.cutsDue = true, now+time.Duration(t.every())*time.Millisecond+patience
	for _, turn := range found.turns {
		if turn.T >= e.rest[0].T-3*t.every()-recallFor && turn.T < t.began {
			f.postpone(t.noteChange(turn.series, turn.before, turn.Sample, noPoint, now)...)
		}
	}
}

// resume has a scrape taken as far as an earlier process had.
func (t *target) resume(f *fate) {
	taken := t.relics[f.at]
	if taken == nil || f.whole {
		return
	}
	f.whole = taken.whole
	for family := range taken.families {
		f.takeFamily(family)
	}
}

// hasAnswered reports whether this process or an earlier one has had a live sample of a scrape.
func (t *target) hasAnswered(s scrape) bool {
	return t.known(s).answered || t.relics[s.at] != nil && t.relics[s.at].answered
}

// readTarget reads the target of a series around a time. The interval may be unknown.
func (f *Filter) readTarget(ctx context.Context, of labels.Labels, narrower []*labels.Matcher, at, interval int64) (found relics, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if f.env.Claim != nil {
		if err := f.env.Claim(ctx, []rawclient.Series{{Labels: of, Samples: []rawclient.Sample{{T: at}}}}); err != nil {
			return found, err
		}
	}
	from := at - max(maxInterval, 5*interval+recallFor)
	q, err := f.env.Raw.Querier(from, at+maxInterval)
	if err != nil {
		return found, err
	}
	defer q.Close()
	found.taken, found.steps, found.openings = map[int64]*fate{}, map[step]bool{}, map[string]opening{}
	var it chunkenc.Iterator
	var run []rawclient.Sample
	set := q.Select(ctx, false, nil, append(f.selectorOf(of), narrower...)...)
	for set.Next() {
		it, run = set.At().Iterator(it), run[:0]
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			s := rawclient.SampleAt(it, kind)
			run = append(run, rawclient.Sample{T: s.T, F: level(s)})
		}
		if err := it.Err(); err != nil {
			return found, err
		}
		found.add(set.At().Labels().Copy(), run, interval)
	}
	found.takeWhole()
	return found, set.Err()
}

// selectorOf finds the target of a series, and no other source's series, which the store may refuse.
func (f *Filter) selectorOf(series labels.Labels) (matchers []*labels.Matcher) {
	source := f.env.SourceLabels
	if i := slices.IndexFunc(source, series.Has); i >= 0 {
		source = source[:i+1]
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(source, f.env.Group, []string{model.InstanceLabel})))) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, series.Get(name)))
	}
	return matchers
}

// add takes in one stored series. A sample shows that its family was taken.
func (r *relics) add(series labels.Labels, run []rawclient.Sample, interval int64) {
	if isUpSeries(series) && len(run) > len(r.up) {
		r.up = slices.Clone(run)
	}
	if isUpSeries(series) && len(run) > 0 && !run[len(run)-1].Stale() {
		r.ups = append(r.ups, series)
	}
	if name := familyName(series); len(run) >= shortestRun && len(run) > r.openings[name].length {
		r.openings[name] = opening{len(run), [shortestRun]int64(rawclient.Times(run[:shortestRun]))}
	}
	family, inFamily := familyOf(series)
	before, began := noPoint, 0
	for i, s := range run {
		live := goesOnFrom(before, s)
		if live == s.Stale() {
			r.turns, began = append(r.turns, turning{series, before, s}), i
		}
		if r.taken[s.T] == nil {
			r.taken[s.T] = new(fate)
		}
		if !s.Stale() && !isReport(series) {
			r.taken[s.T].answered = true
		}
		old := !s.Stale() && (interval > 0 && s.T-run[began].T > interval*3/2 || interval == 0 && i-began >= shortestRun)
		// A series that just goes on is the leader's, or one replica's alone. Noting all of those would take too much memory.
		if inFamily && (!old || interval > 0 && !inPhase(before.T, s.T, interval)) {
			r.taken[s.T].takeFamily(family)
		}
		if old {
			r.steps[step{run[i-1].T, s.T}], r.steps[step{run[max(i-2, began)].T, s.T}] = true, true
		}
		before = before.then(s)
	}
}

// interval returns the newest gap that the target's only `up` has kept to, or 0.
func (r *relics) interval() int64 {
	for i := len(r.up) - 1; i >= runOfGaps && len(r.ups) == 1; i-- {
		if last := r.up[i].T - r.up[i-1].T; alike(last, r.up[i-1].T-r.up[i-2].T) && alike(last, r.up[i-2].T-r.up[i-3].T) {
			return last
		}
	}
	return 0
}

// stamped returns the metrics whose samples have none of the times of the target's only `up`, though that has gone on past them.
func (r *relics) stamped() (metrics map[string]bool) {
	isScrape := func(at int64) bool { _, found := rawclient.Find(r.up, at); return found }
	for name, o := range r.openings {
		if len(r.ups) == 1 && o.times[1] < r.up[len(r.up)-1].T && r.up[0].T < o.times[shortestRun-2] && !slices.ContainsFunc(o.times[:], isScrape) {
			if metrics == nil {
				metrics = map[string]bool{}
			}
			metrics[strings.Clone(name)] = true
		}
	}
	return metrics
}

// takeWhole finds the scrapes that were taken whole: those that have `up`, or go on from one that has in a series that is not new.
// Other samples can be stored alone, as each replica's first is, or one of a series that only it has.
func (r *relics) takeWhole() {
	for _, s := range r.up {
		r.taken[s.T].whole = true
	}
	for s := range r.steps {
		if _, reported := rawclient.Find(r.up, s.from); reported {
			r.taken[s.to].whole = true
		}
	}
}
