package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These stories take the store back in time.

// goingBack has the two ways for that: a restore, which writes its own gaps, and a snapshot of the disk, which writes none.
var goingBack = map[string]func(*story, storeCopy){
	"restore": func(s *story, to storeCopy) {
		s.restore(s.rng, to)
		s.startRawNodes()
	},
	"snapshot": (*story).revertSamples,
}

// revertSamples takes the logs of samples back, and leaves the catalog as it is. So no new generation hides an old pane.
func (s *story) revertSamples(to storeCopy) {
	s.revert(s.rng, to, storeapi.Layout{Logs: s.layout.logs}.SampleLogs()...)
	s.startRawNodes()
}

// requireMended requires that the store has all that agents kept, and that summaries show just what it has.
func (s *story) requireMended() {
	s.endGaps()
	time.Sleep(time.Minute)
	s.reviewBursts(s.sent, s.bursts)
}

// late returns one of a host's samples in the window of the first burst. They count from 1.
func (s *story) late(host, number int) sample {
	return sample{host, s.bursts[0] - 60_000 - int64(number)*interval}
}

// In each story the store loses a sample of which one agent has the only copy.
func TestAnAgentMendsWhatOnlyItHas(t *testing.T) {
	longtest.Skip(t)
	for name, lose := range map[string]func(s *story, agent *machine, goBack func(storeCopy)){
		"a late sample": func(s *story, agent *machine, goBack func(storeCopy)) {
			s.writeNow(0, 0)
			before := s.copyStore()
			s.writeOne(agent, s.late(0, 1))
			goBack(before)
		},
		"after a ruler's write": func(s *story, agent *machine, goBack func(storeCopy)) {
			s.writeOne(s.all("agent")[1], s.late(0, 2))
			before := s.copyStore()
			s.writeOne(agent, s.late(0, 1))
			goBack(before)
		},
		"a new host": func(s *story, agent *machine, goBack func(storeCopy)) {
			before := s.copyStore()
			s.writeOne(agent, s.late(1, 1))
			goBack(before)
		},
		"after its own crash": func(s *story, agent *machine, goBack func(storeCopy)) {
			before := s.copyStore()
			s.writeOne(agent, s.late(0, 1))
			s.restart(agent, 0)
			goBack(before)
		},
		"after the log was cut": func(s *story, agent *machine, goBack func(storeCopy)) {
			before := s.copyStore()
			s.writeOne(agent, s.late(0, 1))
			s.pause(true, agent)
			goBack(before)
			time.Sleep(interval * time.Millisecond) // The next sample must be from after the loss, or it waits for the paused agent.
			s.writeNow(1, 0)
			time.Sleep(40 * time.Minute)
			s.pause(false, agent)
		},
		"twice": func(s *story, agent *machine, goBack func(storeCopy)) {
			before := s.copyStore()
			s.writeOne(agent, s.late(0, 1))
			goBack(before)
			time.Sleep(mendTakes)
			goBack(before)
		},
		"too old to be written anew": func(s *story, agent *machine, goBack func(storeCopy)) {
			before := s.copyStore()
			s.writeOne(agent, sample{0, time.Now().Add(2*time.Minute - 50*time.Hour).Truncate(time.Minute).UnixMilli()})
			time.Sleep(5 * time.Minute)
			goBack(before)
		},
	} {
		for way, goBack := range goingBack {
			t.Run(name+", by a "+way, func(t *testing.T) {
				tell(t, func(s *story) {
					s.burst(0, 0)
					lose(s, s.all("agent")[0], func(to storeCopy) { goBack(s, to) })
					s.requireMended()
				})
			})
		}
	}
}

// A write slips in between a round's cut and its panes, and is then lost with its agent's disk. The log still has the cut.
func TestAPaneGoesWithAPositionBeyondItsCursor(t *testing.T) {
	longtest.Skip(t)
	for name, readsStore := range map[string]bool{"from an agent": false, "from a stand-in": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				agent := s.all("agent")[0]
				s.burst(0, 0)
				for host := range 3 { // A new host would wait until the emptied agent is given up.
					s.writeNow(1, 1+host)
				}
				time.Sleep(10 * time.Minute)
				asked, written := make(chan struct{}), make(chan struct{})
				notice := sync.OnceFunc(func() { close(asked) })
				s.meddle(func(m message) fate {
					if m.method == pull.AgentPanes.Name && readsStore {
						return fate{loseRequest: true}
					}
					if m.method == pull.AgentPanes.Name || standInRead(m) {
						notice()
						return fate{holdRequest: written}
					}
					return fate{}
				})
				s.writeOne(agent, s.late(0, 1))
				<-asked
				before := s.copyStore()
				s.writeOne(agent, s.late(0, 2))
				close(written)
				time.Sleep(time.Second)

				s.wipe(agent)
				s.revertSamples(before)
				s.meddle(nil)
				for host := range 4 { // The log passes the lost record's number.
					s.writeNow(1, 1+host%3)
				}
				s.requireMended()
			})
		})
	}
}

