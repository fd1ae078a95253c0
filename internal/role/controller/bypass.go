package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The audit alone would take hours to come to each source of a fleet. So the store is asked whether anybody has bypassed the agents,
// which costs next to nothing while nobody has, and its answer says which sources to count at once. The embedded store names
// them and their times. Cortex names only the ring.

const (
	// checkedWriter's markers, checkedEvery apart, tell the next leader how far the embedded store's record has been dealt with.
	// It goes back recheck further, which covers the samples that were still in the future.
	checkedWriter         = "@checked"
	checkedEvery, recheck = 10 * time.Minute, 15 * time.Minute

	intrusionsEvery = 15 * time.Second
	// ringPass is the time in which all of a ring's sources are counted after another sender has written to it. With the waits
	// before and after, that finds a source within 5 minutes. blindPass is for a store that cannot tell, and so is always counted.
	ringPass, blindPass = 200 * time.Second, 30 * time.Minute
	// longestCount bounds the span of a count that has had to wait, as for an agent that was down.
	longestCount = int64(time.Hour / time.Millisecond)
	// counters bounds the sources that are counted at once. Most wait for an agent that is down.
	counters = 64
)

// bypassedStore is what looking for direct writes needs of rawclient.Remote.
type bypassedStore interface {
	Rings() int
	Syncs() bool
	Bypasses(ctx context.Context, after plan.Position) (rawclient.Bypasses, plan.Position, error)
	Intrusions(ctx context.Context, ring int) (map[string]rawclient.Intrusions, error)
}

func (c *controller) bypassChecks() (checks []storeCheck) {
	const failure = "Cannot look for writes that bypassed the agents"
	store, ok := c.raw.(bypassedStore)
	if !ok {
		return nil
	}
	if store.Syncs() {
		w := &recordWatch{controller: c, record: store, suspects: suspects{}}
		return []storeCheck{{failure: failure, every: 2 * time.Second, run: w.run}}
	}
	for ring := range store.Rings() {
		w := &intrusionWatch{controller: c, counts: store, ring: ring, seen: map[string]rawclient.Intrusions{}, polled: map[string]rawclient.Intrusions{}, suspects: suspects{}}
		checks = append(checks, storeCheck{failure: fmt.Sprint(failure, " in ring ", ring+1), every: intrusionsEvery, run: w.run})
	}
	return checks
}

// suspects has the times at which sources may have samples that their agents lack.
type suspects map[plan.Source]pane.Span

func (s suspects) add(source plan.Source, span pane.Span) {
	if was, ok := s[source]; ok {
		span = pane.Set(was, span).Hull()
	}
	s[source] = span
}

// judge visits the suspects, in order and a pause apart, and returns the verdicts.
func (c *controller) judge(ctx context.Context, all suspects, pause time.Duration, visit func(context.Context, audit, pane.Span) (verdict, error)) (map[plan.Source]verdict, error) {
	var (
		mu       sync.Mutex
		verdicts = map[plan.Source]verdict{}
		group    errgroup.Group
	)
	group.SetLimit(counters)
	for _, source := range slices.Sorted(maps.Keys(all)) {
		a := audit{controller: c, source: source}
		if err := c.replica.peek(func(s *rules.State) { a.labels, a.copy = s.Catalog().SourceLabels, s.CopyOf(source) }); err != nil || !c.leads() {
			break
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, auditTimeout)
			defer cancel()
			v, err := visit(ctx, a, all[source])
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				verdicts[source] = v
			}
			return err
		})
		if pause > 0 && !await.Sleep(ctx, pause) {
			break
		}
	}
	return verdicts, group.Wait()
}

// recordWatch follows the embedded store's record of direct writes.
type recordWatch struct {
	*controller
	record   bypassedStore
	read     plan.Position
	saved    time.Time
	suspects suspects
}

