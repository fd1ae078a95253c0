package agent_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errDown = errors.New("down")

// world is a raw store and a controller under a fake clock. It checks each write against the protocol.
type world struct {
	t     *testing.T
	start int64
	// foreign makes the store hide conflicts, as Cortex does.
	foreign bool
	// whois, if set, says where an agent's URL leads the controller.
	whois func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error)
	// reserve is agent.Options.Reserve.
	reserve func(context.Context, controlapi.ReserveRequest) (uint64, error)

	mu  sync.Mutex
	rng *rand.Rand
	raw *rawclient.Memory
	// fault may fail a step. It is called without mu.
	fault func(h *host, step string) error
	// down fails the steps that start with a key: "raw" or "controller".
	down map[string]bool
	// full makes the store refuse every sample for now.
	full atomic.Bool
	// crowded does the same for the metric that it names.
	crowded string
	// withheld is a host whose reads the store forbids.
	withheld string
	// longestRead, if set, is the most milliseconds of the past that the store gives at once.
	longestRead atomic.Int64
	// reads counts the agents' reads of samples.
	reads atomic.Int64
	// selected counts the series that those have returned.
	selected atomic.Int64
	// skew is how far the agents' wall clocks are ahead.
	skew atomic.Int64
	// sharesClock has the store refuse markers by those clocks.
	sharesClock bool
	// markers are in order of arrival. arrived has how many there were when each sample was first stored.
	markers []rawclient.Marker
	arrived map[sampleID]int
	sources map[plan.Source]*plan.Enrolment
	// losses are those that the controller knows of, and restarted is when the last one was.
	losses    []rawclient.Notice
	restarted time.Time
	// began is that of the last enrolment.
	began int64
	// midUpgrade has the controller drop what agents say of themselves. known says that it has kept the last.
	midUpgrade, known bool
	// noWitness means that the controller remembers no member's writes, as when its catalog has gone back too.
	noWitness bool
	// suffix renames every member.
	suffix string
	// sourceLabels, if set, replace the default ones.
	sourceLabels plan.SourceLabels
	fences       map[string]plan.Position
}

func simulate(t *testing.T, seed uint64, story func(*testing.T, *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		story(t, &world{
			t: t, start: now(), rng: rand.New(rand.NewPCG(seed, 0)), raw: rawclient.NewMemory(), down: map[string]bool{},
			arrived: map[sampleID]int{}, sources: map[plan.Source]*plan.Enrolment{}, fences: map[string]plan.Position{},
		})
	})
}

func now() int64 { return time.Now().UnixMilli() }

func ago(d time.Duration) int64 { return now() - d.Milliseconds() }

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) setDown(part string, down bool) { w.locked(func() { w.down[part] = down }) }

func (w *world) setFault(f func(*host, string) error) { w.locked(func() { w.fault = f }) }

func (w *world) store() (raw *rawclient.Memory) {
	w.locked(func() { raw = w.raw })
	return raw
}

// marked returns the times that markers have covered since there were n, and how many there are now.
func (w *world) marked(n int) (spans pane.Spans, count int) {
	w.locked(func() {
		for _, m := range w.markers[n:] {
			spans = spans.Union(pane.Set(m.Changed))
		}
		count = len(w.markers)
	})
	return spans, count
}

func (w *world) enrolment(source plan.Source) (e plan.Enrolment) {
	w.locked(func() {
		e = *w.sources[source]
		e.Claims = slices.Clone(e.Claims)
	})
	return e
}

func holds(e *plan.Enrolment, member string) bool {
	return e != nil && slices.ContainsFunc(e.Claims, func(c plan.Claim) bool { return c.Member == member && c.Released == 0 })
}

// setClaim claims or releases a source. The caller holds mu.
func (w *world) setClaim(source plan.Source, member string, at plan.Position, released int64) {
	if w.sources[source] == nil {
		w.sources[source] = &plan.Enrolment{Source: source}
	}
	e := w.sources[source]
	if i := slices.IndexFunc(e.Claims, func(c plan.Claim) bool { return c.Member == member }); i >= 0 {
		e.Claims[i].Released = released
	} else {
		e.Claims = append(e.Claims, plan.Claim{Member: member, Since: at, Added: plan.Position(now())})
	}
	writers := slices.DeleteFunc(slices.Clone(e.Claims), func(c plan.Claim) bool { return c.Released != 0 })
	if len(writers) > 1 {
		e.Owner = ""
	} else if len(writers) == 1 && e.Owner != writers[0].Member {
		e.Owner, e.Epoch = writers[0].Member, e.Epoch+1
	}
}