// The agent has not heard of the snapshot, since it cannot reach the store. It seems to be ahead of the cut.
func TestAnAgentThatIsAheadOfTheLogGivesNoPanes(t *testing.T) {
	tell(t, func(s *story) {
		agent := s.all("agent")[0]
		s.burst(0, 0)
		time.Sleep(10 * time.Minute)
		before := s.copyStore()
		s.writeOne(agent, s.late(0, 1))
		s.block([]*machine{agent}, s.all("raw"))
		s.revertSamples(before)
		s.installHistory(s.rng, time.Hour)
		time.Sleep(time.Minute)
		s.wipe(agent)
		s.net.change(func() { clear(s.net.blocked) })
		s.requireMended()
	})
}

// A round has seen the write, and then the log loses it for good.
func TestPanesGoWithTheirCursor(t *testing.T) {
	longtest.Skip(t)
	for way, goBack := range goingBack {
		t.Run(way, func(t *testing.T) {
			tellOn(t, inBucket, func(s *story) {
				s.twoEngines(false)
				before := s.copyStore()
				s.writeOne(nil, s.late(0, 1))
				s.writeOne(nil, s.late(1, 1))
				s.reviewBursts(s.sent, s.bursts)
				time.Sleep(10 * time.Minute) // The panes are saved.
				stopped := s.all("engine")[1]
				s.crash(stopped, s.rng)
				goBack(s, before)
				time.Sleep(time.Minute)
				s.start(stopped)
				s.requireMended()
			})
		})
	}
}

// Limit A lets a second value take the place of a lost one. The first value's agent must then stop showing it.
func TestAValueThatLostItsPlaceLeavesTheSummaries(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		first, contested := s.all("agent")[0], s.late(0, 1)
		before := s.copyStore()
		other := seriesOfSamples([]sample{contested})
		other[0].Samples[0].F *= 3
		require.NoError(s.t, s.write(first, nil, other))
		s.pause(true, first)
		s.revertSamples(before)
		s.writeOne(nil, contested)
		s.pause(false, first)
		s.requireMended()
		s.rebuild(29 * time.Hour)
		s.rebuild(28 * time.Hour) // The agent has now had time to fetch.
	})
}

// askAt asks for one old instant, and judges any answer.
func (s *story) askAt(at int64, origin query.Origin, draw bool) (warned bool, _ error) {
	asked := time.Now()
	r := query.Request{Query: shapes[0].expr, Start: at, End: at, Step: 60_000, MaxLag: time.Minute, Origin: origin, Draw: draw}
	a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r)
	if err != nil {
		return false, err
	}
	defer a.Close()
	require.NoError(s.t, s.sent.check(shapes[0], r, a, asked, 0))
	return warnsOfGap(a, r.Query), nil
}

func TestALostEpochIsOneGapThatHoldsNothingUp(t *testing.T) {
	tell(t, func(s *story) {
		s.grow("agent", 3)
		s.burst(0, 0)
		before := s.copyStore()
		old := time.Now().Add(-28 * time.Hour).Truncate(time.Minute).UnixMilli()
		for host, agent := range s.all("agent") {
			s.writeOne(agent, sample{host, old})
		}
		away := s.all("agent")[2]
		s.pause(true, away)
		s.revertSamples(before)
		time.Sleep(2 * time.Second)

		began := time.Now()
		s.writeNow(0, 0)
		s.writeNow(1, 1)
		require.Less(s.t, time.Since(began), 3*time.Second)
		gaps := s.gaps()
		require.Len(s.t, gaps, 1)

		requireWarnings := func(draw, want bool) {
			for _, origin := range []query.Origin{query.FromSummary, query.FromStore} {
				warned, err := s.askAt(old, origin, draw)
				require.NoError(s.t, err, origin)
				require.Equal(s.t, want, warned, origin)
			}
		}
		time.Sleep(80 * time.Second)
		requireWarnings(true, true)
		for _, origin := range []query.Origin{query.FromSummary, query.FromStore} {
			_, err := s.askAt(old, origin, false)
			require.Equal(s.t, query.Unavailable, query.FailureOf(err), "a ruler must not keep what it makes of a new gap")
		}
		time.Sleep(time.Minute)
		requireWarnings(false, true)

		require.NoError(s.t, s.admin.ClearGap(s.ctx, gaps[0]))
		s.pause(false, away)
		time.Sleep(mendTakes)
		require.Empty(s.t, s.gaps(), "a late agent brought the warning back")
		s.requireMended()
		requireWarnings(false, false)
	})
}

