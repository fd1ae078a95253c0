package agent_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// awaitMending waits as `terrace store clear-gap` does before it ends the warnings, for up to 20 minutes.
func (w *world) awaitMending(givenUp ...string) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), 20*time.Minute)
	defer cancel()
	return w.store.Admin().AwaitMending(ctx, w.store.Gaps(), givenUp, func(header.Mending) {})
}

// awaited returns the agents that the store's one gap of samples waits for, and whether readers are told that it is mended.
func (w *world) awaited() (agents []string, mended bool) {
	logs, err := w.store.Admin().Status(w.t.Context())
	require.NoError(w.t, err)
	head, err := w.store.Admin().Head(w.t.Context(), 0)
	require.NoError(w.t, err)
	require.Len(w.t, head.Gaps, 1)
	return storeapi.MendingOf(logs, head.Gaps...).Agents, head.Gaps[0].Mended
}

func (w *world) requireUnmended(awaited ...string) {
	w.t.Helper()
	agents, mended := w.awaited()
	require.Equal(w.t, awaited, agents)
	require.False(w.t, mended)
}

func (w *world) requireMended() {
	w.t.Helper()
	_, mended := w.awaited()
	require.True(w.t, mended)
}

func slowAppends(method string, call func() error) error {
	if method == storeapi.Append.Name {
		time.Sleep(12 * time.Second)
	}
	return call()
}

func TestClearingAGapWaitsForAnIdleAgent(t *testing.T) {
	hindrances := map[string]func(*world, *machine){
		"at once": func(*world, *machine) {},
		"while the store is paused": func(w *world, _ *machine) {
			go func() {
				time.Sleep(5 * time.Second)
				resume := w.store.Pause()
				time.Sleep(45 * time.Second)
				resume()
			}()
		},
		"whose mending takes minutes": func(_ *world, m *machine) { m.setIntercept(slowAppends) },
		"that restarts, and repeats itself for minutes": func(_ *world, m *machine) {
			m.setIntercept(slowAppends)
			pass(time.Minute + 16*12*time.Second)
			m.reboot(nil)
		},
	}
	for name, hinder := range hindrances {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m := w.machine("a")
				restore := w.store.Backup() // The restored store has never heard of the agent.
				m.write(run("one", ago(24*time.Hour), now()))
				want := w.stored("one")
				restore()
				require.Empty(t, w.stored("one"))
				hinder(w, m)

				require.NoError(t, w.awaitMending())
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}

func TestAGapIsUnmendedWhileAKnownAgentIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		up, down := w.machine("up"), w.machine("down")
		up.write(point("c", "one", now(), 1))
		down.write(point("c", "two", now(), 1))
		restore := w.store.Backup()
		down.write(run("two", ago(time.Hour), ago(time.Minute)))
		want := w.stored("two")
		down.stop()
		restore()

		require.ErrorIs(t, w.awaitMending("another"), context.DeadlineExceeded)
		w.requireUnmended("down")
		w.store.Down()
		w.store.Up()
		require.NoError(t, w.awaitMending("down"))
		w.requireUnmended("down")

		down.boot()
		pass(time.Second)
		w.requireMended()
		require.Equal(t, want, w.stored("two"))
		w.store.Down()
		w.store.Up()
		up.reboot(nil)
		w.requireMended()
	})
}

func TestTheWaitForUnknownAgentsBeginsWhenTheGapIsServed(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		restore := w.store.Backup()
		restore()
		w.store.Down()
		pass(time.Hour)
		w.store.Up()
		pass(header.CallWithin - time.Second)
		w.requireUnmended()
		pass(time.Second)
		w.requireMended()
	})
}

func TestAnUnknownAgentThatOwesMakesAGapUnmendedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("late")
		restore := w.store.Backup()
		m.write(run("one", ago(3*time.Hour), now()))
		m.stop()
		restore()
		require.NoError(t, w.awaitMending())

		m.setIntercept(slowAppends)
		m.boot()
		pass(time.Second)
		w.requireUnmended("late")
		pass(idleCall)
		w.requireMended()
	})
}