// host is a machine that runs one agent after another.
type host struct {
	*world
	id   string
	disk *memdisk.Disk
	// card is the address of its network card. It is guarded by mu.
	card string
	// diskBudget, if set, is that of its next process.
	diskBudget int64
	// port ends its URL.
	port string
	*life
}

// life is one agent process, and its way to the raw store and the controller.
type life struct {
	host   *host
	agent  *agent.Agent
	alive  context.Context
	kill   context.CancelFunc
	cancel context.CancelFunc
	done   chan struct{}
	exit   error
}

func (w *world) host(id string) *host {
	h := &host{world: w, id: id, disk: memdisk.New()}
	h.boot()
	w.t.Cleanup(h.crash)
	return h
}

func (h *host) boot() {
	l := &life{host: h, done: make(chan struct{})}
	l.alive, l.kill = context.WithCancel(context.Background())
	ctx, cancel := context.WithCancel(l.alive)
	l.cancel = cancel
	l.agent = agent.New(agent.Options{
		ID: h.id, URL: "http://" + h.id + h.port, Budget: 1000 << 10, DiskBudget: cmp.Or(h.diskBudget, 1<<20), Raw: l, Foreign: h.foreign, Enrol: l.enrol, Owns: l.owns, Wrote: l.wrote, Lost: l.lost, Gate: l, Log: slog.New(slog.DiscardHandler),
		Machine: h.machine, Reserve: h.reserve, Commons: l,
		Replicas: agent.ReplicaLabels{Replica: []string{"__replica__"}},
		Clock:    func() time.Time { return time.Now().Add(time.Duration(h.skew.Load())) },
		Disk:     h.disk.Mount(func(operation string) error { return l.step("disk", operation) }),
	}.WithoutCards(h.whois))
	h.life = l
	go func() {
		defer close(l.done)
		l.exit = l.agent.Run(ctx)
	}()
	synctest.Wait()
}

// crash cuts the power. stop shuts down cleanly.
func (h *host) crash() {
	h.kill()
	<-h.done
	assert.NoError(h.t, h.exit)
	h.locked(func() { h.disk.Crash(h.rng) })
}

func (h *host) stop() {
	h.cancel()
	<-h.done
}

// reboot crashes, and starts on another disk if one is given.
func (h *host) reboot(disk *memdisk.Disk) {
	if h.crash(); disk != nil {
		h.disk = disk
	}
	h.boot()
}

// step is a point at which a process can fail. A dead one gets past none.
func (l *life) step(part, what string) error {
	var fault func(*host, string) error
	var down bool
	l.host.locked(func() { fault, down = l.host.fault, l.host.down[part] })
	if down {
		return errDown
	}
	if fault != nil && l.alive.Err() == nil {
		if err := fault(l.host, part+" "+what); err != nil {
			return err
		}
	}
	return l.alive.Err()
}

func (l *life) enrol(_ context.Context, r controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	reply := controlapi.EnrolReply{Member: r.Agent, SourceLabels: plan.DefaultSourceLabels()}
	if err := l.step("controller", "request"); err != nil {
		return reply, err
	}
	w := l.host.world
	w.locked(func() {
		w.began, reply.Kept = r.Began, !w.midUpgrade
		w.known = reply.Kept
		if reply.Member += w.suffix; w.sourceLabels != nil {
			reply.SourceLabels = w.sourceLabels
		}
		for _, source := range r.Release {
			if holds(w.sources[source], r.Agent) && r.Position > w.fences[r.Agent+string(source)] {
				w.setClaim(source, r.Agent, 0, now())
			}
		}
		for _, source := range r.Claim {
			w.setClaim(source, r.Agent, r.Position, 0)
			w.fences[r.Agent+string(source)] = r.Position
			e := *w.sources[source]
			e.Claims = slices.Clone(e.Claims)
			reply.Claimed = append(reply.Claimed, e)
		}
		reply.Released = map[plan.Source]int64{}
		for source, e := range w.sources {
			if i := slices.IndexFunc(e.Claims, func(c plan.Claim) bool { return c.Member == r.Agent && c.Released != 0 }); i >= 0 {
				reply.Released[source] = e.Claims[i].Released
			}
		}
		reply.Held = slices.DeleteFunc(slices.Sorted(maps.Keys(w.sources)), func(s plan.Source) bool { return !holds(w.sources[s], r.Agent) })
	})
	return reply, l.step("controller", "reply")
}

