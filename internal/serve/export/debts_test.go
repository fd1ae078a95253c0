package export

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/storetest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// habits are those of a drawn receiver. Between them, the draws cover Prometheus, Cortex and VictoriaMetrics.
type habits struct {
	// ordered refuses what is older than its series' newest sample, and windowed what is an hour older than the newest of all.
	ordered, windowed bool
	keeps             keeping
	maxSamples        int
	// elects takes one replica of a pair, and the other once that has been silent for 30 s.
	elects bool
	bad    func(name labels.Labels, t int64) bool
	// refusesShare of the requests at random, failsShare with a 503, and losesShare of its answers.
	refusesShare, failsShare, losesShare float64
	// The requests with these numbers are refused, so an outage can begin and end between any two.
	downFrom, downUntil int
}

// fickle is a receiver whose habits can change.
type fickle struct {
	mu sync.Mutex
	habits
	random             *rand.Rand
	newest             int64
	last               map[string]int64
	stored             map[sampleKey]int
	elected            map[string]election
	requests, refusals int
}

type election struct {
	replica string
	heard   time.Time
}

func (r *fickle) change(edit func(*habits)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.habits)
}

// answer returns a status, or 0 if the answer is lost.
func (r *fickle) answer(all []series.Series) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	status, isDown := http.StatusOK, r.downFrom <= r.requests && r.requests < r.downUntil
	r.requests++
	switch {
	case r.random.Float64() < r.failsShare:
		return http.StatusServiceUnavailable
	case len(all) > 0 && !r.isElected(all[0].Labels):
		return http.StatusAccepted
	case isDown || r.random.Float64() < r.refusesShare || !r.keep(all):
		r.refusals++
		status = http.StatusBadRequest
	}
	if r.random.Float64() < r.losesShare {
		return 0
	}
	return status
}

func (r *fickle) isElected(name labels.Labels) bool {
	from := originOf(name)
	if !r.elects || from == (origin{}) {
		return true
	}
	if now := r.elected[from.cluster]; now.replica != from.replica && time.Since(now.heard) < 30*time.Second {
		return false
	}
	r.elected[from.cluster] = election{from.replica, time.Now()}
	return true
}

func (r *fickle) keep(all []series.Series) (whole bool) {
	var kept []sampleKey
	offered := 0
	for _, one := range all {
		name, spoiled := one.Labels.String(), r.keeps == keepsUpToTheFirstBadEntry && len(kept) < offered
		var good []sampleKey
		for _, s := range one.Samples {
			late := r.ordered && s.T < r.last[name] || r.windowed && s.T < r.newest-time.Hour.Milliseconds()
			if !late && (r.bad == nil || !r.bad(one.Labels, s.T)) {
				good = append(good, sampleKey{name, s.T})
			}
		}
		offered += len(one.Samples)
		if !spoiled && (len(good) == len(one.Samples) || r.keeps == keepsOtherSamples) {
			kept = append(kept, good...)
		}
	}
	if r.maxSamples > 0 && offered > r.maxSamples || r.keeps == keepsNothing && len(kept) < offered {
		return false
	}
	for _, key := range kept {
		r.stored[key]++
		r.last[key.series] = max(r.last[key.series], key.t)
		r.newest = max(r.newest, key.t)
	}
	return len(kept) == offered
}

// life is one run of the export. Once it is killed, no request and no change of its files has any effect.
type life struct {
	to *fickle
	// fuse counts the requests and changes up to the kill.
	fuse   atomic.Int64
	killed atomic.Bool
	cancel context.CancelFunc
	ended  chan error
}

var errKilled = errors.New("killed")

func (l *life) step(string) error {
	if l.fuse.Add(-1) == 0 {
		l.kill()
	}
	if l.killed.Load() {
		return errKilled
	}
	return nil
}

func (l *life) kill() {
	l.killed.Store(true)
	l.cancel()
}

func (l *life) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	all, err := remotewrite.Decode(body)
	if err != nil || l.step("send") != nil {
		return nil, errKilled
	}
	status := l.to.answer(all)
	time.Sleep(10 * time.Millisecond)
	if l.step("answer") != nil || status == 0 {
		return nil, errKilled
	}
	response := httptest.NewRecorder()
	response.WriteHeader(status)
	return response.Result(), nil
}

