package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These stories are of the owners of logs, and of the leader of the controllers.

// epochs counts the changes of owner of each log.
func (s *story) epochs() (epochs []uint64) {
	for _, log := range s.allLogs() {
		epochs = append(epochs, s.claimOf(log).Epoch)
	}
	return epochs
}

// keepWriting has a host of each log write for some time. It returns the longest that a write took.
func (s *story) keepWriting(length time.Duration) (longest time.Duration) {
	took := make([]time.Duration, s.layout.logs)
	var writers sync.WaitGroup
	for log := range took {
		writers.Go(func() {
			for start := time.Now(); time.Since(start) < length; time.Sleep(time.Second) {
				began := time.Now()
				s.writeNow(0, s.hostIn(log))
				took[log] = max(took[log], time.Since(began))
			}
		})
	}
	writers.Wait()
	return slices.Max(took)
}

func onSharedLogs(t *testing.T, script func(*story)) {
	tellOn(t, inBucket, func(s *story) {
		s.burst(0, 0)
		s.keepWriting(time.Minute)
		script(s)
		s.bursts = append(s.bursts, time.Now().Truncate(time.Minute).UnixMilli())
		s.reviewBursts(s.sent, s.bursts)
		require.Empty(s.t, s.gaps())
	})
}

func TestALogOutlastsItsOwner(t *testing.T) {
	longtest.Skip(t)
	for name, lose := range map[string]func(s *story, owner *machine, on bool){
		"paused":                  func(s *story, owner *machine, on bool) { s.pause(on, owner) },
		"cut off from the bucket": func(s *story, owner *machine, on bool) { s.stall(on, owner) },
		"cut off from all nodes":  func(s *story, owner *machine, on bool) { s.severAll(on, owner, s.machines...) },
		"killed": func(s *story, owner *machine, on bool) {
			if on {
				s.crash(owner, s.rng)
			} else {
				s.start(owner)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSharedLogs(t, func(s *story) {
				owner := s.ownerOf(logOf(0, s.layout.logs))
				lose(s, owner, true)
				require.Less(s.t, s.keepWriting(time.Minute), 25*time.Second)
				require.NoError(s.t, s.askRecent(s.all("engine")[0], query.FromSummary))
				lose(s, owner, false)
				require.Less(s.t, s.keepWriting(time.Minute), 5*time.Second)
			})
		})
	}
}

func TestLogsStayWithOwnersThatOnlySeemDead(t *testing.T) {
	for name, fault := range map[string]func(s *story, on bool){
		"the bucket stalls": func(s *story, on bool) { s.stall(on, s.all("raw")...) },
		"the bucket stalls while an owner is watched": func(s *story, on bool) {
			if !on {
				s.stall(false, s.all("raw")...)
				return
			}
			owner := s.ownerOf(0)
			s.pause(true, owner)
			time.AfterFunc(6*time.Second, func() {
				s.stall(true, s.all("raw")...)
				s.pause(false, owner)
			})
		},
		"raw nodes cannot reach each other": func(s *story, on bool) {
			for _, m := range s.all("raw") {
				s.severAll(on, m, s.all("raw")...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSharedLogs(t, func(s *story) {
				before := s.epochs()
				fault(s, true)
				time.AfterFunc(27*time.Second, func() { fault(s, false) })
				require.Less(s.t, s.keepWriting(time.Minute), 32*time.Second)
				require.Equal(s.t, before, s.epochs())
			})
		})
	}
}

func TestEitherControllerCanBeLost(t *testing.T) {
	for name, lose := range map[string]func(*story, *machine){
		"killed":                 func(s *story, m *machine) { s.crash(m, s.rng) },
		"paused":                 func(s *story, m *machine) { s.pause(true, m) },
		"cut off from the store": func(s *story, m *machine) { s.block([]*machine{m}, s.all("raw")) },
	} {
		for lost := range 2 {
			t.Run(fmt.Sprint(name, " ", lost), func(t *testing.T) {
				tell(t, func(s *story) {
					s.burst(0, 0)
					lose(s, s.all("controller")[lost])
					time.Sleep(15 * time.Second)
					began := time.Now()
					s.installHistory(s.rng, time.Hour)
					require.Less(s.t, time.Since(began), 15*time.Second)
					s.reviewBursts(s.sent, s.bursts)
				})
			})
		}
	}
}