func (w *recordWatch) run(ctx context.Context) (err error) {
	now := w.now()
	if w.read == 0 || time.Since(w.saved) > recheck { // another replica may have led meanwhile
		checked, err := w.newestMarker(ctx, checkedWriter, 0)
		if err != nil {
			return err
		}
		w.read = max(w.read, min(cmp.Or(checked, plan.Position(now)), plan.Position(now))-plan.Position(recheck.Milliseconds()))
	}
	if err := w.gather(ctx); err != nil {
		return err
	}
	settled, due := pane.Span{To: now - settling.Milliseconds()}, suspects{}
	for source, span := range w.suspects {
		if span = span.Intersect(settled); !span.Empty() {
			due[source] = span
		}
	}
	verdicts, err := w.judge(ctx, due, 0, func(ctx context.Context, a audit, span pane.Span) (verdict, error) {
		if a.copy.Name != "" && !a.copy.Direct {
			if v, err := a.compare(ctx, &counted{span: span}); err == nil && v != undecided {
				return v, nil
			}
		}
		// With nothing to compare with, the store's word stands.
		present, err := a.present(ctx, span)
		if !present {
			return level, err
		}
		return surplus, err
	})
	var found []plan.Source
	since := now
	for source, v := range verdicts {
		if v == surplus {
			found, since = append(found, source), min(since, due[source].From)
		}
	}
	for some := range slices.Chunk(found, sweepBatch) {
		if err := w.takeIn(ctx, some, since); err != nil {
			return err
		}
	}
	for source := range verdicts {
		if w.suspects[source] = (pane.Span{From: settled.To + 1, To: w.suspects[source].To}); w.suspects[source].Empty() {
			delete(w.suspects, source)
		}
	}
	if err == nil && len(verdicts) == len(due) && time.Since(w.saved) >= checkedEvery {
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		if _, err = w.raw.Write(ctx, nil, &rawclient.Marker{Writer: checkedWriter, Position: plan.Position(now), Changed: pane.Span{From: 1}}); err == nil {
			w.saved = time.Now()
		}
	}
	return err
}

// gather makes suspects of the sources that the new markers may be for. Those that no roster has are left to the sweeps,
// and an agent that claims one later fills its copy from the store.
func (w *recordWatch) gather(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	bypasses, last, err := w.record.Bypasses(limited, w.read)
	if err != nil || len(bypasses) == 0 {
		return err
	}
	// sweepRecent sees a sample only if it is still recent after the longest rest.
	older := pane.Set(pane.Span{From: math.MinInt64, To: w.now() - time.Minute.Milliseconds()})
	for _, times := range bypasses {
		w.direct.told(times.Intersect(older))
	}
	var taken pane.Spans
	if err := w.lead(ctx, func(s *rules.State) {
		labels := s.Catalog().SourceLabels
		for _, source := range s.AllSources() {
			if times := bypasses.Of(labels, source); len(times) == 0 {
				continue
			} else if s.CopyOf(source).Direct {
				taken = taken.Union(times)
			} else {
				w.suspects.add(source, times.Hull())
			}
		}
	}); err != nil {
		return err
	}
	if len(taken) > 0 {
		if _, err := w.markDirect(ctx, taken[0].From); err != nil {
			return err
		}
	}
	// Positions from a clock that was ahead must not hide those that follow once it is set right.
	w.read = min(last, plan.Position(w.now()))
	return nil
}

// intrusionWatch counts the recent samples of a foreign ring's sources whenever another sender may have written to it.
type intrusionWatch struct {
	*controller
	counts bypassedStore
	ring   int
	// seen has each machine's count as of quiet, which is when the last pass began or was found needless.
	seen  map[string]rawclient.Intrusions
	quiet int64
	// polled has each machine's latest count, unless an old agent has worked since.
	polled map[string]rawclient.Intrusions
	// suspects are those that a pass could not decide on.
	suspects        suspects
	passed, retried time.Time
	// blind is what is left of a blindPass, of which each round takes share.
	blind []plan.Source
	share int
}