// The admin has accepted the loss. A node that shows a position from before the restore tells nothing new.
func TestARestoresWarningStaysCleared(t *testing.T) {
	for _, late := range []string{"agent", "engine"} {
		t.Run("by a late "+late, func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				before := s.copyStore()
				s.writeNow(0, 0)
				require.NoError(s.t, s.askRecent(s.all("engine")[0], query.FromStore))
				if late == "agent" {
					s.pause(true, s.all("agent")[0])
				}
				goingBack["restore"](s, before)
				time.Sleep(mendTakes)
				for _, gap := range s.gaps() {
					require.NoError(s.t, s.admin.ClearGap(s.ctx, gap))
				}
				s.pause(false, s.machines...)
				time.Sleep(mendTakes)
				require.NoError(s.t, s.askRecent(s.all("engine")[0], query.FromStore))
				require.Empty(s.t, s.gaps())
			})
		})
	}
}

// loseTwiceAndClear returns the heads that were lost. The second return takes the first one's gap.
func (s *story) loseTwiceAndClear() (lost []objectlog.Position) {
	s.burst(0, 0)
	before := s.copyStore()
	for range 2 {
		s.crashRawNodes(s.rng)
		s.startRawNodes()
		time.Sleep(time.Minute)
		s.writeNow(0, 0)
		heads, err := s.admin.Heads(s.ctx)
		require.NoError(s.t, err)
		for _, head := range heads {
			lost = append(lost, head.Position)
		}
		s.revertSamples(before)
		time.Sleep(time.Minute)
	}
	s.endGaps()
	return lost
}

// The old heads stand for the archive of an aggregator that loads a shard later.
func TestAnOldPositionOpensNoGapAfterALaterOneIsCleared(t *testing.T) {
	for name, layout := range map[string]layout{"in a folder": inFolder, "in a bucket": inBucket} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, layout, func(s *story) {
				for _, p := range s.loseTwiceAndClear() {
					reply, err := s.admin.Confirm(s.ctx, p.Log, storeapi.ConfirmRequest{Positions: []objectlog.Position{p}})
					require.NoError(s.t, err)
					require.Equal(s.t, []objectlog.Verdict{objectlog.Lacking}, reply.Verdicts)
				}
				require.Empty(s.t, s.gaps())
				s.reviewBursts(s.sent, s.bursts)
			})
		})
	}
}

// Without a gap, answers would show a part of its resend and not warn.
func TestAnAgentThatShowsAnOldPositionOpensAGapThoughALaterOneIsCleared(t *testing.T) {
	tell(t, func(s *story) {
		lost := s.loseTwiceAndClear()[0]
		request := storeapi.ConfirmRequest{Positions: []objectlog.Position{lost}, Debt: &header.Debt{Agent: "unknown", Owes: true}}
		agent := s.storeClient(s.newLife("unknown", "unknown", wire.Identity{Role: wire.Agent, ID: "unknown"}), nil)
		_, err := agent.Confirm(s.ctx, lost.Log, request)
		require.NoError(s.t, err)
		require.NotEmpty(s.t, s.gaps())
	})
}

// Only a read has seen the write that the snapshot takes, and no query follows.
func TestARoundShowsTheStoreWhatAReadHasSeen(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute + 7*time.Second))) // A round has just ended.
		before := s.copyStore()
		s.writeOne(nil, s.late(0, 1))
		require.NoError(s.t, s.askRecent(s.all("engine")[0], query.FromStore))
		s.revertSamples(before)
		time.Sleep(time.Minute)
		require.Len(s.t, s.gaps(), 1)
	})
}