// world is a store, an export and a receiver, with a record of all that was written.
type world struct {
	*testing.T
	random *rand.Rand
	raw    *storetest.Store
	to     *fickle
	export Export
	state  *memdir.Dir
	life   *life
	// names are the punctual series, which have samples before next.
	names   []labels.Labels
	next    int64
	written []written
	began   time.Time
}

type written struct {
	name labels.Labels
	t    int64
	// at places the sample's record.
	at objectlog.Position
}

const scrapeEvery = 30 * time.Second

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of each seeded test")
	seedCount = flag.Int("seeds", 0, "how many seeds each seeded test runs")
)

func inWorlds(t *testing.T, seeds int, salt uint64, play func(*world)) {
	for seed := *firstSeed; seed < *firstSeed+uint64(cmp.Or(*seedCount, seeds)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, rand.New(rand.NewPCG(seed, salt)))
				w.start()
				defer func() { w.stop() }()
				time.Sleep(time.Second)
				play(w)
			})
		})
	}
}

func newWorld(t *testing.T, random *rand.Rand) *world {
	w := &world{T: t, random: random, raw: storetest.Start(t, store.Config{Logs: 2}), state: memdir.New(), began: time.Now()}
	w.to = &fickle{random: rand.New(rand.NewPCG(random.Uint64(), 0)), last: map[string]int64{}, stored: map[sampleKey]int{}, elected: map[string]election{}}
	w.export = newExport(w.raw, nil)
	w.export.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	w.next = time.Now().UnixMilli()
	hosts := 1 + random.IntN(3)
	for n := range 2 + random.IntN(8) {
		w.names = append(w.names, labels.FromStrings("__name__", fmt.Sprint("m", n%3), "host", fmt.Sprint(n%hosts), "n", fmt.Sprint(n)))
	}
	return w
}

func (w *world) addPair() {
	for _, name := range []string{"a", "b"} {
		w.names = append(w.names, labels.FromStrings("__name__", "paired", "host", "0", "cluster", "c", replica.ShownLabel, name))
	}
}

func (w *world) start() {
	ctx, cancel := context.WithCancel(w.Context())
	w.life = &life{to: w.to, cancel: cancel, ended: make(chan error, 1)}
	w.state.Before = w.life.step
	w.export.State = w.state
	w.export.HTTP = &http.Client{Transport: w.life}
	go func(e Export, ended chan error) { ended <- e.Run(ctx) }(w.export, w.life.ended)
}

func (w *world) stop() {
	w.life.cancel()
	err := <-w.life.ended
	w.life.ended <- err // A failed test stops it again.
	if !w.life.killed.Load() {
		require.NoError(w, err)
	}
}

// killSoon kills the export at one of its next requests or saves.
func (w *world) killSoon(cutsPower bool) {
	w.life.fuse.Store(int64(1 + w.random.IntN(1<<w.random.IntN(7))))
	for range 4 {
		if !w.life.killed.Load() {
			w.scrapeFor(scrapeEvery)
		}
	}
	w.life.kill()
	w.stop()
	if cutsPower {
		w.state = w.state.Survivor()
	}
}

func (w *world) write(all ...series.Series) {
	stored := slices.Clone(all)
	for i := range stored {
		stored[i].Labels = replica.Scheme{Replica: []string{replica.ShownLabel}}.Stored(stored[i].Labels)
	}
	w.raw.Write(stored...)
	layout, err := w.export.Store.Layout(w.Context())
	require.NoError(w, err)
	heads, err := w.export.Store.Heads(w.Context())
	require.NoError(w, err)
	for _, one := range all {
		for _, s := range one.Samples {
			w.written = append(w.written, written{one.Labels, s.T, heads[layout.LogOf(sourceOf(one.Labels))].Position})
		}
	}
}

func sourceOf(name labels.Labels) plan.Source { return plan.Source("host=" + name.Get("host")) }

// scrape writes the punctual series up to the present.
func (w *world) scrape() {
	var all []series.Series
	var samples []series.Sample
	for ; w.next <= time.Now().UnixMilli(); w.next += scrapeEvery.Milliseconds() {
		samples = append(samples, series.Sample{T: w.next, F: 1})
	}
	for _, name := range w.names {
		all = append(all, series.Series{Labels: name, Samples: samples})
	}
	if len(samples) > 0 {
		w.write(all...)
	}
}

