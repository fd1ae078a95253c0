package agent_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// witness tells the store, as an aggregator does after a loss, that an agent last wrote a host at some time.
func (w *world) witness(agent, host string, wrote int64) {
	authors := []header.Author{{Agent: agent, Source: header.HashSource(plan.Source("host=" + host)), Wrote: wrote}}
	_, err := w.store.Client(wire.Aggregator, "witness").Confirm(w.t.Context(), w.logOf(host), storeapi.ConfirmRequest{Authors: authors})
	require.NoError(w.t, err)
}

// diskLosses each return a machine that has lost a write of the host "ended", and is stopped.
var diskLosses = map[string]func(*world) *machine{
	"an old disk": func(w *world) *machine {
		m := w.machine("a")
		m.write(point("c", "lasting", now(), 1))
		old := m.disk.Snapshot()
		pass(time.Minute)
		m.write(point("c", "ended", now(), 1))
		m.crash()
		m.disk = old
		return m
	},
	"an empty disk": func(w *world) *machine {
		m := w.machine("a")
		m.write(point("c", "ended", now(), 1))
		m.crash()
		m.disk = memdisk.New()
		return m
	},
}

func TestAnAgentMendsAGapWithWhatItsLostDiskHadOrIsNamed(t *testing.T) {
	for loss, save := range wholeLosses {
		for diskLoss, lose := range diskLosses {
			for _, failing := range []string{"nothing", storeapi.Recall.Name, storeapi.Headers.Name, storeapi.ReadMethod} {
				t.Run(strings.Join([]string{loss, diskLoss, failing}, ", "), func(t *testing.T) {
					simulate(t, func(t *testing.T, w *world) {
						goBack := save(w.store)
						pass(time.Second)
						m := lose(w)
						pass(time.Minute)
						m.setIntercept(failCalls(failing))
						m.boot()
						m.steady("lasting", time.Minute)
						wrote := now()
						pass(time.Second)
						goBack()
						pass(idleCall)
						w.witness("a", "lasting", wrote)
						if failing != "nothing" {
							require.Equal(t, []string{"a"}, w.short())
							return
						}
						require.Empty(t, w.short())
						w.requireMended()
						require.Len(t, w.stored("ended"), 1)
					})
				})
			}
		}
	}
}

func TestAnAgentRecallsTheRecordsThatItsLogHasLostBeforeWholeOnes(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(point("c", "lasting", now(), 1))
		restore := w.store.BackupToReplace()
		pass(time.Second)
		m.write(point("c", "ended", now(), 1))
		m.setDiskFault(func(operation string) error { return failIf(strings.HasPrefix(operation, "sync")) })
		_, err := m.agent.Write(t.Context(), []series.Series{point("c", "lasting", now(), 1)})
		require.Error(t, err, "that begins another file")
		m.setDiskFault(func(operation string) error { return failIf(operation == "sync samples") })
		m.steady("lasting", time.Minute)
		m.crash()
		m.setDiskFault(nil)
		names, err := m.disk.Mount(m.beforeChange).List()
		require.NoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
		require.Greater(t, len(names), 1)
		for _, name := range slices.Sorted(slices.Values(names))[:len(names)-1] {
			m.disk.CorruptFile(name, w.rng)
		}
		m.boot()
		m.steady("lasting", time.Minute)
		restore()
		require.Empty(t, w.short())
		require.Len(t, w.stored("ended"), 1)
	})
}

func failIf(fails bool) error {
	if fails {
		return errLost
	}
	return nil
}

func TestAnAgentRecallsMoreSourcesThanOneReplyHolds(t *testing.T) {
	longtest.Skip(t)
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		restore := w.store.BackupToReplace()
		var all []series.Series
		for i := range storeapi.MaxListed + 1 {
			all = append(all, point("c", strconv.Itoa(i), now(), 1))
		}
		m.write(all...)
		pass(time.Second)
		m.reboot(memdisk.New())
		m.steady("lasting", time.Minute)
		restore()
		require.Empty(t, w.short())
		require.Len(t, w.stored("999"), 1, "it sorts last")
	})
}

