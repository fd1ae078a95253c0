package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A day's window needs a host's samples for a day after that host has gone. Its stand-in would read them from the raw store again
// every two minutes. But a pane depends only on samples, so the host's future panes are known until it writes again.
// A forecast is some hours of those panes, which are evaluated once in the background and kept on disk.
// Losing one only costs reads. See journal/decisions/forecasts-of-gone-hosts.md.

const (
	// goneAfter is how long after its last sample a contributor gets a forecast. No short window reaches it from then on.
	goneAfter = pull.MinutesReach
	// A forecast is forecastFactor times as long as its contributor has been gone, so a host that returns has wasted little work.
	// It is at most longestForecast long, since it is in memory while it is made.
	forecastFactor, longestForecast = 4, 6 * time.Hour
	// forecastMargin is how long before a forecast ends the next is made, and how long after a failure.
	forecastMargin = 10 * time.Minute
	// forecastShare divides the aggregator's disk budget into what all forecasts may take.
	forecastShare = 8
)

// forecastKey names the forecast of one contributor for one plan.
type forecastKey struct {
	contributor *contributor
	plan        planName
}

// forecast is the state of one forecastKey. forecasts.mu guards all but its first two fields.
type forecast struct {
	shard *shard
	plan  *plan.Plan
	// asked is when a live pane last needed the contributor, and due when the next file is to be made.
	asked, due time.Time
	// longest is lowered when a file has proved too large.
	longest time.Duration
	// file is nil until one has been made.
	file *forecastFile
}

// forecasts are all those of an aggregator. They are safe for concurrent use.
type forecasts struct {
	dir     durable.Dir
	budget  int64
	account *memory.Account
	wake    await.Signal

	mu    sync.Mutex
	byKey map[forecastKey]*forecast
}

func newForecasts(dir durable.Dir, budget int64, account *memory.Account) *forecasts {
	return &forecasts{dir: dir, budget: budget, account: account, wake: await.NewSignal(), byKey: map[forecastKey]*forecast{}}
}

func hasForecast(s *plan.Summary) bool {
	class := pull.ClassOf(s)
	return class == pull.Hours || class == pull.Day
}

// isGone reports whether the contributor's newest sample is goneAfter old. The caller holds the shard's lock.
func (c *contributor) isGone(now time.Time) bool {
	return now.Sub(time.UnixMilli(c.span.To)) >= goneAfter
}

// serve returns the pull.Fetch of a gone contributor whose samples are of some edition.
// It takes each bundle whole from the forecast, or else from evaluate.
func (f *forecasts) serve(s *shard, c *contributor, edition samples.Edition, evaluate pull.Fetch) pull.Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		if !hasForecast(p.Summary(wants[0].Key)) {
			return evaluate(ctx, p, wants)
		}
		file := f.fileOf(s, c, p, edition)
		if file == nil {
			return evaluate(ctx, p, wants)
		}
		hold := f.account.Open(memory.Upkeep, func(error) {})
		defer hold.Close()
		reader := file.reader(hold)
		results := make([]pull.Result, len(wants))
		var rest []int
		for _, bundle := range pull.Bundles(p, wants) {
			for _, i := range bundle {
				var found bool
				results[i], found = reader.read(wants[i])
				if !found {
					rest = append(rest, bundle...)
					break
				}
			}
		}
		if len(rest) > 0 {
			for n, result := range evaluate(ctx, p, pull.Pick(wants, rest)) {
				results[rest[n]] = result
			}
		}
		return results
	}
}

// fileOf notes that a live pane needs a contributor, and returns its file if it has one of that edition.
func (f *forecasts) fileOf(s *shard, c *contributor, p *plan.Plan, edition samples.Edition) *forecastFile {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := forecastKey{c, nameOf(p)}
	fc := f.byKey[key]
	if fc == nil {
		fc = &forecast{shard: s, plan: p, due: time.Now(), longest: longestForecast}
		f.byKey[key] = fc
		f.wake.Send()
	}
	fc.asked = time.Now()
	if fc.file != nil && fc.file.edition != edition {
		fc.file.close()
		fc.file, fc.due = nil, time.Now().Add(forecastMargin) // More late samples may follow.
	}
	return fc.file
}

