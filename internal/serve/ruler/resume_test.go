package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// withACutLink has a lone host report errors for some time from 3 minutes on. Its link is cut from 5 minutes on, for 6.
func (w *world) withACutLink(lasts time.Duration, pending string) (began time.Time) {
	began = time.Now().Add(3*time.Minute + time.Second)
	w.scrape(1, "errors", between(began, began.Add(lasts)))
	w.install(time.Until(began)+2*time.Minute, groupOf("records", `{record: recent, expr: "last_over_time(errors[20s])"}`), groupOf("g",
		fmt.Sprintf(`{alert: A, expr: "last_over_time(errors[20s]) > 0", for: %s}`, pending), fmt.Sprintf(`{alert: Chained, expr: recent > 0, for: %s}`, pending)))
	w.set(faults{stalled: true})
	time.Sleep(6 * time.Minute)
	w.requirePages("A 0 resolved", "Chained 0 resolved")
	w.set(faults{})
	time.Sleep(15 * time.Minute)
	return began
}

// requireStoredAsFiring checks that an alert of host 0 is stored as firing for some time, with no break.
func (w *world) requireStoredAsFiring(name string, lasts time.Duration) {
	w.t.Helper()
	stored := w.samples()[fmt.Sprintf(`{__name__="ALERTS", alertname=%q, alertstate="firing", host="0"}`, name)]
	require.Equal(w.t, int(lasts/scrapeInterval), strings.Count(stored, " 1\n"), stored)
	require.Equal(w.t, 1, strings.Count(stored, "NaN"), stored)
	require.True(w.t, strings.HasSuffix(stored, "NaN\n"), stored)
}

func TestAnIncidentThatIsOverWhenItsSamplesComeDoesNotPageAgain(t *testing.T) {
	t.Parallel()
	for _, pending := range []time.Duration{0, 30 * time.Second} {
		inWorld(t, 2, func(w *world) {
			w.withACutLink(7*time.Minute+30*time.Second, pending.String())
			w.requirePages("A 0 resolved", "Chained 0 resolved")
			w.requireStoredAsFiring("A", 7*time.Minute+30*time.Second-pending)
			w.requireStoredAsFiring("Chained", 7*time.Minute+30*time.Second-pending)
		})
	}
}

func TestAnIncidentThatOutlastsItsLateSamplesResumesWithItsStart(t *testing.T) {
	t.Parallel()
	for _, pending := range []time.Duration{0, 90 * time.Second} {
		inWorld(t, 2, func(w *world) {
			w.withACutLink(12*time.Minute, pending.String())
			for _, name := range []string{"A", "Chained"} {
				turns := w.turnsOf(name)
				require.Len(t, turns, 4)
				require.Equal(t, turns[0].StartsAt.Unix(), turns[2].StartsAt.Unix())
				w.requireStoredAsFiring(name, 12*time.Minute-pending)
			}
		})
	}
}

func TestASecondIncidentInVeryLateSamplesPages(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		first := time.Now().Add(2*time.Minute + time.Second)
		second := first.Add(5 * time.Minute)
		w.scrape(1, "errors", incidents(first, second))
		w.install(time.Until(first)+45*time.Second, groupOf("g", `{alert: A, expr: "last_over_time(errors[20s]) > 0"}`))
		w.set(faults{stalled: true})
		time.Sleep(time.Until(second) + 150*time.Second)
		w.set(faults{})
		time.Sleep(5 * time.Minute)
		w.requirePages("A 0 resolved", "A 0 resolved")
	})
}

func TestStoredAlertsAreMendedAfterALostRegion(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, func(w *world) {
		w.work(12)
		lost := time.Now().Add(2*time.Minute + time.Second)
		w.scrape(1, "errors", between(lost.Add(time.Minute), lost.Add(3*time.Minute)))
		w.install(time.Until(lost), groupOf("g", `{alert: Brief, expr: errors > 0, for: 30s, keep_firing_for: 1m}`, `{alert: Absent, expr: "absent_over_time(work[1m])"}`))
		w.set(faults{stalled: true})
		time.Sleep(10 * time.Minute)
		w.set(faults{})
		time.Sleep(10 * time.Minute)
		w.requireStoredAsFiring("Brief", 150*time.Second)
		require.NotContains(t, w.samples()[`{__name__="ALERTS", alertname="Absent", alertstate="firing"}`], " 1\n")
		w.requirePages("Absent resolved", "TerraceDataMissing resolved")
	})
}
