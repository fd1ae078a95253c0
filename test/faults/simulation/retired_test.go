package simulation

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
	"github.com/pellucid-freight/terrace/test/support/longtest"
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

// readsSamples reports whether a call reads the store, and is no mere probe.
func readsSamples(m message) bool {
	if m.method != storeapi.ReadMethod {
		return m.method == pull.LogPanes.Name
	}
	rest := bytes.NewBuffer(m.body)
	_, prefaceErr := storeapi.ReadPreface(rest)
	request, err := snappy.Decode(nil, rest.Bytes())
	if prefaceErr != nil || err != nil {
		panic("a read has another format now")
	}
	return !bytes.Contains(request, []byte(storewatch.Probe.Value))
}

func standInRead(m message) bool {
	return strings.HasPrefix(m.from, "aggregator") && readsSamples(m)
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
	longtest.Skip(t)
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.lull(s.rng, 59*time.Hour, nil) // its headers are forgotten
		s.burst(0, 1)
		s.rebuild(100 * time.Hour)
		s.requireServed(s.bursts[0])

		// It turns out to have a sample from after its end, which no agent wrote.
		later := s.bursts[0] + 2*time.Hour.Milliseconds()
		s.writeOne(nil, sample{0, later - 60_000})
		time.Sleep(time.Minute)
		s.requireServed(later)
	})
}

func TestASilentHostCostsNoReadsOfSamplesUntilItWrites(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		silent := s.all("agent")[0]
		s.burst(0, 0)
		s.isolate(silent)
		time.Sleep(20 * time.Minute)
		wait := func() { time.Sleep(10 * time.Minute) }
		require.Zero(s.t, s.count(standInRead, wait))
		require.LessOrEqual(s.t, s.count(func(m message) bool { return m.to == silent.id }, wait), int64(2))
		s.burst(0, 0)
	})
}

func TestALongSilentHostIsLeftAlone(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		gone := s.all("agent")[0]
		s.burst(0, 0)
		time.Sleep(17 * time.Minute)
		s.crash(gone, s.rng)
		time.Sleep(10 * time.Minute)
		require.Zero(s.t, s.count(func(m message) bool {
			return strings.HasPrefix(m.from, "aggregator") && (m.to == gone.id || readsSamples(m))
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

func TestADormantWriterWakes(t *testing.T) {
	t.Run("on a bucket", func(t *testing.T) { tellOn(t, inBucket, (*story).wakeADormantWriter) })
	t.Run("on a folder", func(t *testing.T) { tell(t, (*story).wakeADormantWriter) })
}

func (s *story) wakeADormantWriter() {
	s.burst(0, 0)
	s.isolate(s.all("agent")[0])
	for range 5 {
		time.Sleep(time.Minute)
		s.burst(1, 0)
	}
	s.rebuild(29 * time.Hour) // The second agent fetches the past that it is asked for.
	standInReads := s.count(standInRead, func() { s.rebuild(30 * time.Hour) })
	require.Zero(s.t, standInReads, "the second agent is asked")

	s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
	s.reviewBursts(s.sent, s.bursts)
	time.Sleep(time.Minute)
	s.rebuild(30 * time.Hour)
}
