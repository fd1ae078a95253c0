package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// grow brings a role up to so many running nodes.
func (s *story) grow(role string, count int) {
	s.add(role, count-len(s.all(role)))
	for _, m := range s.all(role) {
		s.start(m)
	}
	time.Sleep(10 * time.Second)
}

func (s *story) machine(id string) *machine {
	for _, m := range s.machines {
		if m.id == id {
			return m
		}
	}
	panic("no machine " + id)
}

// inRegion tells a story of one region with three aggregators and four shards of one host each. Two engines hold its summary.
// It also passes the aggregator that merges that summary.
func inRegion(t *testing.T, script func(s *story, merger *machine)) { inRegionOf(t, 4, script) }

func inRegionOf(t *testing.T, shards int, script func(s *story, merger *machine)) {
	tell(t, func(s *story) {
		s.grow("aggregator", 3)
		s.grow("agent", 4)
		s.twoEngines(false)
		for host := 1; host < shards; host++ {
			s.burst(host, host)
		}
		time.Sleep(10 * time.Minute)
		var merger string
		s.count(func(m message) bool {
			if len(pulled(m).Floors) > 1 {
				merger = m.to
			}
			return false
		}, func() { time.Sleep(2 * time.Minute) })
		script(s, s.machine(merger))
	})
}

// pulled returns the request of a call for panes, and the zero value for any other.
func pulled(m message) (request pull.ShardPanesRequest) {
	if m.method == pull.ShardPanes.Name {
		_ = wire.Decoder.Unmarshal(m.body, &request)
	}
	return request
}

func fromEngineToShard(m message) bool {
	return strings.HasPrefix(m.from, "engine") && len(pulled(m).Floors) == 1
}

// oldPanesFromMerger reports whether a merger asks another aggregator for panes that are not live.
func oldPanesFromMerger(m message) bool {
	return strings.HasPrefix(m.from, "aggregator") && asksForOldPanes(m)
}

func asksForOldPanes(m message) bool {
	wants := pulled(m).Wants
	return len(wants) > 0 && wants[0].Span.To < time.Now().Add(-5*time.Minute).UnixMilli()
}

func TestOneMergeServesBothCopies(t *testing.T) {
	longtest.Skip(t)
	askLate(t, func(m message) bool { return m.method == pull.ShardPanes.Name }, func(sinceLost time.Duration) bool { return sinceLost >= 500*time.Millisecond }, 0)
}

// A pull that is failing over has passed its merger, and asks another. That one asks each of the four shards once at most.
func TestAFailoverCostsAtMostOneMoreMerge(t *testing.T) {
	longtest.Skip(t)
	rested := false
	// Live panes get through. An engine whose own are late holds back its repairs, and then none would be failing over.
	askLate(t, asksForOldPanes, func(sinceLost time.Duration) bool {
		rested = rested || sinceLost >= 500*time.Millisecond
		return rested && sinceLost < 500*time.Millisecond
	}, 4)
}

// askLate loses some of one engine's pulls until mayEnd agrees, given the time since it last lost one of old panes.
// Mergers may then make at most so many calls for those panes.
func askLate(t *testing.T, loses func(message) bool, mayEnd func(sinceLost time.Duration) bool, calls int64) {
	inRegion(t, func(s *story, _ *machine) {
		require.Zero(s.t, s.count(fromEngineToShard, func() { s.rebuild(31 * time.Hour) }), "engines hear only from mergers")

		// The second engine asks some rounds after the first, when other writes have moved every cursor.
		second := s.all("engine")[1]
		var lastLost atomic.Int64
		s.meddle(func(m message) fate {
			lost := m.from == second.id && loses(m)
			if lost && asksForOldPanes(m) {
				lastLost.Store(time.Now().UnixMilli())
			}
			return fate{loseRequest: lost}
		})
		s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
		time.Sleep(25 * time.Second)
		for host, agent := range s.all("agent") {
			s.writeOne(agent, sample{host, time.Now().Truncate(interval * time.Millisecond).UnixMilli()})
		}
		time.Sleep(25 * time.Second)
		for began := time.Now(); !mayEnd(time.Since(time.UnixMilli(lastLost.Load()))); {
			require.Less(s.t, time.Since(began), 5*time.Second, "the engine pulls about once a second")
			time.Sleep(time.Millisecond)
		}
		require.LessOrEqual(s.t, s.count(oldPanesFromMerger, func() { s.reviewBursts(s.sent, s.bursts) }), calls)
	})
}

