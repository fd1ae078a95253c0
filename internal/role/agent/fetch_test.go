package agent_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// wide is a scrape of a host with so many series.
func wide(host string, n int, more ...string) (all []series.Series) {
	for i := range n {
		all = append(all, point("c", host, now(), float64(i), append(more, "n", fmt.Sprint(i))...))
	}
	return all
}

func TestPanesAreRightAfterAnyRestart(t *testing.T) {
	for name, c := range map[string]struct {
		restart func(m *machine, old *memdisk.Disk)
		fetches bool
	}{
		"clean":   {func(m *machine, _ *memdisk.Disk) { m.stop(); m.boot() }, false},
		"crash":   {func(m *machine, _ *memdisk.Disk) { m.reboot(nil) }, false},
		"state":   {func(m *machine, _ *memdisk.Disk) { m.stop(); m.disk.CorruptFile("state", m.rng); m.boot() }, false},
		"log":     {func(m *machine, _ *memdisk.Disk) { m.crash(); m.corruptLog(); m.boot() }, true},
		"empty":   {func(m *machine, _ *memdisk.Disk) { m.reboot(memdisk.New()) }, true},
		"old":     {func(m *machine, old *memdisk.Disk) { m.reboot(old) }, true},
		"samples": {func(m *machine, _ *memdisk.Disk) { m.stop(); m.disk.CorruptSamples(); m.boot() }, true},
		"running": {func(m *machine, _ *memdisk.Disk) { m.disk.CorruptSamples(); m.gives("one", now()) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m := w.machine("a")
				m.write(run("one", ago(2*time.Hour), now()))
				m.steady("one", 6*time.Minute)
				old := m.disk.Snapshot()
				m.steady("one", 2*time.Minute)
				c.restart(m, old)
				m.steady("one", 2*time.Minute)
				m.requireGives("one", now())
				m.requireGives("one", ago(time.Hour))
				m.requireLevel("one")
				require.Equal(t, c.fetches, m.metric("samples_refilled_total") > 0)
				require.Zero(t, m.metric("samples_resent_total"))
				require.Empty(t, w.store.Gaps())
			})
		})
	}
}

func (m *machine) corruptLog() {
	files, err := m.disk.Mount(nil).List()
	require.NoError(m.t, err)
	m.disk.CorruptFile(files[0], m.rng)
}

func TestAnEmptyDiskTakesWritesAndServesNewPanesFirst(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(24*time.Hour), now()))
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.ReadMethod {
				time.Sleep(10 * time.Second)
			}
			return call()
		})
		m.reboot(memdisk.New())
		pass(scrape)
		m.write(point("c", "one", now(), 1))
		pass(time.Millisecond)
		require.EqualValues(t, 1, m.metric("sources_refilling"), "it fetches its own samples unasked")
		m.askSince("one", ago(day))
		require.False(t, m.gives("one", ago(20*time.Hour)))
		require.EqualValues(t, 1, m.metric("sources_refilling"))
		pass(11 * time.Second)
		require.True(t, m.gives("one", now()))
		require.False(t, m.gives("one", ago(20*time.Hour)))
		m.steady("one", 3*time.Minute)
		require.True(t, m.gives("one", ago(20*time.Hour)))
		require.Zero(t, m.metric("sources_refilling"))
	})
}

func TestHistoryFromBeforeTheAgentIsNotTakenForBlank(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.store.Write(run("one", ago(3*time.Hour), ago(time.Hour)))
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.requireGives("one", ago(2*time.Hour))
		m.requireLevel("one")
	})
}

func TestARulerCostsOnlyItsOwnSamples(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, ruler := w.machine("a"), w.machine("ruler")
		const rounds = 60
		for range rounds {
			m.write(wide("one", 200)...)
			pass(5 * time.Second)
			ruler.write(point("c", "one", now(), 1, "rule", "r"))
			pass(10 * time.Second)
			m.write(point("c", "one", now()-1, 1))
			require.True(t, m.gives("one", now()))
		}
		require.EqualValues(t, rounds, m.metric("samples_refilled_total"))
	})
}

func TestAnAgentDeclinesASourceThatIsMostlyAnothers(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, ruler := w.machine("a"), w.machine("ruler")
		m.write(wide("one", 500)...)
		ruler.write(point("c", "one", now(), 1, "rule", "r"))
		for range 3 {
			require.False(t, ruler.gives("one", now()))
			pass(scrape)
		}
		reply, err := ruler.panes(ruler.request("one", now()))
		require.NoError(t, err)
		require.Equal(t, []plan.Source{"host=one"}, reply.Declined)
		require.Zero(t, ruler.metric("samples_refilled_total"))
	})
}

