package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// verdict repeats a write each second until it is answered, as a sender does.
func (m *machine) verdict(sent ...series.Series) []series.Refusal {
	for range (header.CallWithin + time.Minute) / time.Second {
		refusals, err := m.agent.Write(m.t.Context(), sent)
		if err == nil {
			return refusals
		}
		pass(time.Second)
	}
	require.FailNow(m.t, "the write is never answered")
	return nil
}

func TestALostValueKeepsItsPlaceUntilItsAgentHasResentIt(t *testing.T) {
	for _, through := range []string{"first", "second"} {
		t.Run("through the "+through+" agent", func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				agents := map[string]*machine{"first": w.machine("first"), "second": w.machine("second")}
				at := ago(time.Minute)
				agents["first"].write(point("c", "one", ago(time.Hour), 1))
				restore := w.store.Backup()
				agents["first"].write(point("c", "one", at, 1))
				want := w.stored("one")
				restore()

				require.Len(t, agents[through].verdict(point("c", "one", at, 2)), 1)
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}

func TestALostValueKeepsItsPlaceWhileItsAgentIsDown(t *testing.T) {
	xfail.Always(t, "a second value takes the place of a lost one whose agent is down")
	simulate(t, func(t *testing.T, w *world) {
		first, at := w.machine("first"), ago(time.Minute)
		first.write(point("c", "one", ago(time.Hour), 1))
		restore := w.store.Backup()
		first.write(point("c", "one", at, 1))
		first.stop()
		restore()
		pass(5 * time.Minute)
		_, err := w.machine("second").agent.Write(t.Context(), []series.Series{point("c", "one", at, 2)})
		require.Error(t, err)
	})
}

func TestAnAgentThatIsDownHoldsUpNoBacklogForGood(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		first, second := w.machine("first"), w.machine("second")
		first.write(point("c", "one", ago(time.Hour), 1))
		first.stop()
		restore := w.store.Backup()
		restore()
		pass(time.Second)
		second.write(point("c", "one", now(), 1))
		require.Empty(t, second.verdict(point("c", "one", ago(time.Minute), 1)))
	})
}

func TestLostSeriesKeepTheirRoomInAQuota(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		require.NoError(t, w.store.Admin().SetLimits(t.Context(), cardinality.Limits{SeriesPerTeam: 1}))
		good, flood := w.machine("good"), w.machine("flood")
		restore := w.store.Backup()
		good.write(point("c", "one", ago(time.Second), 1, "team", "t"))
		restore()
		flood.verdict(point("c", "two", now(), 1, "team", "t"))
		require.Empty(t, good.verdict(point("c", "one", now(), 1, "team", "t")))
		require.Len(t, w.stored("one"), 2)
	})
}