// run makes forecasts, one at a time, until ctx ends.
func (f *forecasts) run(ctx context.Context) {
	ctx = schedule.With(ctx, schedule.Background)
	for await.SleepUnless(ctx, time.Minute, f.wake) {
		for ctx.Err() == nil && f.renewNext(ctx) {
		}
	}
}

// renewNext makes the file that has been due for longest, and reports whether there was one.
// It first drops the forecasts that live panes no longer ask for.
func (f *forecasts) renewNext(ctx context.Context) bool {
	f.mu.Lock()
	maps.DeleteFunc(f.byKey, func(_ forecastKey, fc *forecast) bool {
		unused := time.Since(fc.asked) > forecastMargin
		if unused {
			fc.file.close()
		}
		return unused
	})
	var key forecastKey
	var next *forecast
	room := f.budget
	for k, fc := range f.byKey {
		room -= fc.file.size()
		if next == nil || fc.due.Before(next.due) {
			key, next = k, fc
		}
	}
	if next == nil || next.due.After(time.Now()) {
		f.mu.Unlock()
		return false
	}
	longest, room := next.longest, min(room+next.file.size(), f.budget/int64(len(f.byKey)))
	f.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, forecastMargin)
	defer cancel()
	file, tooLarge := f.make(ctx, next.shard, key.contributor, next.plan, longest, room)

	f.mu.Lock()
	defer f.mu.Unlock()
	var lasts time.Duration
	if file != nil {
		next.file.close()
		next.file, lasts = file, time.UnixMilli(file.until()).Sub(next.shard.now())
	}
	if tooLarge > 0 {
		next.longest = max(tooLarge/2, 2*forecastMargin)
	}
	next.due = time.Now().Add(max(lasts-forecastMargin, forecastMargin))
	return true
}

// make evaluates a contributor's next panes, and keeps as many as fit in room. The file is nil if that fails.
// If they did not all fit there or in memory, tooLarge is the length of time that they were for.
func (f *forecasts) make(ctx context.Context, s *shard, c *contributor, p *plan.Plan, longest time.Duration, room int64) (_ *forecastFile, tooLarge time.Duration) {
	now := s.now()
	s.mu.Lock()
	isGone, length := c.isGone(now), min(forecastFactor*now.Sub(time.UnixMilli(c.span.To)), longest)
	selected := s.selectionsOf(p).all
	s.mu.Unlock()
	if !isGone {
		return nil, 0
	}
	var wants []pull.Want
	span := pane.Span{From: now.Add(-pull.Recent).UnixMilli(), To: now.Add(length).UnixMilli()}
	for n := range selected.All() {
		of := p.Summaries[n]
		if snapped := of.Grid.Snap(span); hasForecast(of) && of.Twin == 0 && !snapped.Empty() {
			wants = append(wants, pull.Want{Key: of.Key, Span: snapped})
		}
	}
	asked := s.assignmentOf(c, p, wants, nil)
	if asked.isEmpty() {
		return nil, 0
	}
	wants = pull.Pick(wants, asked.wants)
	// With the zero edition the stand-in uses no memos, which are for a few panes at a time.
	standIn := s.standIns.panes(s.scopeOf(asked, func(storeapi.View) {}), samples.Edition{}, s.standIns.evaluator)
	results := s.fetchOrSplit(ctx, p, wants, standIn)
	if slices.ContainsFunc(results, pull.Result.TooLarge) {
		return nil, length
	}
	if countRetryable(results) > 0 {
		return nil, 0
	}
	file, err := writeForecast(f.dir, p, wants, results, span, room)
	if err != nil {
		s.log.Debug("cannot keep the panes of a host that is gone", "err", err)
		return nil, 0
	}
	file.edition = asked.edition
	if file.until() < span.To {
		tooLarge = length
	}
	return file, tooLarge
}
