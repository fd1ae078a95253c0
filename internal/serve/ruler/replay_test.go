package ruler

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"
)

// incidents gives 1 for a minute from each of some moments, and otherwise 0.
func incidents(starts ...time.Time) func(int) float64 {
	return func(host int) (level float64) {
		for _, start := range starts {
			level += between(start, start.Add(time.Minute))(host)
		}
		return level
	}
}

// turnsOf returns the notices at which Alertmanager's state of an alert changed.
func (w *world) turnsOf(name string) []told {
	return slices.CompactFunc(w.noticesOf(name), func(a, b told) bool { return a.ResolvedAt(a.at) == b.ResolvedAt(b.at) })
}

// requireIncidents checks that an alert has paged and been resolved for a minute from each of some moments.
func (w *world) requireIncidents(name string, starts ...time.Time) {
	w.t.Helper()
	turns := w.turnsOf(name)
	require.Len(w.t, turns, 2*len(starts))
	for i, start := range starts {
		page, resolve := turns[2*i], turns[2*i+1]
		require.WithinRange(w.t, page.StartsAt, start, start.Add(2*scrapeInterval))
		require.Equal(w.t, page.StartsAt.Add(time.Minute).UnixMilli(), resolve.EndsAt.UnixMilli())
		require.Equal(w.t, "1", page.Annotations.Get("level"))
	}
}

const levelAlert = `{alert: A, expr: errors > 0, annotations: {level: "{{ $value }}"}}`

// withIncidentsInAnOutage returns as an outage of the store ends, in which an alert had some incidents.
func (w *world) withIncidentsInAnOutage(count int) (starts []time.Time) {
	for i := range count {
		starts = append(starts, time.Now().Add(time.Duration(3+2*i)*time.Minute+time.Second))
	}
	w.scrape(1, "errors", incidents(starts...))
	w.install(2*time.Minute, groupOf("g", levelAlert))
	w.failStore(time.Duration(2*count+2) * time.Minute)
	w.set(faults{})
	return starts
}

func TestEachIncidentInOneWaitPages(t *testing.T) {
	t.Parallel()
	for _, count := range []int{2, 5} {
		inWorld(t, 1, func(w *world) {
			starts := w.withIncidentsInAnOutage(count)
			time.Sleep(5 * time.Minute)
			w.requireIncidents("A", starts...)
			turns := w.turnsOf("A")
			for i := range turns[1:] {
				require.Greater(t, turns[i+1].at.Sub(turns[i].at), 3*time.Second, "Alertmanager has time to look")
			}
			require.LessOrEqual(t, turns[len(turns)-2].at.Sub(turns[0].at), replayWithin+2*time.Second)
		})
	}
}

func TestIncidentsThatAreYetToBeSentOutliveTheirEngine(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 25 * time.Second, 40 * time.Second} {
		inWorld(t, 2, func(w *world) {
			w.hasController.Store(true)
			starts := w.withIncidentsInAnOutage(3)
			for range 300 {
				if len(w.noticesOf("A")) == 0 {
					time.Sleep(time.Second)
				}
			}
			time.Sleep(after)
			w.stop(w.status("g").Engine)
			time.Sleep(5 * time.Minute)
			w.requireIncidents("A", starts...)
		})
	}
}

func TestAnAlertThatEndsAndBeginsAgainInOneWaitIsResolvedBetween(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		first := time.Now().Add(3*time.Minute + time.Second)
		second := first.Add(90 * time.Second)
		w.scrape(1, "errors", incidents(first, second))
		w.install(time.Until(first)+45*time.Second, groupOf("g", levelAlert))
		w.set(faults{stalled: true})
		time.Sleep(80 * time.Second)
		w.set(faults{})
		time.Sleep(5 * time.Minute)
		w.requireIncidents("A", first, second)
	})
}

