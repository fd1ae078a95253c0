package agent_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var seeds = flag.Int("seeds", 40, "how many stories TestRandomFaults runs")

// story is two agents that share two hosts, under random faults.
type story struct {
	*world
	machines []*machine
	// saved are ways back for the store, and disks for each agent.
	saved []func()
	disks map[*machine]*memdisk.Disk

	mu sync.Mutex
	// owed has, for each agent, the series and times that it has acknowledged on its present disk.
	owed map[*machine][]series.Series
}

var storyHosts = []string{"one", "two"}

// TestRandomFaults checks each pane that an aggregator would take against the store, and at the end that the store has
// a sample wherever an agent with a sound disk acknowledged one.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(longtest.Size(3, *seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulateWith(t, store.Config{Logs: 1 + int(seed%2)}, func(t *testing.T, w *world) {
				w.rng = rand.New(rand.NewPCG(seed, 1))
				s := &story{world: w, machines: []*machine{w.machine("a"), w.machine("b")}, disks: map[*machine]*memdisk.Disk{}, owed: map[*machine][]series.Series{}}
				given := 0
				for range 120 {
					s.step()
					for _, m := range s.machines {
						if w.rng.IntN(2) == 0 && m.gives(storyHosts[w.rng.IntN(2)], s.someTime()+120_000) {
							given++
						}
					}
				}
				require.Greater(t, given, 10)
				s.finish()
			})
		})
	}
}

func (s *story) someTime() int64 {
	ages := []time.Duration{0, 0, time.Minute, 3 * time.Minute, time.Hour, 20 * time.Hour}
	return ago(ages[s.rng.IntN(len(ages))]) / 60_000 * 60_000
}

func (s *story) step() {
	m := s.machines[s.rng.IntN(2)]
	switch s.rng.IntN(24) {
	case 0:
		m.reboot(nil)
	case 1:
		s.disks[m] = m.disk.Snapshot()
	case 2:
		delete(s.owed, m)
		m.reboot([]*memdisk.Disk{memdisk.New(), s.disks[m]}[s.rng.IntN(2)])
		delete(s.disks, m)
	case 3:
		s.saved = append(s.saved, s.store.Snapshot())
	case 4:
		s.saved = append(s.saved, s.store.Backup())
	case 5, 6:
		s.writeMany(m, s.loseOrRestartStore)
	case 7:
		pass(time.Duration(s.rng.IntN(400)) * time.Second)
	case 8:
		s.writeDirectly(point("c", storyHosts[s.rng.IntN(2)], s.someTime(), 5, "n", "direct"))
	case 9:
		s.failSometimes(m)
	case 10, 11:
		m.setIntercept(nil)
		m.setDiskFault(nil)
	default:
		s.writeMany(m, func() {})
	}
}

// writeDirectly repeats a write while its time is reserved for an agent's resend, as a sender does. The store must then take it.
func (s *story) writeDirectly(sent series.Series) {
	for giveUp := time.Now().Add(5 * time.Minute); ; pass(time.Second) {
		appended, err := s.store.Admin().Append(s.t.Context(), storeapi.Write{Series: []series.Series{sent}})
		if err == nil {
			require.Empty(s.t, appended.Refusals)
			return
		}
		require.ErrorContains(s.t, err, samplelog.ErrReserved.Error())
		if !time.Now().Before(giveUp) && strings.Contains(err.Error(), "terrace store clear-gap --all") {
			s.store.ClearGaps() // No agent's word can end this wait, so an admin does.
			continue
		}
		require.True(s.t, time.Now().Before(giveUp), err)
	}
}

func (s *story) loseOrRestartStore() {
	if len(s.saved) == 0 {
		s.store.Down()
		s.store.Up()
		return
	}
	i := s.rng.IntN(len(s.saved))
	s.saved[i]()
	s.saved = append(s.saved[:i], s.saved[i+1:]...)
}

// failSometimes loses or delays some of an agent's requests and replies, and fails some changes of its disk.
func (s *story) failSometimes(m *machine) {
	var mu sync.Mutex
	rng := rand.New(rand.NewPCG(s.rng.Uint64(), 0))
	roll := func(n int) int {
		mu.Lock()
		defer mu.Unlock()
		return rng.IntN(n)
	}
	m.setIntercept(func(_ string, call func() error) error {
		switch roll(10) {
		case 0:
			return errLost
		case 1:
			return errors.Join(call(), errLost)
		case 2, 3, 4:
			defer time.Sleep(time.Duration(roll(3000)) * time.Millisecond)
		}
		return call()
	})
	m.setDiskFault(func(string) error {
		if roll(12) == 0 {
			return errLost
		}
		return nil
	})
}

// writeMany has an agent take a few writes at once, with something else in their midst.
func (s *story) writeMany(m *machine, meanwhile func()) {
	var senders sync.WaitGroup
	for range 1 + s.rng.IntN(4) {
		var batch []series.Series
		for n := range 1 + s.rng.IntN(3) {
			more := []string{"n", fmt.Sprint(n)}
			if n == 2 {
				more = append(more, "__replica__", m.id)
			}
			batch = append(batch, point("c", storyHosts[s.rng.IntN(2)], s.someTime(), float64(1+s.rng.IntN(3)), more...))
		}
		if len(batch) == 3 { // The same stored series again, with a value that may differ.
			twin := batch[2]
			batch = append(batch, point("c", twin.Labels.Get("host"), twin.Samples[0].T, 1, "n", "2", "prometheus_replica", m.id))
		}
		delay := time.Duration(s.rng.IntN(1000)) * time.Millisecond
		senders.Go(func() {
			time.Sleep(delay)
			refusals, err := m.agent.Write(s.t.Context(), batch)
			s.mu.Lock()
			defer s.mu.Unlock()
			if err == nil && len(refusals) == 0 {
				s.owed[m] = append(s.owed[m], batch...)
			}
		})
	}
	pass(500 * time.Millisecond)
	meanwhile()
	senders.Wait()
}

func (s *story) finish() {
	for _, m := range s.machines {
		m.setIntercept(nil)
		m.setDiskFault(nil)
	}
	pass(5 * time.Minute)
	for _, m := range s.machines {
		for _, sent := range s.owed[m] {
			// After a loss, another value may have taken its place.
			place := fmt.Sprintf(`n="%s"} %d `, sent.Labels.Get("n"), sent.Samples[0].T)
			require.Contains(s.t, strings.Join(s.stored(sent.Labels.Get("host")), "\n"), place)
		}
		require.Zero(s.t, m.metric("sources_mending"))
	}
}
