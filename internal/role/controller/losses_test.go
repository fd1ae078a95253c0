package controller

import (
	"context"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// lossyRaw is a raw store of one ring that can go back in time, and a reader's client of it.
type lossyRaw struct {
	rawclient.Store
	// marked has the members whose markers it has.
	marked map[string]plan.Position
	check  rawclient.WholeCheck
	reader *catalog.Follower
	// options are those of the replicas' next start.
	options Options

	mu         sync.Mutex
	pulses     []plan.Position
	connected  time.Time
	announced  time.Time
	unsynced   atomic.Bool
	lateLost   atomic.Bool
	pulsesFail atomic.Bool
	full       atomic.Bool
	receipts   map[string]rawclient.Receipt
	started    time.Time
	origin     durable.Origin
	direct     int64
	follows    int64
	told       rawclient.Standing
	warned     []pane.Span
	verdict    rawclient.Verdict
	writers    map[string]plan.Position
	// unclear counts the pulses that called a loss open, and listingTakes is how long a read of warned does.
	unclear      int
	listingTakes time.Duration
	// The pulses from twoLackFrom to twoLackTo are on one replica only, which LastPulse happens to ask.
	twoLackFrom, twoLackTo plan.Position
}

func (r *lossyRaw) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (*lossyRaw) Rings() int                                                         { return 1 }
func (r *lossyRaw) Syncs() bool                                                      { return !r.unsynced.Load() }
func (*lossyRaw) KeepNoticesAlive(context.Context, plan.Position) error              { return nil }
func (*lossyRaw) LatePulse(context.Context, int, plan.Position, plan.Position) error { return nil }
func (r *lossyRaw) LacksLatePulse(context.Context, int, plan.Position) (bool, error) {
	return r.lateLost.Swap(false), nil
}
func (*lossyRaw) Restamp(context.Context, int, plan.Position) error { return nil }
func (r *lossyRaw) CheckWhole(check rawclient.WholeCheck)           { r.check = check }

func (r *lossyRaw) Tell(_ context.Context, standing rawclient.Standing) error {
	r.locked(func() { r.told = standing })
	return nil
}

func (r *lossyRaw) SaveWarned(_ context.Context, losses []pane.Span, at plan.Position) (plan.Position, error) {
	r.locked(func() { r.warned = losses })
	return at, nil
}

func (r *lossyRaw) Warned(context.Context, plan.Position) (losses []pane.Span, _ error) {
	var takes time.Duration
	r.locked(func() { losses, takes = r.warned, r.listingTakes })
	time.Sleep(takes)
	return losses, nil
}

func (r *lossyRaw) Machines(context.Context, int, bool) (machines []rawclient.Machine) {
	r.locked(func() {
		machines = []rawclient.Machine{{Started: r.started.UnixMilli(), Uptime: time.Since(r.started), Origin: r.origin, Direct: r.direct, Follows: r.follows}}
	})
	return machines
}

func (r *lossyRaw) Pulse(_ context.Context, _ int, v rawclient.Verdict) error {
	if v.Given = true; r.pulsesFail.Load() {
		return errRawDown
	}
	if !v.Clear {
		v.Started = 0
		r.locked(func() { r.unclear++ })
	}
	r.locked(func() { r.pulses, r.verdict = append(r.pulses, v.Position), v })
	return nil
}

func (r *lossyRaw) Verdict(context.Context, int, plan.Position) (v rawclient.Verdict, _ error) {
	r.locked(func() { v = r.verdict })
	return v, nil
}

func (r *lossyRaw) LastPulse(_ context.Context, _ int, upTo plan.Position) (last plan.Position, _ error) {
	r.locked(func() {
		if i, _ := slices.BinarySearch(r.pulses, upTo+1); i > 0 {
			last = r.pulses[i-1]
		}
	})
	return last, nil
}

func (r *lossyRaw) FirstMissing(_ context.Context, _ int, pulses []plan.Position) (missing plan.Position) {
	r.locked(func() {
		if i := slices.IndexFunc(pulses, func(p plan.Position) bool { return r.twoLackFrom > 0 && p >= r.twoLackFrom && p <= r.twoLackTo }); i >= 0 {
			missing = pulses[i]
		}
	})
	return missing
}

func (r *lossyRaw) Announce(ctx context.Context, loss plan.Loss, at plan.Position) error {
	if r.full.Load() {
		return errRawDown
	}
	if r.locked(func() { r.announced = time.Now() }); loss.Unwatched {
		loss.Arrived.From = loss.Arrived.To
	}
	_, err := r.Write(ctx, nil, &rawclient.Marker{Writer: "@loss-0", Position: at, Changed: loss.Arrived})
	return err
}

func (r *lossyRaw) Receipts(context.Context, plan.Loss) (receipts map[string]rawclient.Receipt, _ error) {
	r.locked(func() { receipts = maps.Clone(r.receipts) })
	return receipts, nil
}

func (r *lossyRaw) Writers(context.Context, plan.Position) (newest map[string]plan.Position, _ error) {
	r.locked(func() { newest = r.writers })
	return newest, nil
}

func (r *lossyRaw) ReadWriters(_ context.Context, after plan.Position) (newest map[string]plan.Position, _ error) {
	r.locked(func() { newest = maps.Clone(r.marked) })
	maps.DeleteFunc(newest, func(_ string, at plan.Position) bool { return at <= after })
	return newest, nil
}

// restart loses the last writes, and comes back at once.
func (r *lossyRaw) restart(lose time.Duration) {
	time.Sleep(time.Millisecond)
	r.locked(func() {
		r.pulses = slices.DeleteFunc(r.pulses, func(p plan.Position) bool { return int64(p) > time.Now().Add(-lose).UnixMilli() })
		r.direct, r.writers = 0, nil
		r.connected, r.started, r.receipts = time.Now(), time.Now(), map[string]rawclient.Receipt{}
	})
	time.Sleep(time.Millisecond)
}

func (r *lossyRaw) read(ctx context.Context) error {
	read := rawclient.Read{Began: time.Now()}
	r.locked(func() { read.Connected = r.connected })
	return r.check(ctx, read)
}

type noDisk struct{}

func (noDisk) Load() (catalog.State, error) { return catalog.State{}, fs.ErrNotExist }
func (noDisk) Save(catalog.State) error     { return nil }

// withLossyRaw runs the replicas, a reader and two enrolled agents for a minute.
func withLossyRaw(t *testing.T, story func(c *cluster, raw *lossyRaw, start func())) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		raw, log := &lossyRaw{Store: c.raw, started: time.Now(), origin: durable.Origin{Folder: "first", Boot: "first"}}, slog.New(slog.DiscardHandler)
		start := func() {
			c.stop(replicas...)
			for _, id := range replicas {
				n := &node.Node{ID: id, URL: id, Peers: endpoint{c.net, id}, Transport: c.net, Log: log}
				c.spawn(id, func(ctx context.Context) { assert.NoError(t, Serve(ctx, n, raw, c.store, raw.options)) })
			}
			time.Sleep(3 * time.Second)
		}
		start()
		for _, id := range []string{"a", "b"} {
			_, err := controlapi.Ask(t.Context(), c.client, controlapi.Enrol, controlapi.EnrolRequest{Agent: id, URL: id, ClaimsFirst: true, Claim: []plan.Source{plan.Source("host=" + id)}})
			require.NoError(t, err)
		}
		raw.reader = catalog.NewFollower(c.client, raw, noDisk{}, log)
		c.spawn("reader", func(ctx context.Context) {
			raw.reader.Run(ctx, func() controlapi.NodeReport {
				return controlapi.NodeReport{Node: plan.Node{ID: "reader", URL: "reader", Tier: plan.Engine, Budget: 1 << 30}}
			}, func(catalog.State) {})
		})
		time.Sleep(time.Minute)
		began := time.Now()
		require.NoError(t, raw.read(t.Context()))
		require.Zero(t, time.Since(began), "a healthy read waits for nothing")
		story(c, raw, start)
	})
}