func TestASoundAgentIsBelievedAfterRestartsAndASecondRestore(t *testing.T) {
	for name, between := range map[string]func(*machine){
		"it crashes after its resend":       func(m *machine) { m.crash() },
		"it restarts while the gap is open": func(m *machine) { m.reboot(nil); m.write(point("c", "one", now(), 1)); pass(time.Second); m.stop() },
		"it restarts many times": func(m *machine) {
			for range 2 * header.MaxOwedSpans {
				m.reboot(nil)
				m.write(point("c", "one", now(), 1))
			}
			m.stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m := w.machine("a")
				m.write(point("c", "one", now(), 1))
				restore := w.store.BackupToReplace()
				pass(time.Second)
				m.write(point("c", "one", now(), 1))
				restore()
				pass(idleCall)
				between(m)
				want := w.stored("one")
				restore()
				m.boot()
				require.Empty(t, w.short())
				w.requireMended()
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}

func TestALateAggregatorsAgentIsAwaitedByAnOwnerThatFoundTheGapMended(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		restore := w.store.Backup()
		pass(time.Second)
		m := w.machine("down")
		m.write(point("c", "one", now(), 1))
		wrote := now()
		pass(time.Second)
		m.stop()
		restore()
		require.NoError(t, w.awaitMending())
		pass(time.Second) // A manifest gets that soon after.
		w.store.Down()
		w.store.Up()
		w.requireMended()
		w.witness("down", "one", wrote)
		w.requireUnmended("down")
		m.boot()
		pass(time.Second)
		w.requireMended()
		require.Len(t, w.stored("one"), 1)
	})
}

// The store's clock cannot be set here. A time in which the agent is down looks the same to it as a jump of all clocks.
func TestAJumpOfAllClocksAgesNothingOutUntilTheAgentHasRunForTwoDays(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(point("early", "one", now(), 1))
		m.stop()
		w.store.Down()
		pass(3 * day)
		w.store.Up()
		m.boot()
		m.steady("one", 10*time.Minute)
		m.reboot(nil)
		require.True(t, m.has("early"))
		if longtest.Size(0, 1) > 0 {
			pass(54 * time.Hour)
			require.False(t, m.has("early"))
		}
	})
}

func TestARecallThatHangsHoldsUpNoRefill(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(20*time.Hour), ago(time.Minute)))
		pass(time.Second)
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.Recall.Name {
				time.Sleep(10 * time.Second)
			}
			return call()
		})
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		pass(time.Second)
		require.Equal(t, w.stored("one"), m.dump(m.agent, "one", 0))
	})
}

func TestACheckpointDuringARecallDoesNotUndoIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := diskLosses["an empty disk"](w)
		pass(time.Second)
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.Headers.Name {
				time.Sleep(3 * time.Second)
			}
			return call()
		})
		m.boot()
		require.NoError(t, m.prepare(sums(1, 3*day, 0))) // A longer history brings a checkpoint.
		pass(3 * time.Second)
		require.Len(t, m.dump(m.agent, "ended", 0), 1)
	})
}

func TestARecallThatHasFailedIsSoonTriedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := diskLosses["an empty disk"](w)
		pass(time.Second)
		m.setIntercept(failCalls(storeapi.Recall.Name))
		m.boot()
		m.setIntercept(nil)
		pass(6 * time.Second)
		require.Len(t, m.dump(m.agent, "ended", 0), 1)
	})
}

func TestASoundAgentThatHasNoRoomToRecallIsBelieved(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.smallMachine(0)
		restore := w.store.BackupToReplace()
		pass(time.Second)
		m.write(manySources()...)
		m.stop()
		pass(time.Second)
		m.boot()
		m.steady("one", time.Minute)
		restore()
		require.Empty(t, w.short())
	})
}