func TestAnIncidentThatWaitsForItsTurnOutlivesAllEngines(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{50 * time.Second, 10 * time.Minute} {
		inWorld(t, 1, func(w *world) {
			first := time.Now().Add(3*time.Minute + time.Second)
			second := first.Add(3 * time.Minute)
			w.scrape(1, "errors", incidents(first, second))
			w.install(2*time.Minute, groupOf("g", levelAlert))
			w.failStore(time.Until(second) + 25*time.Second)
			w.set(faults{})
			time.Sleep(30 * time.Second)
			require.Len(t, w.turnsOf("A"), 1)
			w.restartAfter("0", down)
			time.Sleep(5 * time.Minute)
			w.requireIncidents("A", first, second)
		})
	}
}

// When the store returns, several engines may run a group for a moment. One finds the incidents, and another keeps the group.
func TestTheIncidentsThatAnotherEngineHasFoundAreAllSent(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "errors", func(int) float64 { return 0 })
		w.install(10*time.Minute, groupOf("g", levelAlert))
		e, now := w.engines["0"], time.Now()
		starts := []time.Time{now.Add(-8 * time.Minute), now.Add(-4 * time.Minute)}
		var found []SentAlert
		for _, start := range starts {
			found = append(found, SentAlert{
				Rule: e.definitions()[0].specs[0].id, Labels: []string{"alertname", "A", "host", "0"}, Annotations: []string{"level", "1"},
				Sent: now.UnixNano(), Ends: now.Add(validFor).UnixNano(), Active: start.UnixNano(), Starts: start.UnixNano(),
				LateBy: int64(now.Sub(start)), Ended: start.Add(time.Minute).UnixNano(),
			})
		}
		found[0].Queued = found[1:]
		_, err := e.mirror.hear(t.Context(), found[:1])
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		w.requireIncidents("A", starts...)
	})
}

// The first engine ends an incident late, and stops before it has stored when. The next one must still judge the times since that end.
func TestAnIncidentAfterAnEndThatWasNotStoredPages(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		first := time.Now().Add(91 * time.Second)
		w.scrape(1, "errors", incidents(first))
		w.install(2*time.Minute, groupOf("g", `{alert: A, expr: sum(errors) > 0}`))
		w.failStore(6 * time.Minute)
		w.set(faults{refusesPast: true})
		time.Sleep(75 * time.Second)
		require.Len(w.t, w.turnsOf("A"), 2)
		w.stop("0")

		w.set(faults{})
		second := first.Add(3 * time.Minute)
		late := labels.FromStrings("__name__", "errors", "host", "late")
		w.put(late, second.UnixMilli(), 1)
		w.put(late, second.Add(time.Minute).UnixMilli(), marker(0).F)
		w.start("0")
		time.Sleep(5 * time.Minute)
		require.Len(w.t, w.turnsOf("A"), 4)
	})
}

// The store can tell of an incident's end before the engine that ended it does.
func TestAnIncidentBehindAReplayIsStillSentIfTheStoreEndsIt(t *testing.T) {
	own, began := labels.FromStrings("alertname", "A"), time.Unix(1000, 0)
	earlier := &alert{Alert: rules.Alert{Labels: own, State: rules.StateInactive, ActiveAt: began.Add(-time.Hour)}}
	waiting := &alert{Alert: rules.Alert{Labels: own, State: rules.StateFiring, ActiveAt: began, FiredAt: began}}
	state := &tracker{alerts: alertSet{own.Hash(): waiting}, replays: replays{own.Hash(): {resting: earlier}}, moved: map[uint64]time.Time{}}

	state.takeEnd(storedState{series: own, seen: began.Add(time.Minute), ended: true})
	require.Nil(t, state.alerts.active(own.Hash()))
	queued := state.replays[own.Hash()].queued()
	require.Len(t, queued, 1)
	require.Equal(t, rules.StateFiring, queued[0].State)
	require.Equal(t, []time.Time{began, began.Add(time.Minute)}, []time.Time{queued[0].FiredAt, queued[0].ended})
}