func (w *intrusionWatch) run(ctx context.Context) error {
	now, mending := w.now(), false
	if err := w.replica.peek(func(s *rules.State) {
		mending = slices.ContainsFunc(s.Catalog().Losses, func(l plan.Loss) bool { return l.Ring == w.ring && l.Awaited() })
	}); err != nil || mending { // That ring has enough to do, and a hole would hide a surplus.
		return err
	}
	mixed := w.hasOldAgents()
	counts, err := w.counts.Intrusions(ctx, w.ring)
	if err != nil {
		return err
	} else if counts == nil {
		return w.lookBlindly(ctx)
	}
	w.noteSenders(counts, mixed || w.hasOldAgents())
	tripped := false
	for address, count := range counts {
		// A process that has ended may have had requests since it was last asked, so a restart counts too.
		if was, known := w.seen[address]; count != was && (known || count.Requests > 0) {
			tripped = true
		}
	}
	if tripped {
		w.direct.told(pane.Set(onward(0))) // It does not say of which times the samples were.
	}
	if tripped && time.Since(w.passed) < auditRest {
		return nil
	}
	since := cmp.Or(w.quiet, now) - auditSpan
	maps.Copy(w.seen, counts)
	if w.quiet = now; tripped {
		w.passed = time.Now()
		await.Sleep(ctx, settling)
		for _, source := range w.sources() {
			w.suspects.add(source, onward(since))
		}
	} else if time.Since(w.retried) < auditRest {
		return nil
	}
	w.retried = time.Now()
	return w.pass(ctx, w.suspects, min(ringPass/time.Duration(len(w.suspects)+1), auditEvery/5))
}

// noteSenders has status tell of another sender if a count has risen. Old agents write where senders do, so a count
// says nothing during an upgrade. A sender then shows in status once a sweep or a pass has found its samples.
func (w *intrusionWatch) noteSenders(counts map[string]rawclient.Intrusions, mixed bool) {
	if mixed {
		clear(w.polled)
		return
	}
	for address, count := range counts {
		if was, known := w.polled[address]; known && count != was && count.Requests > 0 {
			w.direct.intruded.Store(w.now())
		}
	}
	maps.Copy(w.polled, counts)
}

// hasOldAgents reports whether agents of 786a945 may be writing.
func (w *intrusionWatch) hasOldAgents() bool {
	var old int
	return w.replica.peek(func(s *rules.State) { old, _ = s.OldAgents() }) != nil || old > 0
}

// lookBlindly counts the next few sources. Nothing says when to look, so it finds only the senders that keep writing.
func (w *intrusionWatch) lookBlindly(ctx context.Context) error {
	if len(w.blind) == 0 {
		w.blind = w.sources()
		w.share = 1 + len(w.blind)/int(blindPass/intrusionsEvery)
	}
	some := suspects{}
	for ; len(w.blind) > 0 && len(some) < w.share; w.blind = w.blind[1:] {
		some.add(w.blind[0], onward(w.now()-recentSpan.Milliseconds()))
	}
	return w.pass(ctx, some, 0)
}

// sources returns those that may have series in the ring.
func (w *intrusionWatch) sources() (sources []plan.Source) {
	_ = w.replica.peek(func(s *rules.State) { // without a catalog there is no source
		labels := s.Catalog().SourceLabels
		sources = slices.DeleteFunc(s.AllSources(), func(source plan.Source) bool {
			origin, known := rawclient.OriginOf(labels, source)
			return known && rawclient.RingOf(w.raw, origin) != w.ring
		})
	})
	return sources
}

// pass takes in the suspects that have a surplus, and leaves in the map those that it cannot decide on.
func (w *intrusionWatch) pass(ctx context.Context, all suspects, pause time.Duration) error {
	verdicts, err := w.judge(ctx, all, pause, func(ctx context.Context, a audit, span pane.Span) (verdict, error) {
		if a.copy.Name == "" || a.copy.Direct {
			return level, nil // stand-ins read it from the store
		}
		span.To = min(a.now()-settling.Milliseconds(), span.From+longestCount)
		v, err := a.compare(ctx, &counted{span: span})
		if wire.Is(err, wire.TooLarge) {
			return level, nil // no stand-in could read it either
		} else if v != surplus {
			return v, err
		}
		a.direct.live.Add(1)
		return v, a.takeIn(ctx, []plan.Source{a.source}, span.From)
	})
	maps.DeleteFunc(all, func(source plan.Source, _ pane.Span) bool { return verdicts[source] != undecided })
	return err
}