func TestEitherAgentOfAPairAnswersForBothReplicas(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.machine("a"), w.machine("b")
		for round := range 30 {
			if round < 20 {
				a.write(wide("one", 100, "__replica__", "x")...)
			}
			pass(time.Second)
			b.write(wide("one", 100, "__replica__", "y")...)
			pass(scrape - time.Second)
			a.requireGives("one", now())
		}
		a.requireLevel("one")
		b.requireLevel("one")
	})
}

func TestASourceThatTheStoreWithholdsHoldsUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		w.store.Write(run("theirs", ago(time.Hour), now()), run("one", ago(time.Hour), now()))
		m.steady("one", time.Minute)
		request := m.request("one", now())
		request.Sources = append(request.Sources, m.request("theirs", now()).Sources...)
		reply, err := m.panes(request)
		require.NoError(t, err)
		require.Equal(t, []plan.Source{"host=theirs"}, reply.Declined)
		m.requireLevel("one")
	})
}

func TestOnlyTheFirstAgentOfASharedSourceFetchesItsOldSamples(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, old := w.machine("a"), w.machine("b"), ago(4*24*time.Hour)
		for _, m := range []*machine{a, b} {
			require.NoError(t, m.prepare(sums(1, 7*24*time.Hour, 100<<10)))
		}
		a.write(point("c", "shared", old, 1, "of", "a"))
		b.write(point("c", "shared", old, 2, "of", "b"), point("c", "own", old, 3))
		w.store.Write(point("c", "own", old, 4, "rule", "r"))
		pass(scrape)

		at := old + scrape.Milliseconds()
		request := b.request("own", at)
		request.Sources = append(request.Sources, b.request("shared", at).Sources...)
		reply, err := b.panes(request)
		require.NoError(t, err)
		require.Equal(t, []plan.Source{"host=shared"}, reply.Declined)
		require.Len(t, w.dump(b.agent, "shared", 0), 1)
		b.requireGives("own", at)
		a.requireGives("shared", at)
		require.Len(t, w.dump(a.agent, "shared", 0), 2)
	})
}

func TestAHostsNewAgentServesItWithARulersResults(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b := w.machine("a"), w.machine("b")
		a.steady("one", time.Minute)
		moved := now()
		b.steady("one", time.Hour)
		w.store.Write(point("c", "one", now(), 4, "rule", "r"))
		pass(scrape)
		b.requireGives("one", now())
		b.requireGives("one", moved)
	})
}

func TestAWriteDuringASlowFetchIsNotMissed(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.store.Write(run("one", ago(time.Hour), now()))
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.ReadMethod {
				defer time.Sleep(10 * time.Second)
			}
			return call()
		})
		m.askSince("one", ago(time.Hour))
		pass(time.Second)
		m.setIntercept(nil)
		w.store.Write(point("c", "one", ago(10*time.Minute)+1, 7))
		require.False(t, m.gives("one", now()))
		pass(15 * time.Second)
		m.requireGives("one", ago(9*time.Minute))
	})
}

func TestACloneBesideItsOriginalIsJustASecondWriter(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", 6*time.Minute)
		clone := w.machine("a", func(clone *machine) { clone.disk = m.disk.Snapshot() })
		for range 8 {
			m.steady("one", scrape)
			clone.write(point("c", "one", now(), 1, "of", "clone"))
			require.True(t, m.gives("one", now()))
			require.True(t, clone.gives("one", now()))
		}
		require.Empty(t, w.store.Gaps())
	})
}

func TestProgressAndSizesWaitForARefill(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", 30*time.Minute)
		asked := m.request("one", now())
		request := pull.ProgressRequest{Agent: "a", Through: asked.Through, Sources: asked.Sources}
		measure := pull.MeasureRequest{Summaries: sums(1, 0, 0).Summaries, Sources: []plan.Source{"host=one"}}
		want, err := m.agent.Progress(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, want.Progress, 1)

		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.ReadMethod {
				time.Sleep(3 * time.Second)
			}
			return call()
		})
		m.reboot(memdisk.New())
		_, err = m.agent.Measure(t.Context(), measure)
		require.True(t, wire.Is(err, wire.Fetching))
		_, err = m.agent.Progress(t.Context(), request)
		require.True(t, wire.Is(err, wire.Fetching))
		pass(10 * time.Second)
		got, err := m.agent.Progress(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, want.Progress, got.Progress)
		sizes, err := m.agent.Measure(t.Context(), measure)
		require.NoError(t, err)
		require.EqualValues(t, 1, sizes.Sizes[0].Groups())

		_, err = m.agent.Progress(t.Context(), pull.ProgressRequest{Agent: "b"})
		require.True(t, wire.Is(err, wire.Unavailable))
	})
}