func (w *world) scrapeFor(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); w.scrape() {
		time.Sleep(scrapeEvery)
	}
}

// backlog stops the export for some time.
func (w *world) backlog(length time.Duration) {
	w.stop()
	w.idle(length)
	w.start()
}

func (w *world) idle(length time.Duration) {
	time.Sleep(length)
	w.scrape()
}

// writeLate fills a hole in a series, or writes the past of a new one.
func (w *world) writeLate() {
	one := series.Series{Labels: w.names[w.random.IntN(len(w.names))]}
	if w.random.IntN(2) == 0 || one.Labels.Has(replica.ShownLabel) {
		one.Labels = labels.FromStrings("__name__", "late", "host", fmt.Sprint(w.random.IntN(4)), "n", fmt.Sprint(len(w.written)))
	}
	from := w.next - scrapeEvery.Milliseconds()*int64(10+w.random.IntN(1<<w.random.IntN(11))) + int64(1+len(w.written))
	for i := range int64(1 + w.random.IntN(9)) {
		one.Samples = append(one.Samples, series.Sample{T: from + i*scrapeEvery.Milliseconds(), F: 1})
	}
	w.write(one)
}

// someTime returns up to so many minutes, and mostly far fewer.
func (w *world) someTime(log2Minutes int) time.Duration {
	return time.Duration(1+w.random.IntN(60<<w.random.IntN(log2Minutes+1))) * time.Second
}

// drawBad finds some of a few series' samples bad, for good.
func (w *world) drawBad(names []labels.Labels) func(labels.Labels, int64) bool {
	every, from := int64(1+w.random.IntN(20)), time.Now().UnixMilli()
	until := from + w.someTime(7).Milliseconds()
	chosen := slices.Clone(names)
	return func(name labels.Labels, t int64) bool {
		isChosen := slices.ContainsFunc(chosen, func(one labels.Labels) bool { return labels.Equal(one, name) })
		return isChosen && from <= t && t <= until && t/scrapeEvery.Milliseconds()%every == 0
	}
}

// lacking returns the samples that the receiver does not have. Of a pair, either replica's round counts.
func (w *world) lacking() (all []written) {
	w.to.mu.Lock()
	defer w.to.mu.Unlock()
	for _, s := range w.written {
		if w.to.stored[sampleKey{s.name.String(), s.t}] == 0 && !w.hasOfTheOther(s) {
			all = append(all, s)
		}
	}
	return all
}

// hasOfTheOther allows for the rounds that a failover costs in Cortex itself.
func (w *world) hasOfTheOther(s written) bool {
	if len(w.to.elected) == 0 || !s.name.Has(replica.ShownLabel) {
		return false
	}
	other := labels.NewBuilder(s.name).Set(replica.ShownLabel, map[string]string{"a": "b", "b": "a"}[s.name.Get(replica.ShownLabel)]).Labels().String()
	for t := s.t; t <= s.t+maxRound.Milliseconds(); t += scrapeEvery.Milliseconds() {
		if w.to.stored[sampleKey{other, t}] > 0 {
			return true
		}
	}
	return false
}

// requireNoneForgotten checks the export's first invariant on its files.
func (w *world) requireNoneForgotten() {
	owed := newBook(newReceiver("", nil, nil), 0)
	require.NoError(w, owed.load(w.state))
	saved := Export{State: w.state}
	reached, _ := saved.progress().Load()
	for _, s := range w.lacking() {
		cursor, err := saved.cursor(s.at.Log).Load()
		require.NoError(w, err)
		isPassed := func(p objectlog.Position) bool { return p.Time >= s.at.Time && p.Seq >= s.at.Seq }
		if !isPassed(cursor) && (!isPassed(reached.Heads[s.at.Log]) || s.t >= reached.Answered) {
			continue
		}
		a := owed.of(sourceOf(s.name), s.at.Log)
		ofSeries, ofReplica := a.series[labels.StableHash(s.name)], a.replicas[originOf(s.name)]
		isOwed := a.unread.Has(s.t) || ofSeries != nil && ofSeries.Times.Has(s.t) || ofReplica != nil && ofReplica.Times.Has(s.t)
		require.True(w, isOwed, "%v at %v is neither taken nor owed", s.name, formatTime(s.t))
	}
}

