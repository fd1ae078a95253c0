package pairs

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Each test here has two histories that leave the same bits in the store, and need different answers. So no merge is right in both.
// Replicas a and b are played from what is true of the target, and their faults are only restarts and lost queues.

// history is what a target showed, and what two replicas stored of it.
type history struct {
	// value is the series "x" at a time, or NaN if the target lacks it.
	value func(t int64) float64
	Trace
}

func (h *history) send(replica, metric string, t int64, v float64) {
	h.Sent = append(h.Sent, Sent{Labels: labels.FromStrings("__name__", metric), Replica: replica, Sample: series.Sample{T: t, F: v}})
}

func requireSameStore(t *testing.T, one, other *history) {
	t.Helper()
	require.NotEmpty(t, one.Sent)
	for _, metric := range []string{"x", "steady"} {
		each := labels.MustNewMatcher(labels.MatchNotEqual, "__replica__", "")
		require.Equal(t, read(t, newStore(one.stored()), wholeStory, metric, each), read(t, newStore(other.stored()), wholeStory, metric, each))
	}
}

// recorder is a server that scrapes x every minute, and sends only what its rules record just after: x, and a series that is always there.
type recorder struct {
	name  string
	phase int64
	// restart is a moment at which it forgets which series it has scraped, or 0. Its rules then see those for a lookback.
	restart int64
	// losesX says that the queue which has x never sends.
	losesX bool
}

func (r recorder) play(h *history) {
	lastSeen, isForgotten, wasRecorded := -never, false, false
	for t := r.phase; t < length; t += minute {
		isForgotten = isForgotten || t-minute < r.restart && r.restart <= t
		if !math.IsNaN(h.value(t)) {
			lastSeen, isForgotten = t, false
		}
		isRecorded := lastSeen == t || isForgotten && t-lastSeen < 5*minute
		h.send(r.name, "steady", t, 1)
		switch {
		case r.losesX:
		case isRecorded:
			h.send(r.name, "x", t, 1)
		case wasRecorded:
			h.send(r.name, "x", t, math.Float64frombits(value.StaleNaN))
		}
		wasRecorded = isRecorded
	}
}

func existsBetween(from, to int64) *history {
	return &history{value: func(t int64) float64 {
		if t < from || t >= to {
			return math.NaN()
		}
		return 1
	}}
}

// Terrace hides the series, so that a follower's restart changes nothing. That excuses only a series that lasts under a lookback.
func TestARecordedSeriesThatTheLeaderLosesLooksLikeOneThatIsGone(t *testing.T) {
	const asked = 23 * minute
	gone := existsBetween(20*minute+25*second, 20*minute+35*second)
	recorder{name: "a"}.play(gone)
	recorder{name: "b", phase: 30 * second, restart: 21 * minute}.play(gone)
	require.True(t, math.IsNaN(gone.value(asked)))

	t.Run("in a queue", func(t *testing.T) {
		lost := existsBetween(20*minute+25*second, 25*minute)
		recorder{name: "a", losesX: true}.play(lost)
		recorder{name: "b", phase: 30 * second}.play(lost)
		require.False(t, math.IsNaN(lost.value(asked)))
		requireSameStore(t, gone, lost)
	})
	t.Run("because it is of another pair", func(t *testing.T) {
		first, others := existsBetween(0, 0), existsBetween(20*minute+25*second, 25*minute)
		recorder{name: "a"}.play(first)
		recorder{name: "b", phase: 30 * second}.play(others)
		others.Sent = slices.Concat(first.Sent, others.Sent)
		require.False(t, math.IsNaN(others.value(asked)))
		requireSameStore(t, gone, others)
	})
}
