package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// count returns how many of the calls during f pass a test.
func (s *story) count(test func(message) bool, f func()) int64 {
	var n atomic.Int64
	s.meddle(func(m message) fate {
		if test(m) {
			n.Add(1)
		}
		return fate{}
	})
	defer s.meddle(nil)
	f()
	return n.Load()
}

func standInRead(m message) bool {
	return strings.HasPrefix(m.from, "aggregator") && strings.HasPrefix(m.method, "read")
}

// isolate lets an agent reach the raw store alone. It goes on acknowledging writes.
func (s *story) isolate(agent *machine) {
	s.net.change(func() {
		for _, m := range s.machines {
			s.net.cut[[2]string{agent.id, m.id}], s.net.cut[[2]string{m.id, agent.id}] = m.role != "raw", m.role != "raw"
		}
	})
}

// requireServed judges the summaries at the time of a burst.
func (s *story) requireServed(burst int64) {
	r := query.Request{Query: shapes[0].expr, Start: burst - 2*60_000, End: burst - 60_000, Step: 60_000, MaxLag: time.Minute, Origin: query.FromSummary}
	require.NoError(s.t, s.answer(s.all("engine")[0], shapes[0], r, s.sent))
}

func TestALongerPlanServesARetiredSourcesTime(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.lull(s.rng, 59*time.Hour, nil) // its claim is released, and then removed
		s.burst(0, 1)
		s.rebuild(100 * time.Hour)
		s.requireServed(s.bursts[0])

		// It turns out to have a sample from after its end, which no agent wrote.
		later := s.bursts[0] + 2*time.Hour.Milliseconds()
		s.sent.sent(0, []int64{later - 60_000})
		_, err := s.raw.Write(s.ctx, seriesOf(0, []int64{later - 60_000}), nil)
		require.NoError(s.t, err)
		time.Sleep(3 * time.Minute)
		s.sent.acknowledged(0, []int64{later - 60_000})
		time.Sleep(time.Minute)
		s.requireServed(later)
	})
}

func TestASilentHostCostsNoReadsOfSamplesUntilItWrites(t *testing.T) {
	tell(t, func(s *story) {
		silent := s.all("agent")[0]
		s.burst(0, 0)
		s.isolate(silent)
		time.Sleep(20 * time.Minute)
		wait := func() { time.Sleep(10 * time.Minute) }
		require.Zero(s.t, s.count(standInRead, wait))
		require.LessOrEqual(s.t, s.count(func(m message) bool { return m.to == silent.id && m.method == pull.AgentChanges.Name }, wait), int64(2))
		s.burst(0, 0)
	})
}

func TestASilentHostWithNoClaimsIsLeftAlone(t *testing.T) {
	tell(t, func(s *story) {
		gone := s.all("agent")[0]
		s.burst(0, 0)
		time.Sleep(17 * time.Minute)
		s.crash(gone, s.rng)
		time.Sleep(10 * time.Minute)
		require.Zero(s.t, s.count(func(m message) bool {
			return strings.HasPrefix(m.from, "aggregator") && (m.to == gone.id || m.to == "raw")
		}, func() { time.Sleep(10 * time.Minute) }))
		s.start(gone)
		s.burst(0, 0)
	})
}

func TestAMovedHostIsSummarisedByItsNewAgent(t *testing.T) {
	tell(t, func(s *story) {
		moved := s.all("agent")[0]
		s.burst(0, 0)
		s.crash(moved, s.rng)
		moved.moves++
		s.start(moved)
		write := func() {
			for range 4 {
				time.Sleep(time.Minute)
				s.burst(0, 0)
			}
		}
		write()
		require.Zero(s.t, s.count(standInRead, func() {
			write()
			s.rebuild(30 * time.Hour)
		}))
	})
}

// useEmbeddedStore starts the agents again, on a store that keeps each request whole.
func (s *story) useEmbeddedStore() {
	s.sharded = false
	for _, m := range s.all("agent") {
		s.restart(m, 0)
	}
}

func TestADormantWriterWakes(t *testing.T) {
	t.Run("on a foreign store", func(t *testing.T) { tell(t, (*story).wakeADormantWriter) })
	t.Run("on the embedded store", func(t *testing.T) {
		tell(t, func(s *story) {
			s.useEmbeddedStore()
			s.wakeADormantWriter()
		})
	})
}

func (s *story) wakeADormantWriter() {
	s.burst(0, 0)
	s.isolate(s.all("agent")[0])
	for range 5 {
		time.Sleep(time.Minute)
		s.burst(1, 0)
	}
	standInReads := s.count(standInRead, func() { s.rebuild(30 * time.Hour) })
	if !s.sharded { // On any other store an owner copies and marks what others have written, every three minutes, and so does not stay dormant.
		require.Zero(s.t, standInReads, "the second agent deputises")
	}

	// The controller does not hear of its write either.
	s.meddle(func(m message) fate {
		return fate{loseRequest: strings.HasPrefix(m.from, "controller") && strings.HasPrefix(m.method, "markers")}
	})
	s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
	s.reviewBursts(s.sent, s.bursts)
	s.meddle(nil)
	time.Sleep(time.Minute)
	s.rebuild(30 * time.Hour)
}