func (w *world) requireAllArrived(but func(labels.Labels, int64) bool) {
	for _, s := range w.lacking() {
		require.True(w, but != nil && but(s.name, s.t), "the receiver lacks %v at %v", s.name, formatTime(s.t))
	}
}

// restore takes the store back, and then writes again what it has lost, as agents do.
func (w *world) restore() {
	restore, kept := w.raw.Backup(), len(w.written)
	w.scrapeFor(w.someTime(3))
	lost := w.written[kept:]
	w.written = slices.Clip(w.written[:kept])
	restore()
	w.raw.ClearGaps()
	for _, s := range lost {
		w.write(series.Series{Labels: s.name, Samples: []series.Sample{{T: s.t, F: 1}}})
	}
}

func (w *world) drawHabits(h *habits) {
	share := func() float64 { return []float64{0, 0, 0, 0.1, 0.6, 1}[w.random.IntN(6)] }
	*h = habits{
		ordered: w.random.IntN(2) == 0, windowed: w.random.IntN(2) == 0, keeps: keeping(w.random.IntN(4)), elects: h.elects,
		refusesShare: share(), failsShare: share() / 2, losesShare: share() / 3,
		bad: w.drawBad(w.names[:w.random.IntN(len(w.names)+1)]),
	}
	if w.random.IntN(4) == 0 {
		h.maxSamples = 1 + w.random.IntN(20)
	}
}

func TestNoSampleIsForgottenWhateverTheReceiverDoes(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(6, 60), 35, func(w *world) {
		if w.random.IntN(2) == 0 {
			w.to.change(func(h *habits) { h.elects = w.random.IntN(3) > 0 })
			w.scrapeFor(time.Minute)
			w.addPair()
		}
		for range 12 {
			switch w.random.IntN(9) {
			case 0, 1:
				w.to.change(w.drawHabits)
			case 2, 3:
				w.killSoon(w.random.IntN(2) == 0)
				w.requireNoneForgotten()
				w.idle(w.someTime(7))
				w.start()
			case 4:
				w.backlog(w.someTime(8))
			case 5, 6:
				w.writeLate()
			case 7:
				w.raw.Down()
				w.raw.Up()
			default:
				w.restore()
			}
			if w.random.IntN(2) == 0 {
				w.scrapeFor(w.someTime(4))
			}
		}
		w.stop()
		w.requireNoneForgotten()
		w.to.change(func(h *habits) { *h = habits{} })
		w.start()
		w.scrapeFor(10 * time.Minute)
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
	})
}

func (w *world) beStrict() {
	w.to.change(func(h *habits) { *h = habits{ordered: true, windowed: true, keeps: keeping(w.random.IntN(4))} })
}

func TestARefusalOfUnderFiveMinutesCostsAnOrderedReceiverNothing(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(4, 40), 351, func(w *world) {
		w.beStrict()
		w.scrapeFor(w.someTime(2))
		w.stop()
		w.idle(w.someTime(8))
		some := w.drawBad(w.names[:w.random.IntN(len(w.names)+1)])
		w.to.change(func(h *habits) {
			h.refusesShare = []float64{0, 0.3, 0.6, 0.9, 1}[w.random.IntN(5)]
			h.keeps = keepsNothing
			h.bad = some
		})
		time.AfterFunc(time.Duration(w.random.Int64N(int64(patience))), func() {
			w.to.change(func(h *habits) { h.refusesShare, h.bad = 0, nil })
		})
		w.start()
		w.scrapeFor(8 * time.Minute)
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
		for key, count := range w.to.stored {
			require.Equal(w, 1, count, "%v was repeated", key)
		}
	})
}