func TestReadsAreRefusedFromTheMomentOfALossUntilAllAgentsConfirm(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.restart(0)
		require.NoError(c, raw.read(c.Context()), "a restart that loses nothing")

		raw.restart(20 * time.Second)
		require.ErrorContains(c, raw.read(c.Context()), "may have lost writes")
		require.InDelta(c, time.Now().Add(-20*time.Second).UnixMilli(), c.state().Catalog().Losses[0].Arrived.From, 2000)
		raw.locked(func() { raw.receipts["a"] = rawclient.Whole })
		time.Sleep(time.Minute)
		require.Error(c, raw.read(c.Context()))
		raw.locked(func() { raw.receipts["b"] = rawclient.Whole })
		time.Sleep(3 * time.Second)
		require.NoError(c, raw.read(c.Context()))
		require.Empty(c, c.state().Catalog().Losses)
	})
}

func TestAnAgentThatDoesNotComeBackTurnsTheRefusalIntoAWarning(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.restart(20 * time.Second)
		raw.locked(func() { raw.receipts["a"] = rawclient.Whole })
		time.Sleep(overdueAfter - time.Second)
		require.Error(c, raw.read(c.Context()))
		time.Sleep(10 * time.Second)
		require.NoError(c, raw.read(c.Context()))
		loss := c.state().Catalog().Losses[0]
		require.Equal(c, plan.Overdue, loss.State)
		require.Equal(c, 1, loss.Silent)

		time.Sleep(20 * time.Minute)
		raw.locked(func() {
			require.LessOrEqual(c, time.Since(raw.announced), 2*overdueEvery, "it must still hear of the loss when it does")
			raw.receipts["b"] = rawclient.Whole
		})
		time.Sleep(2 * overdueEvery)
		require.Empty(c, c.state().Catalog().Losses)
	})
}