// An agent's address now leads to a drill's copy of its store.
func TestAnAgentPoursNothingIntoAnotherStore(t *testing.T) {
	for name, restart := range map[string]bool{"while it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				agent, raw := s.all("agent")[0], s.all("raw")[0]
				s.burst(0, 0)
				before := s.copyStore()
				s.writeOne(agent, s.late(0, 1))

				s.crash(raw, s.rng)
				own, ownDisk, ownAdmin := s.bucket, raw.disk, s.admin
				s.bucket, raw.disk, s.admin = buckettest.NewMemory(), newDisk(), s.newAdmin()
				_, err := objectlog.Restore(s.ctx, before.backup, s.bucket, objectlog.RestoreOptions{Drill: true})
				require.NoError(s.t, err)
				s.start(raw)
				if restart {
					s.restart(agent, 0)
				}
				gaps, stored := s.gaps(), s.storedSamples()
				for range 3 {
					require.Error(s.t, s.write(agent, []sample{s.late(0, 2)}, nil))
					time.Sleep(time.Minute)
				}
				require.Equal(s.t, gaps, s.gaps())
				require.Equal(s.t, stored, s.storedSamples())
				require.Error(s.t, s.askRecent(s.all("engine")[0], query.FromStore))

				s.crash(raw, s.rng)
				s.bucket, raw.disk, s.admin = own, ownDisk, ownAdmin
				s.start(raw)
				s.writeOne(agent, s.late(0, 2))
				time.Sleep(time.Minute)
				s.reviewBursts(s.sent, s.bursts)
			})
		})
	}
}

// Some nodes hold a generation that the catalog loses, and are away while another plan takes its number.
func TestAGenerationsNumberIsUsedTwice(t *testing.T) {
	longtest.Skip(t)
	for _, away := range []string{"agent", "aggregator", "engine"} {
		t.Run("an "+away+" is away", func(t *testing.T) {
			tell(t, func(s *story) {
				s.twoEngines(false)
				s.writeOne(s.all("agent")[0], s.late(0, 4))
				install := func(of shape) uint64 {
					s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: of.expr, History: time.Hour.Milliseconds()}})
					generation, err := s.all("engine")[0].engine.Wait(s.ctx)
					require.NoError(s.t, err)
					return generation
				}
				before, disks := s.copyStore(), map[*machine]disk{}
				for _, m := range s.machines {
					disks[m] = m.disk.snapshot()
				}
				install(shapes[1])
				install(shapes[1])
				lost := install(shapes[1])
				time.Sleep(10 * time.Minute)

				// Any node that saw the lost generations would have the controller skip their numbers.
				absent := s.all(away)
				if away != "agent" {
					absent = absent[1:]
				}
				s.pause(true, absent...)
				witnesses := slices.DeleteFunc(s.ofRoles("controller", "aggregator", "engine"), func(m *machine) bool { return slices.Contains(absent, m) })
				for _, m := range witnesses {
					s.crash(m, s.rng)
					m.disk = disks[m]
				}
				time.Sleep(time.Second) // A request that is still on its way would be a witness too.
				s.revert(s.rng, before, objectlog.Catalog)
				for _, m := range s.machines {
					s.start(m)
				}
				time.Sleep(time.Minute)
				again := install(shapes[0])
				for again < lost {
					again = install(shapes[0])
				}
				require.Equal(s.t, lost, again, "the story no longer uses a number twice")

				s.pause(false, absent...)
				s.writeOne(s.all("agent")[0], s.late(0, 1))
				r := query.Request{Query: shapes[0].expr, Start: s.bursts[0] - 2*60_000, End: s.bursts[0] - 60_000, Step: 60_000, MaxLag: time.Minute, Draw: true}
				for range 90 {
					for _, m := range s.all("engine") {
						_ = s.answer(m, shapes[0], r, s.sent) // a refusal is right too
					}
					time.Sleep(time.Second)
				}
				s.requireMended()
			})
		})
	}
}

func TestALostPlanIsNamedAndCanBeRolledBack(t *testing.T) {
	for way, goBack := range map[string]func(*story, storeCopy){
		"restore": goingBack["restore"],
		"snapshot": func(s *story, to storeCopy) {
			s.revert(s.rng, to, objectlog.Catalog)
			s.startRawNodes()
		},
	} {
		t.Run(way, func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				before := s.copyStore()
				s.installQueries(s.rng, []plan.Query{{Name: "lost", Expr: shapes[1].expr, History: time.Hour.Milliseconds()}})
				lost, err := s.all("engine")[0].engine.Wait(s.ctx)
				require.NoError(s.t, err)
				time.Sleep(time.Minute)

				goBack(s, before)
				time.Sleep(3 * time.Minute)
				problems := s.status().Problems
				namesIt := func(p admin.Problem) bool { return strings.Contains(p.Message, fmt.Sprint("eneration ", lost)) }
				require.True(s.t, slices.ContainsFunc(problems, namesIt), problems)
				require.Equal(s.t, shapes[0].expr, s.activeQueries()[0].Expr)

				_, err = controlapi.Ask(s.ctx, s.controllers(s.client), admin.RollbackMethod, admin.RollbackRequest{Generation: lost})
				require.NoError(s.t, err)
				require.NoError(s.t, s.wait(s.all("engine")[0]))
				require.Equal(s.t, shapes[1].expr, s.activeQueries()[0].Expr)
			})
		})
	}
}
