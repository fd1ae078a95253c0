package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// This is the check of pages in TestRulesEqualPrometheusOnTheFinalSamples, for alerts that fail at some times, and for faults
// in pairs. While senders are late, queries fail or the store has a gap, engines die with no last save, even just after a notice.
func TestNoPageIsLostOrFalseUnderFaultsInPairs(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	seeds, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_SEEDS"), 10, 64)
	first, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_FIRST_SEED"), 10, 64)
	eachSeedFrom(t, first, cmp.Or(seeds, 8), func(w *world, random *rand.Rand) {
		f := startFleet(w, random)
		time.Sleep(6 * time.Minute)
		f.rules = awkwardAlerts(random)
		w.install(3*time.Minute, f.rules.groups()...)
		var disturbed, calm []time.Time
		for range 3 {
			disturbed = append(disturbed, time.Now())
			f.disturbTwice(random)
			calm = append(calm, time.Now())
			time.Sleep(2*patience + upTo(random, time.Minute))
		}
		quiet := time.Now()
		time.Sleep(2 * patience)
		truth, isAny := truthOf(f.prometheus()), func(string) bool { return true }
		w.t.Log("compared", w.requireEveryPage(truth, disturbed, calm, quiet, isAny), "pages")
		w.requireNoFalsePage(truth, quiet, isAny)
	})
}

func awkwardAlerts(random *rand.Rand) (files ruleFiles) {
	conditions := []string{
		`level > 7`, `sum by (zone) (level) > 22`, `rate(work[1m]) < 0.5`,
		`(level > 7) * on () group_left () (level{host=~"3|4"} > 6 or level{host="5"})`,
		`topk(scalar(level{host="3"} > 3), level) > 7`,
		`level > 7 + step()`,
	}
	for i := range 2 {
		file := &ruleFile{place: i, interval: []int{15, 20}[random.IntN(2)]}
		for j, kind := range []string{"Prompt", "Patient"} {
			wait := map[string]string{"Prompt": "0s", "Patient": "1m"}[kind]
			file.alerts = append(file.alerts, fmt.Sprintf(`{alert: %s%d_%d, expr: '%s', for: %s}`, kind, i, j, conditions[random.IntN(len(conditions))], wait))
		}
		files = append(files, file)
	}
	return files
}

// disturbTwice has engines die during another fault. It returns once the store and the engines are well.
func (f *fleet) disturbTwice(random *rand.Rand) {
	kind, lasts := []string{"senders", "failing", "short ranges", "gap"}[random.IntN(4)], upTo(random, 8*time.Minute)
	f.t.Log(time.Now().UnixMilli(), kind, lasts, "engines", len(f.engines))
	mend := func() { f.intercept.Store(nil) }
	switch kind {
	case "senders":
		f.lock.Lock()
		for _, s := range f.senders {
			s.resumes = time.Now().Add(upTo(random, 100*time.Second))
		}
		f.lock.Unlock()
		lasts = 90 * time.Second
	case "failing":
		f.intercept.Store(new(func(context.Context, query.Request) (*query.Answer, error) { return nil, errDown }))
	case "short ranges":
		f.intercept.Store(new(func(ctx context.Context, r query.Request) (*query.Answer, error) {
			if r.Step > 0 && r.End-r.Start > 2*r.Step {
				return nil, errDown
			}
			return f.answer(ctx, r)
		}))
	case "gap":
		mend = f.loseRecentWrites(random)
	}
	end := time.Now().Add(lasts)
	time.Sleep(upTo(random, lasts))
	ids := slices.Sorted(maps.Keys(f.engines))
	if random.IntN(2) == 0 {
		ids = ids[random.IntN(len(ids)):][:1]
	}
	for _, id := range ids {
		if random.IntN(2) == 0 {
			f.engines[id].diesAfter.Store(new(isChange()))
			time.Sleep(10 * time.Second)
		}
		f.t.Log(time.Now().UnixMilli(), "crash of", id)
		f.crash(id)
	}
	time.Sleep(upTo(random, time.Minute))
	for _, id := range ids {
		f.start(id)
	}
	time.Sleep(time.Until(end))
	mend()
}

// loseRecentWrites restores the store, and returns the function that mends the gap.
func (f *fleet) loseRecentWrites(random *rand.Rand) (mend func()) {
	f.set(faults{storeDown: true})
	time.Sleep(upTo(random, time.Minute))
	f.set(faults{gapIn: f.store.restore(time.Now().Add(-upTo(random, 2*time.Minute))).ID})
	return func() {
		f.lock.Lock()
		f.store.resend(f.final)
		f.store.changeLosses(func(l *Losses) { l.Unmended = nil })
		f.lock.Unlock()
		f.set(faults{})
	}
}

// isChange accepts the notice of a user's alert that has begun or ended in the last two minutes.
func isChange() func(*notifier.Alert) bool {
	return func(n *notifier.Alert) bool {
		return !strings.HasPrefix(n.Name(), "Terrace") && (n.Resolved() || time.Since(n.StartsAt) < 2*time.Minute)
	}
}

// crashing lets an engine die at once, with no last word to anyone.
type crashing struct {
	isDead atomic.Bool
	// diesAfter, if it is set, accepts the notice that is to be its last.
	diesAfter atomic.Pointer[func(*notifier.Alert) bool]
	// left is its disk as it was then.
	left *Disk
}

func (e *engine) crashIfDue(sent []*notifier.Alert) {
	if isLast := e.diesAfter.Load(); isLast != nil && slices.ContainsFunc(sent, *isLast) {
		e.die()
	}
}

// die needs the world's lock.
func (e *engine) die() {
	if e.isDead.Swap(true) {
		return
	}
	e.down.Store(true)
	e.alone.Store(true)
	if e.disk != nil {
		e.left = &Disk{copyOf(e.disk.Alerts), copyOf(e.disk.RanUntil), copyOf(e.disk.Breaks), copyOf(e.disk.Arrears)}
	}
}

func copyOf[T any](file statefile.Keeper[T]) *kept[T] {
	value, _ := file.Load()
	return &kept[T]{value: value}
}

func (w *world) crash(id string) {
	w.mu.Lock()
	e := w.engines[id]
	e.die()
	w.mu.Unlock()
	w.stop(id).disk = e.left
}

func (w reach) Write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	if w.from.isDead.Load() {
		return nil, errDown
	}
	return w.world.Write(ctx, all)
}