func TestANewLeaderGoesOnWithTheWaitForAgents(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Whole, "a")
		time.Sleep(2 * time.Minute)
		start()
		time.Sleep(2 * time.Minute)
		c.stop(replicas...)
		time.Sleep(time.Hour)
		start()
		time.Sleep(50 * time.Second)
		require.ErrorContains(c, raw.read(c.Context()), "may have lost writes", "agents may need a leader, so the time without one does not count")
		time.Sleep(30 * time.Second)
		require.NoError(c, raw.read(c.Context()))
		require.Equal(c, plan.Overdue, c.state().Catalog().Losses[0].State)
	})
}

func TestALossGrowsToWhatTheWorstReadLacks(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		time.Sleep(20 * time.Minute)
		from := time.Now().Add(-10 * time.Minute).UnixMilli()
		raw.locked(func() { raw.twoLackFrom, raw.twoLackTo = plan.Position(from), plan.Position(time.Now().UnixMilli()) })
		raw.restart(20 * time.Second)
		time.Sleep(time.Minute)
		losses := c.state().Catalog().Losses
		require.Len(c, losses, 2)
		require.InDelta(c, from, losses[1].Arrived.From, 2000)
		require.Equal(c, plan.Open, losses[1].State)
	})
}

func TestALossWhileNoControllerRuns(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		c.stop(replicas...)
		time.Sleep(10 * time.Second)
		require.NoError(c, raw.read(c.Context()), "reads need no controller")
		raw.restart(30 * time.Second)
		require.ErrorContains(c, raw.read(c.Context()), "has lost its latest writes")
		start()
		require.ErrorContains(c, raw.read(c.Context()), "may have lost writes")
		c.stop(replicas...)
		time.Sleep(10 * time.Second)
		require.Error(c, raw.read(c.Context()))
	})
}

func TestAReaderThatHasHeardOfARepairNeedsNoPulseThatSaysSo(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.restart(20 * time.Second)
		time.Sleep(5 * time.Second)
		raw.pulsesFail.Store(true)
		raw.sign(rawclient.Whole, "a", "b")
		time.Sleep(5 * time.Second)
		require.NoError(c, raw.read(c.Context()))
		c.stop(replicas...)
		time.Sleep(10 * time.Second)
		require.NoError(c, raw.read(c.Context()))
		raw.restart(0)
		require.ErrorContains(c, raw.read(c.Context()), "no controller has checked it")
	})
}

func TestALossWaitsForNoAgentThatWasGoneLongBefore(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		c.spawn("aggregator", func(ctx context.Context) {
			catalog.NewFollower(c.client, c.raw, noDisk{}, slog.New(slog.DiscardHandler)).Run(ctx, func() controlapi.NodeReport {
				return controlapi.NodeReport{Node: plan.Node{ID: "g", URL: "g", Tier: plan.Aggregator, Budget: 1 << 30}, Shards: []controlapi.ShardReport{{Late: []string{"b"}}}}
			}, func(catalog.State) {})
		})
		refuses := func() bool {
			raw.restart(20 * time.Second)
			raw.locked(func() { raw.receipts["a"] = rawclient.Whole })
			time.Sleep(5 * time.Second)
			return raw.read(c.Context()) != nil
		}
		time.Sleep(95 * time.Minute)
		start() // the next leader knows too
		time.Sleep(time.Minute)
		require.False(c, refuses())
		require.Empty(c, c.state().Catalog().Losses)

		time.Sleep(5 * time.Minute)
		raw.unsynced.Store(true)
		require.False(c, refuses())
		require.Equal(c, plan.Overdue, c.state().Catalog().Losses[0].State, "such a store can lose the late samples of hours before")

		_, err := controlapi.Ask(c.Context(), c.client, controlapi.Enrol, controlapi.EnrolRequest{Agent: "b", URL: "b"})
		require.NoError(c, err)
		require.True(c, refuses(), "it is back")
	})
}

func (r *lossyRaw) sign(receipt rawclient.Receipt, members ...string) {
	r.locked(func() {
		for _, member := range members {
			r.receipts[member] = receipt
		}
	})
}

