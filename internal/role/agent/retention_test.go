package agent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const day = 24 * time.Hour

// has reports whether the agent's copy has a sample of a metric of the host one.
func (m *machine) has(metric string) bool {
	return strings.Contains(strings.Join(m.dump(m.agent, "one", 0), ""), `__name__="`+metric+`"`)
}

func TestRetentionFollowsThePlans(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", 6*time.Minute)
		w.store.Write(run("one", ago(71*time.Hour), ago(69*time.Hour)))
		require.False(t, m.gives("one", ago(70*time.Hour)))
		pass(time.Minute)
		require.False(t, m.gives("one", ago(70*time.Hour)))

		require.NoError(t, m.prepare(sums(2, 3*day, 0), 1))
		m.requireGives("one", ago(70*time.Hour))

		m.stop()
		m.boot()
		require.NoError(t, m.prepare(sums(1, time.Hour, 0), 2))
		pass(10 * time.Minute)
		require.True(t, m.gives("one", ago(70*time.Hour)))

		require.NoError(t, m.prepare(sums(3, time.Hour, 0), 1))
		require.False(t, m.gives("one", ago(70*time.Hour)))
	})
}

func TestPastTwoDaysOnlyWhatThePlansReadIsKept(t *testing.T) {
	longtest.Skip(t)
	for name, later := range map[string][]string{"another metric": {"c"}, "any metric": nil} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m, then := w.machine("a"), now()
				m.write(run("one", then-600_000, then), point("x", "one", then, 1))
				require.NoError(t, m.prepare(sums(2, 3*day, 0, "x")))
				pass(53 * time.Hour)
				require.True(t, m.has("x"))
				require.False(t, m.has("c"))

				m.reboot(nil)
				require.NoError(t, m.prepare(sums(1, 3*day, 0, later...), 2))
				m.requireGives("one", then)
				require.True(t, m.has("c"))
			})
		})
	}
}

func TestALateSampleStaysForTwoDaysAfterItCame(t *testing.T) {
	longtest.Skip(t)
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(point("late", "one", ago(49*time.Hour), 1), point("x", "one", now(), 1))
		require.NoError(t, m.prepare(sums(1, 3*day, 0, "x")))
		pass(50 * time.Hour)
		require.True(t, m.has("late"))
		pass(2 * time.Hour)
		require.False(t, m.has("late"))
	})
}

func TestAClockThatIsDaysAheadAgesNothingOut(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(20*time.Hour), now()))
		m.skew.Store(int64(10 * day))
		m.steady("one", 10*time.Minute)
		m.reboot(nil)
		pass(10 * time.Minute)
		require.True(t, m.gives("one", ago(19*time.Hour)))
		require.Zero(t, m.metric("samples_refilled_total"))
	})
}

func TestAPlanMustFitTheDiskBudget(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a", func(m *machine) { m.diskBudget = 1 << 20 })
		m.write(run("one", ago(time.Hour), now()), run("two", ago(time.Hour), now()), point("x", "one", now(), 1))
		admit := func(p *plan.Plan) error {
			_, err := m.agent.Prepare(t.Context(), pull.PrepareRequest{Plan: p, DryRun: true})
			return err
		}
		require.NoError(t, admit(sums(1, 30*day, 0, "x")))
		require.NoError(t, admit(sums(1, 10*day, 0, "c")))
		err := admit(sums(1, 30*day, 0, "c"))
		require.True(t, wire.Is(err, wire.OverBudget))
		require.ErrorContains(t, err, "--disk")
		require.Error(t, admit(sums(1, 30*day, 0)))

		require.NoError(t, m.prepare(sums(1, 30*day, 0, "c")), "a plan that is already installed")
		require.NoError(t, admit(sums(2, 30*day, 0, "c")))
	})
}

func TestHistoryThatOutgrowsTheDiskBudgetGoesOldestFirst(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a", func(m *machine) { m.diskBudget = 5 * int64(time.Hour/scrape) }) // an hour of one series
		m.steady("one", scrape)
		w.store.Write(run("one", ago(54*time.Hour), ago(50*time.Hour)))
		require.NoError(t, m.prepare(sums(1, 54*time.Hour, 0, "c")))
		m.askSince("one", ago(54*time.Hour))
		pass(10 * time.Minute)
		require.False(t, m.gives("one", ago(53*time.Hour)))
		require.True(t, m.gives("one", ago(51*time.Hour+15*time.Minute)))

		fetched := m.metric("samples_refilled_total")
		pass(time.Hour)
		require.Equal(t, fetched, m.metric("samples_refilled_total"), "what it has given up is not fetched again")
	})
}