func TestAHoldingThatIsDroppedDuringACatchUpDoesNotPassForWhole(t *testing.T) {
	longtest.Skip(t)
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(time.Hour), now()))
		then := now()
		pass(60 * time.Hour)
		m.reboot(memdisk.New())
		require.NoError(t, m.prepare(sums(1, 5*day, 0)))
		m.write(point("c", "two", now(), 1))
		m.requireGives("one", now()) // The holding has the old record's position, and none of its samples.

		w.store.Write(point("c", "one", now(), 1))
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.Headers.Name {
				m.setIntercept(nil)
				defer time.Sleep(time.Second)
			}
			return call()
		})
		request := m.request("one", now())
		go func() { _, _ = m.panes(request) }()
		pass(time.Second / 2)
		require.NoError(t, m.prepare(sums(2, 6*day, 0), 1)) // Its checkpoint finds the holding idle.
		m.write(point("x", "one", now(), 1))
		pass(time.Second)
		m.requireGives("one", then)
	})
}

func TestAFetchOfRecentRecordsGoesBeforeStandInsAndOneOfHistoryDoesNot(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(3*time.Hour), now()))
		m.steady("one", time.Minute)
		priorityOfFetch := func(at int64) schedule.Priority {
			w.store.Write(point("c", "one", at+1, 7)) // So the store has a write whose reply was lost.
			m.askSince("one", at)
			pass(time.Second)
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.readPriorities[len(m.readPriorities)-1]
		}
		require.Equal(t, schedule.Urgent, priorityOfFetch(ago(2*time.Minute)))
		require.Greater(t, priorityOfFetch(ago(2*time.Hour)), schedule.Urgent)
	})
}

func TestAnEmptiedAgentFetchesItsLastMinutesUrgentlyAndItsDaysNot(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(20*time.Hour), ago(time.Minute)))
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		pass(time.Second)
		m.mu.Lock()
		defer m.mu.Unlock()
		require.Equal(t, schedule.Urgent, m.readPriorities[0])
		require.Greater(t, slices.Min(m.readPriorities[1:]), schedule.Live)
	})
}

func TestARefillGivesWayUntilAPaneNeedsIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(20*time.Hour), ago(time.Minute)))
		m.mu.Lock()
		m.hasNoSpareCores = true
		m.mu.Unlock()
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		pass(2 * time.Minute)
		require.Less(t, m.metric("samples_refilled_total"), float64(len(w.stored("one")))/20, "only the last minutes are fetched")

		history := m.request("one", ago(10*time.Hour))
		require.NoError(t, m.prepare(sums(1, 24*time.Hour, 100<<10)))
		_, err := m.agent.Panes(schedule.With(t.Context(), schedule.History), history)
		require.NoError(t, err)
		pass(time.Second)
		require.Less(t, m.metric("samples_refilled_total"), float64(len(w.stored("one")))/20, "a rollout can wait too")

		m.requireGives("one", ago(10*time.Hour))
		require.Less(t, m.metric("samples_refilled_total"), float64(len(w.stored("one")))*3/4)

		m.mu.Lock()
		m.hasNoSpareCores = false
		m.mu.Unlock()
		pass(time.Minute)
		require.GreaterOrEqual(t, m.metric("samples_refilled_total"), float64(len(w.stored("one"))-1))
	})
}

func TestAnAgentSaysThatItIsFetchingUntilAFetchFails(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(3*time.Hour), ago(time.Minute)))
		m.setIntercept(func(method string, call func() error) error {
			if method != storeapi.ReadMethod {
				return call()
			}
			time.Sleep(10 * time.Second)
			return errors.New("no reads")
		})
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		codeAfter := func(d time.Duration) wire.Code {
			pass(d)
			reply, err := m.panes(m.request("one", now()))
			require.NoError(t, err)
			return reply.Results[0].Err.Code
		}
		require.Equal(t, wire.Fetching, codeAfter(time.Second))
		require.Equal(t, wire.NotReady, codeAfter(15*time.Second))
		m.setIntercept(nil)
		pass(15 * time.Second)
		m.requireGives("one", now())
	})
}

// A busy agent often hears of its newest record from the aggregator first. That must not have it read its history again.
func TestARecordThatComesDuringABackfillCostsOnlyItsOwnTimes(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(20*time.Minute), ago(time.Minute)))
		m.setIntercept(func(method string, call func() error) error {
			err := call()
			if method == storeapi.ReadMethod {
				time.Sleep(10 * time.Second)
			}
			return err
		})
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		pass(time.Second)
		w.store.Write(point("c", "one", now(), 2))
		m.askSince("one", now())
		pass(time.Minute)
		m.requireGives("one", now())
		require.Less(t, m.metric("samples_refilled_total"), 1.5*float64(len(w.stored("one"))))
	})
}