func (l *life) owns(_ context.Context, r controlapi.OwnsRequest) (bool, error) {
	owns := true
	l.host.locked(func() {
		for _, epoch := range r.Epochs {
			e := l.host.sources[epoch.Source]
			owns = owns && e != nil && e.Owner == r.Member && e.Epoch == epoch.Number
		}
	})
	return owns, l.step("controller", "owns")
}

func (l *life) lost(ctx context.Context, _ plan.Position) error {
	if err := cmp.Or(l.step("controller", "lost"), ctx.Err()); err != nil {
		return err
	}
	return l.step("controller", "heard of a loss")
}

func (l *life) wrote(_ context.Context, r controlapi.WroteRequest) (wrote bool, _ error) {
	l.host.locked(func() {
		wrote = slices.ContainsFunc(l.host.markers, func(m rawclient.Marker) bool {
			return m.Writer == r.Member && m.Position > r.After && m.Position < r.Before
		})
	})
	return wrote && !l.host.noWitness, l.step("controller", "wrote")
}

// Write stores series by series, so that a fault can leave half a batch.
func (l *life) Write(ctx context.Context, batch []rawclient.Series, marker *rawclient.Marker) (refusals []rawclient.Refusal, err error) {
	w := l.host.world
	for i, series := range batch {
		if err := errors.Join(l.step("raw", "series"), ctx.Err()); err != nil {
			return nil, err
		}
		w.locked(func() {
			source := append(slices.Clone(w.sourceLabels), plan.DefaultSourceLabels()...).Of(series.Labels)
			if w.full.Load() || series.Labels.Get("__name__") == w.crowded {
				refusals = append(refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(series.Samples), Cause: "series limit", ForNow: true})
				return
			}
			if series.Labels.Has("refuse") {
				refusals = append(refusals, rawclient.Refusal{Series: i, Times: []int64{series.Samples[0].T}, Cause: "not wanted"})
				return
			}
			for _, sample := range series.Samples {
				if _, ok := w.arrived[sampleKey(series.Labels, sample.T)]; !ok {
					assert.True(w.t, holds(w.sources[source], l.host.id), "%s wrote %s without a claim", l.host.id, source)
					w.arrived[sampleKey(series.Labels, sample.T)] = len(w.markers)
				}
			}
			if conflicts, _ := w.raw.Write(context.WithoutCancel(ctx), batch[i:i+1], nil); len(conflicts) > 0 && !w.foreign {
				conflicts[0].Series = i
				refusals = append(refusals, conflicts[0])
			}
		})
	}
	if marker != nil {
		if err := errors.Join(l.step("raw", "marker"), ctx.Err()); err != nil {
			return nil, err
		}
		w.locked(func() { err = w.storeMarker(context.WithoutCancel(ctx), *marker) })
	}
	return refusals, errors.Join(err, l.step("raw", "reply"))
}

func (w *world) storeMarker(ctx context.Context, marker rawclient.Marker) error {
	limit := time.Now().Add(10 * time.Minute)
	if w.sharesClock {
		limit = limit.Add(time.Duration(w.skew.Load()))
	}
	if int64(marker.Position) > limit.UnixMilli() {
		return errors.New("too far in the future")
	}
	if strings.HasSuffix(marker.Writer, rawclient.IntentWriter("")) { // no reader follows those
		_, err := w.raw.Write(ctx, nil, &marker)
		return err
	}
	if slices.Contains(w.markers, marker) {
		return nil
	}
	for _, m := range w.markers {
		assert.False(w.t, m.Writer == marker.Writer && m.Position >= marker.Position, "marker %v follows %v", marker, m)
	}
	w.markers = append(w.markers, marker)
	_, err := w.raw.Write(ctx, nil, &marker)
	return err
}