// The refusal ends between two tries. TestALoneStepRisksOneStretchOfOneSeries has it end within one.
func TestARefusalOfEverythingCostsAnOrderedReceiverNothing(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(2, 20), 352, func(w *world) {
		w.beStrict()
		w.scrapeFor(w.someTime(2))
		w.backlog(w.someTime(8))
		time.Sleep(time.Duration(w.random.IntN(500)) * time.Millisecond)
		w.to.change(func(h *habits) { h.refusesShare = 1 })
		w.scrapeFor(patience + w.someTime(7))
		for before := -1; before != w.to.countRefusals(); time.Sleep(50 * time.Millisecond) {
			before = w.to.countRefusals()
		}
		w.to.change(func(h *habits) { h.refusesShare = 0 })
		w.scrapeFor(3 * time.Minute)
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
	})
}

func (r *fickle) countRefusals() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refusals
}

func TestALoneStepRisksOneStretchOfOneSeries(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(3, 20), 353, func(w *world) {
		w.beStrict()
		w.stop()
		w.idle(3 * time.Hour)
		first, steps := w.written[0].t, 1+w.random.IntN(10)
		w.to.change(func(h *habits) {
			h.keeps = keepsNothing
			h.bad = func(_ labels.Labels, t int64) bool {
				if time.Since(w.began) > 3*time.Hour+patience && t == first+int64(steps)*scrapeEvery.Milliseconds() {
					h.bad = nil
				}
				return h.bad != nil
			}
		})
		w.start()
		w.scrapeFor(15 * time.Minute)
		time.Sleep(time.Minute)
		lacking := w.lacking()
		require.Len(w, lacking, steps)
		for _, s := range lacking {
			require.Equal(w, lacking[0].name, s.name)
		}
		w.stop()
		w.requireNoneForgotten()
		w.start()
	})
}

func TestBadSamplesCostNoOtherAndDelayOnlyTheirSeries(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(4, 40), 354, func(w *world) {
		w.beStrict()
		w.scrapeFor(time.Minute)
		affected := w.names[:1+w.random.IntN(len(w.names)-1)]
		bad := w.drawBad(affected)
		w.to.change(func(h *habits) { h.bad = bad })
		if w.random.IntN(2) == 0 {
			w.backlog(w.someTime(8))
			w.scrapeFor(40 * time.Minute)
		} else if w.to.keeps != keepsNothing {
			// The first refusal of each series delays those that shared its request, since their repeats are refused too.
			w.scrapeFor(25 * time.Minute)
		}
		for range 30 {
			w.scrapeFor(scrapeEvery)
			time.Sleep(2 * pause)
			for _, s := range w.lacking() {
				isAffected := func(name labels.Labels) bool { return labels.Equal(name, s.name) }
				require.True(w, slices.ContainsFunc(affected, isAffected), "%v lacks %v at %v", s.name, formatTime(s.t), time.Now())
			}
		}
		end := time.Now().UnixMilli()
		w.scrapeFor(10 * time.Minute)
		w.requireAllArrived(func(name labels.Labels, t int64) bool { return t > end || bad(name, t) })
		require.LessOrEqual(w, w.to.countRefusals(), 10*len(w.written))
	})
}

func TestAnOutageBesideBadSamplesCostsAnOrderedReceiverNoSoundOne(t *testing.T) {
	xfail.OnRequest(t, "in some seeds, sound samples of series that have bad ones stay owed, and out of order (35.8)")
	t.Parallel()
	inWorlds(t, 60, 231, func(w *world) {
		w.beStrict()
		w.stop()
		w.idle(5*time.Minute + w.someTime(8))
		share, isBad := float64(w.random.IntN(3))/10, map[sampleKey]bool{}
		for _, s := range w.written {
			isBad[sampleKey{s.name.String(), s.t}] = w.random.Float64() < share
		}
		bad := func(name labels.Labels, t int64) bool { return isBad[sampleKey{name.String(), t}] }
		down := w.random.IntN(1 << w.random.IntN(10))
		w.to.change(func(h *habits) {
			h.bad = bad
			h.downFrom, h.downUntil = down, down+1+w.random.IntN(1<<w.random.IntN(9))
		})
		w.start()
		w.scrapeFor(time.Hour)
		time.Sleep(time.Minute)
		w.requireAllArrived(bad)
	})
}