func TestALossThatAnAgentCannotMendIsWarnedOfForGood(t *testing.T) {
	for _, b := range []rawclient.Receipt{rawclient.Short, 0} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
			raw.restart(20 * time.Second)
			raw.sign(rawclient.Whole, "a")
			raw.sign(b, "b")
			for raw.read(c.Context()) != nil {
				time.Sleep(50 * time.Millisecond)
			}
			require.Len(c, raw.reader.Losses(), 1, "the warning begins no later than the reads")
			time.Sleep(3 * time.Second)
			want := map[rawclient.Receipt]plan.LossState{rawclient.Short: plan.Lasting, 0: plan.Overdue}
			require.Equal(c, want[b], c.state().Catalog().Losses[0].State)

			raw.sign(rawclient.Whole, "b")
			time.Sleep(2 * overdueEvery)
			want[0] = plan.Mended
			require.Equal(c, want[b], raw.reader.Losses()[0].State)
		})
	}
}

// A reader that has yet to find a new leader goes by its first pulse.
func TestANewLeadersPulsesDoNotReopenALossThatIsWarnedOf(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Short, "a", "b")
		time.Sleep(time.Minute)
		require.Equal(c, plan.Lasting, c.state().Catalog().Losses[0].State)

		raw.locked(func() { raw.unclear, raw.listingTakes = 0, 300*time.Millisecond })
		start()
		time.Sleep(5 * time.Second)
		raw.locked(func() {
			require.Greater(c, int64(raw.verdict.Position), time.Now().Add(-2*time.Second).UnixMilli())
			require.Zero(c, raw.unclear)
		})
	})
}

func TestAMovedAgentsFormerSelfIsNotWaitedFor(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Whole, "a")
		raw.sign(rawclient.Inherited, "b")
		time.Sleep(unwatchedPatience + 10*time.Second)
		require.NoError(c, raw.read(c.Context()))
		require.Equal(c, plan.Overdue, c.state().Catalog().Losses[0].State, "it may be a clone's original")
	})
}

// A backup that was taken while no controller ran has the last pulse.
func TestAStartThatNoLeaderWatchedIsTrustedOnlyOnTheAgentsWord(t *testing.T) {
	for _, b := range []rawclient.Receipt{rawclient.Whole, rawclient.Short} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
			c.stop(replicas...)
			time.Sleep(time.Minute)
			raw.restart(0)
			require.ErrorContains(c, raw.read(c.Context()), "no controller has checked it")
			start()
			time.Sleep(3 * time.Second)
			time.AfterFunc(2*time.Second, func() {
				raw.sign(rawclient.Whole, "a")
				raw.sign(b, "b")
			})
			if b == rawclient.Whole {
				require.ErrorIs(c, raw.read(c.Context()), rawclient.ErrReadAgain, "the read waits for them")
				require.NoError(c, raw.read(c.Context()))
				require.Empty(c, c.state().Catalog().Losses)
			} else {
				require.ErrorContains(c, raw.read(c.Context()), "agents are sending them again")
			}
		})
	}
}

func TestAnUnwatchedStartOnAFullDiskIsReadAsIfAgentsWereSilent(t *testing.T) {
	for _, folder := range []string{"first", "copy"} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
			c.stop(replicas...)
			time.Sleep(time.Minute)
			raw.restart(0)
			raw.locked(func() { raw.origin.Folder = folder })
			raw.full.Store(true)
			raw.pulsesFail.Store(true)
			start()
			time.Sleep(3 * unwatchedPatience)
			require.NoError(c, raw.read(c.Context()))
			require.Equal(c, folder == "copy", slices.ContainsFunc(c.state().Catalog().Losses, plan.Loss.Warns))
		})
	}
}

func TestALatePulseThatIsGoneOpensALoss(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.unsynced.Store(true)
		raw.lateLost.Store(true)
		time.Sleep(2 * latePulseEvery)
		require.Error(c, raw.read(c.Context()))
	})
}

// The store and the catalog are restored together, and the agent that could tell is away.
func TestAReadersPulseShowsThatAnUnwatchedStartLostWrites(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		for int64(c.state().Ring(0).Pulse) > time.Now().Add(-4*time.Second).UnixMilli() {
			time.Sleep(100 * time.Millisecond)
		}
		c.stop(replicas...)
		raw.restart(3500 * time.Millisecond)
		raw.sign(rawclient.Whole, "a")
		start()
		time.Sleep(2 * unwatchedPatience)
		require.ErrorContains(c, raw.read(c.Context()), "agents are sending them again")
	})
}