func (l *life) Markers(ctx context.Context, writer string, after plan.Position) ([]rawclient.Marker, error) {
	if err := l.step("raw", "markers"); err != nil {
		return nil, err
	}
	if ctx.Value(guardedKey{}) != nil {
		if err := l.Whole(ctx, 0, 0); err != nil {
			return nil, err
		}
	}
	return l.host.store().Markers(ctx, writer, after)
}

func (l *life) CommonTime(context.Context, string) (time.Time, error) {
	if l.host.sharesClock {
		return time.Now().Add(time.Duration(l.host.skew.Load())), nil
	}
	return time.Now(), nil
}

func (l *life) SetFlag(ctx context.Context, origins []string, flag rawclient.Flag) error {
	if err := l.step("raw", "flag"); err != nil {
		return err
	}
	return l.host.store().SetFlag(ctx, origins, flag)
}

func (l *life) Flags(ctx context.Context, origins []string, now int64) ([]rawclient.Flag, error) {
	if err := l.step("raw", "flags"); err != nil {
		return nil, err
	}
	return l.host.store().Flags(ctx, origins, now)
}

func (l *life) ListHistograms(ctx context.Context, origin string, metrics []pane.Metric, at int64) error {
	if err := l.step("raw", "list"); err != nil {
		return err
	}
	return l.host.store().ListHistograms(ctx, origin, metrics, at)
}

func (l *life) HistogramsListed(ctx context.Context, origins []string, after int64) ([]pane.Metric, error) {
	if err := l.step("raw", "listed"); err != nil {
		return nil, err
	}
	return l.host.store().HistogramsListed(ctx, origins, after)
}

func (l *life) Querier(from, to int64) (storage.Querier, error) {
	if err := l.step("raw", "read"); err != nil {
		return nil, err
	}
	l.host.reads.Add(1)
	if most := l.host.longestRead.Load(); most > 0 && min(to, now())-from > most {
		return nil, wire.Errorf(wire.TooLarge, "too long")
	}
	q, err := l.host.store().Querier(from, to)
	return gated{counting{q, &l.host.selected}, l}, err
}

type counting struct {
	storage.Querier
	series *atomic.Int64
}

func (q counting) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return countingSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.series}
}

type countingSet struct {
	storage.SeriesSet
	series *atomic.Int64
}

func (s countingSet) Next() bool {
	more := s.SeriesSet.Next()
	if more {
		s.series.Add(1)
	}
	return more
}

type sampleID struct {
	series string
	t      int64
}

func sampleKey(series labels.Labels, t int64) sampleID { return sampleID{series.String(), t} }

// try writes once. It checks that each sample that is acknowledged is stored, and was marked after it arrived.
func (h *host) try(batch ...rawclient.Series) ([]rawclient.Refusal, error) {
	refusals, err := h.agent.Write(h.alive, batch)
	if err != nil || h.alive.Err() != nil {
		return nil, errors.Join(err, h.alive.Err())
	}
	for i, series := range batch {
		held, err := rawclient.Compare(h.t.Context(), h.store(), []rawclient.Series{series}, rawclient.Hull(batch), false)
		assert.NoError(h.t, err)
		for _, sample := range series.Samples {
			if slices.ContainsFunc(refusals, func(r rawclient.Refusal) bool { return r.Series == i && slices.Contains(r.Times, sample.T) }) {
				continue
			}
			key, since, stored := sampleKey(series.Labels, sample.T), 0, false
			h.locked(func() { since, stored = h.arrived[key] })
			spans, _ := h.marked(since)
			assert.True(h.t, stored && !slices.Contains(held[0].Conflicts, sample.T), "%v is acknowledged and not stored", key)
			assert.True(h.t, spans.Has(sample.T), "%v is acknowledged and not marked", key)
		}
	}
	return refusals, nil
}

// write expects a write to be taken whole.
func (h *host) write(batch ...rawclient.Series) {
	h.t.Helper()
	refusals, err := h.try(batch...)
	require.NoError(h.t, err)
	require.Empty(h.t, refusals)
}

// refuse expects a write to fail within a few seconds.
func (h *host) refuse(batch ...rawclient.Series) {
	h.t.Helper()
	start := time.Now()
	_, err := h.try(batch...)
	require.Error(h.t, err)
	require.LessOrEqual(h.t, time.Since(start), 5*time.Second)
}
