package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// restoreAfterNarrowing restores the store once an agent's certificate has lost the source that it wrote. It returns what the store had.
func (m *machine) restoreAfterNarrowing() []string {
	restore := m.store.Backup()
	m.write(run("one", ago(time.Hour), now()))
	want := m.stored("one")
	m.scope.Store(&wire.Scope{"host=two"})
	restore()
	pass(2 * idleCall)
	return want
}

func TestAnAgentResendsASourceThatWasTakenOffItsCertificate(t *testing.T) {
	xfail.Always(t, "31.17: the store cannot tell such a resend from a forgery")
	simulate(t, func(t *testing.T, w *world) {
		want := w.machine("a").restoreAfterNarrowing()
		require.Equal(t, want, w.stored("one"))
	})
}

func TestAnAgentResendsASourceOnceThatIsBackOnItsCertificate(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		want := m.restoreAfterNarrowing()
		require.Empty(t, w.stored("one"))
		m.scope.Store(nil)
		pass(2 * idleCall)
		require.Equal(t, want, w.stored("one"))
	})
}

func TestTheValueOfAnUnknownAgentKeepsItsPlaceAfterASnapshot(t *testing.T) {
	xfail.Always(t, "31.11: after a snapshot, a second value replaces that of an agent that is down and that no witness knows")
	simulate(t, func(t *testing.T, w *world) {
		live, at := w.machine("live"), ago(time.Hour)
		live.write(point("c", "one", at-1, 1))
		goBack := w.store.Snapshot()
		live.write(point("c", "one", now(), 1))
		down := w.machine("down")
		down.write(point("c", "one", at, 1))
		want := w.stored("one")
		down.stop()
		goBack()
		pass(5 * time.Minute)
		_, _ = live.agent.Write(t.Context(), []series.Series{point("c", "one", at, 2)}) // It may be held.
		down.boot()
		pass(idleCall)
		require.Equal(t, want, w.stored("one"))
	})
}