func TestAKillRepeatsOnlyTheRequestsUnderWay(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(4, 40), 355, func(w *world) {
		w.scrapeFor(w.someTime(4))
		w.stop()
		w.idle(w.someTime(8))
		if w.random.IntN(2) == 0 {
			w.raw.Down()
			w.raw.Up()
			w.idle(scrapeEvery)
		}
		w.start()
		w.killSoon(w.random.IntN(2) == 0)
		w.idle(w.someTime(7))
		w.start()
		time.Sleep(2 * time.Minute)
		w.requireAllArrived(nil)
		var repeated []int64
		for key, count := range w.to.stored {
			if count > 1 {
				repeated = append(repeated, key.t)
			}
		}
		if len(repeated) > 0 {
			require.LessOrEqual(w, slices.Max(repeated)-slices.Min(repeated), stretchLength.Milliseconds())
		}
	})
}

// While the export is down, the log merges headers from both sides of its cursor.
func TestAKillJustAfterABacklogRepeatsNothing(t *testing.T) {
	t.Parallel()
	inWorlds(t, 1, 359, func(w *world) {
		w.write(eachMinute(4*time.Hour, 0, "host", "0"))
		time.Sleep(4 * pause)
		w.life.kill()
		w.stop()
		w.scrapeFor(time.Hour)
		w.start()
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
		for key, count := range w.to.stored {
			require.Equal(w, 1, count, "%v was repeated", key)
		}
	})
}

func TestAHostsBacklogOfHoursStaysInOrderBesideLiveSamples(t *testing.T) {
	t.Parallel()
	inWorlds(t, 1, 358, func(w *world) {
		w.to.change(func(h *habits) { h.ordered = true })
		w.scrapeFor(time.Minute)
		w.write(eachMinute(5*time.Hour, 0, "host", "back"))
		w.scrapeFor(time.Minute)
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
	})
}

func TestABacklogWaitsForTheSurvivorsElection(t *testing.T) {
	t.Parallel()
	inWorlds(t, longtest.Size(4, 20), 356, func(w *world) {
		w.beStrict()
		w.to.change(func(h *habits) { h.elects = true })
		w.addPair()
		w.scrapeFor(2 * time.Minute)
		w.stop()
		w.idle(w.someTime(3))
		dead := len(w.names) - 1 - w.random.IntN(2)
		w.names = slices.Delete(w.names, dead, dead+1)
		w.idle(20*time.Minute + w.someTime(8))
		w.start()
		w.scrapeFor(3 * time.Minute)
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
	})
}

func TestA202IsNoDeliveryThoughItIsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	inWorlds(t, 1, 360, func(w *world) {
		w.to.change(func(h *habits) { h.elects = true })
		w.names = nil
		w.addPair()
		w.names = w.names[1:]
		w.stop()
		w.idle(20 * time.Minute)
		w.to.isElected(labels.FromStrings("cluster", "c", replica.ShownLabel, "a"))
		w.start()
		time.Sleep(2 * time.Minute)
		w.requireAllArrived(nil)
	})
}

func TestASecondKillRepeatsNoDebtThatWasPaid(t *testing.T) {
	t.Parallel()
	inWorlds(t, 1, 361, func(w *world) {
		w.scrapeFor(time.Minute)
		time.Sleep(2 * pause)
		w.to.change(func(h *habits) { h.refusesShare = 1 })
		w.scrapeFor(4 * time.Minute)
		time.Sleep(2 * pause)
		w.life.kill()
		w.stop()
		// The next start must pay the debts before it sends anything else.
		w.next += time.Hour.Milliseconds()
		w.idle(time.Hour + time.Minute)
		w.to.change(func(h *habits) { h.refusesShare = 0 })
		w.start()
		time.Sleep(25 * time.Millisecond)
		w.life.kill()
		w.stop()
		w.start()
		time.Sleep(time.Minute)
		w.requireAllArrived(nil)
		for key, count := range w.to.stored {
			require.False(w, count > 1 && key.t <= w.began.Add(90*time.Second).UnixMilli(), "%v was repeated", key)
		}
	})
}

func TestAStopThatTheLogsHaveForgottenLosesNothing(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inWorlds(t, 1, 357, func(w *world) {
		w.beStrict()
		w.names = w.names[:2]
		w.scrapeFor(2 * time.Minute)
		w.stop()
		for range 60 {
			w.idle(time.Hour)
			w.raw.Down()
			w.raw.Up()
		}
		w.start()
		time.Sleep(3 * time.Minute)
		w.requireAllArrived(nil)
	})
}
