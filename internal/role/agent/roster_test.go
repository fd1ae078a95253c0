package agent_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func failAppends(method string, call func() error) error {
	if method == storeapi.Append.Name {
		return errors.New("the link is down")
	}
	return call()
}

func TestADebtOutlivesTheLogsOwner(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "after the gap was mended": 2 * header.CallWithin} {
		t.Run(name, func(t *testing.T) {
			afterEachLoss(t, func(t *testing.T, w *world, save func() func()) {
				m := w.machine("late")
				goBack := save()
				m.write(run("one", ago(time.Hour), now()))
				want := w.stored("one")
				m.stop()
				goBack()
				pass(delay)
				m.setIntercept(failAppends)
				m.boot()
				m.crash()
				w.store.Down()
				w.store.Up()
				pass(2 * header.CallWithin)
				w.requireUnmended("late")

				m.setIntercept(nil)
				m.boot()
				pass(time.Second)
				w.requireMended()
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}

func TestANewOwnerDoesNotAwaitAnAgentThatHasSettled(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		settled, down := w.machine("settled"), w.machine("down")
		settled.write(point("c", "one", now(), 1))
		down.write(point("c", "two", now(), 1))
		down.stop()
		w.store.Backup()()
		pass(idleCall)
		settled.stop()
		w.store.Down()
		w.store.Up()
		w.requireUnmended("down")
	})
}

func TestEveryLogAwaitsAnAgentThatAnyLogKnows(t *testing.T) {
	simulateWith(t, store.Config{Logs: 4}, func(t *testing.T, w *world) {
		requireAll := func(mended bool, awaited ...string) {
			logs, err := w.store.Admin().Status(t.Context())
			require.NoError(t, err)
			heads, err := w.store.Admin().Heads(t.Context())
			require.NoError(t, err)
			for _, head := range heads {
				require.Equal(t, mended, head.Gaps[0].Mended)
				require.Equal(t, awaited, storeapi.MendingOf(logs, head.Gaps...).Agents)
			}
		}
		m := w.machine("down")
		m.write(point("c", "old", now(), 1))
		restore := w.store.Backup()
		for i := range 8 {
			m.write(point("c", fmt.Sprint("new", i), now(), 1))
		}
		m.stop()
		restore()
		require.ErrorIs(t, w.awaitMending(), context.DeadlineExceeded)
		requireAll(false, "down")
		require.NoError(t, w.awaitMending("down"))

		m.boot()
		require.NoError(t, w.awaitMending())
		requireAll(true)
		w.store.Down()
		w.store.Up()
		requireAll(true)
	})
}

func TestARestoreAwaitsTheAgentsOfTheStoreThatItReplaces(t *testing.T) {
	for name, age := range map[string]time.Duration{"in a segment": 0, "in a roll-up": 5 * time.Minute, "in a block": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				restore := w.store.BackupToReplace()
				m := w.machine("new")
				m.write(point("c", "one", now(), 1))
				m.stop()
				pass(age)
				for range 2 { // The second restore finds the agent only on the first one's roster.
					restore()
					pass(2 * header.CallWithin)
					w.requireUnmended("new")
				}
				m.boot()
				pass(time.Second)
				w.requireMended()
				require.Len(t, w.stored("one"), 1)
			})
		})
	}
}

func TestARunningAgentSettlesTheGapsOfLogsThatItNoLongerUses(t *testing.T) {
	losses := map[string]func(*world){
		"a restore": func(w *world) { w.store.Backup()() },
		"damage":    func(w *world) { w.store.GiveUpBlocks() },
	}
	for name, lose := range losses {
		for _, stillWrites := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", stillWrites), func(t *testing.T) {
				simulateWith(t, store.Config{Logs: 4}, func(t *testing.T, w *world) {
					m := w.machine("a")
					for i := range 8 {
						m.write(point("c", fmt.Sprint("guest", i), now(), 1))
					}
					m.reboot(memdisk.New())
					if stillWrites {
						m.write(point("c", "own", now(), 1))
					}
					pass(time.Hour)
					lose(w)
					require.NotEmpty(t, w.store.Gaps())
					began := time.Now()
					require.NoError(t, w.awaitMending())
					require.Less(t, time.Since(began), 3*time.Minute)
				})
			})
		}
	}
}