func TestAMergerKeepsNothingPastItsFloors(t *testing.T) {
	longtest.Skip(t)
	inRegion(t, func(s *story, _ *machine) {
		for host, agent := range s.all("agent") {
			s.writeOne(agent, sample{host, s.bursts[0] - 70_000})
			s.reviewBursts(s.sent, s.bursts)
		}
	})
}

func TestAMergerWhoseCatalogLagsMergesANewShard(t *testing.T) {
	longtest.Skip(t)
	inRegionOf(t, 3, func(s *story, merger *machine) {
		s.meddle(func(m message) fate {
			return fate{loseRequest: m.from == merger.id && m.method == controlapi.Catalog.Name}
		})
		s.burst(3, 3)
		head, err := s.admin.Head(s.ctx, 0)
		require.NoError(s.t, err)
		require.Len(s.t, head.Shards, 4)
	})
}

func TestLosingAMergerCostsLittleLagAndNoRefusal(t *testing.T) {
	longtest.Skip(t)
	for name, lose := range map[string]func(*story, *machine){
		"crash": func(s *story, m *machine) { s.crash(m, s.rng) },
		"pause": func(s *story, m *machine) { s.net.change(func() { s.net.paused[m.id] = true }) },
		"aggregators cannot reach each other": func(s *story, _ *machine) {
			for _, from := range s.all("aggregator") {
				for _, to := range s.all("aggregator") {
					s.net.change(func() { s.net.cut[[2]string{from.id, to.id}] = true })
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, func(s *story, merger *machine) {
				s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
				time.Sleep(time.Minute)
				lose(s, merger)
				for second := range 120 {
					now := time.Now().UnixMilli()
					if host := second % 10; host < 4 {
						s.writeOne(s.all("agent")[host], sample{host, now - now%interval})
					}
					// The healthy lag is up to 20 s, so this allows a loss 10 s more.
					r := query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: 30 * time.Second, Origin: query.FromSummary}
					for _, m := range s.all("engine") {
						require.NoError(s.t, s.answer(m, shapes[0], r, s.sent), "after %d s", second)
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestALateHostCostsOnlyItsOwnShard(t *testing.T) {
	longtest.Skip(t)
	restartAll := func(s *story, meanwhile func()) {
		for _, m := range s.all("aggregator") {
			s.crash(m, s.rng)
		}
		meanwhile()
		s.grow("aggregator", 3)
		time.Sleep(time.Minute)
	}
	// Each leaves the aggregators with none of the first bursts in memory, and returns how many shards must then evaluate those.
	for name, cool := range map[string]func(*story) int{
		"after a restart": func(s *story) int { restartAll(s, func() {}); return 1 },
		"after an unseen write": func(s *story) int {
			restartAll(s, func() { s.writeOne(s.all("agent")[1], sample{1, s.bursts[1] - 70_000}) })
			s.reviewBursts(s.sent, s.bursts)
			return 1
		},
		"with damaged files": func(s *story) int {
			restartAll(s, func() {
				for _, m := range s.all("aggregator") {
					files, _ := m.disk.archive.List()
					for name := range files {
						m.disk.archive.Damage(name, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
					}
				}
			})
			return 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, func(s *story, _ *machine) {
				want, evaluated := cool(s), map[string]bool{}
				s.count(func(m message) bool {
					var request pull.PanesRequest
					if m.method == pull.AgentPanes.Name && wire.Decoder.Unmarshal(m.body, &request) == nil && request.Wants[0].Span.To < time.Now().Add(-5*time.Minute).UnixMilli() {
						evaluated[m.to] = true
					}
					return false
				}, func() {
					// The second sample is in the windows of every host's burst.
					s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
					s.writeOne(s.all("agent")[0], sample{0, s.bursts[1] - 80_000})
					s.reviewBursts(s.sent, s.bursts)
				})
				require.Len(s.t, evaluated, want)
			})
		})
	}
}
