package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Samples come back in another order than they were first written in, so the owner could not find the same rounds short again.
func TestAResendRestoresTheGradesOfAPairsRounds(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		goBack := w.store.Snapshot()
		for round := range 8 {
			m.write(point("c", "one", now(), 1, "__replica__", "x"), point("c", "one", now(), 1, "__replica__", "y"), point("late", "one", now(), 1, "__replica__", "y"))
			if round < 4 {
				m.write(point("late", "one", now(), 1, "__replica__", "x"))
			}
			pass(15 * time.Second)
		}
		want := w.stored("one")
		require.Contains(t, fmt.Sprint(want), "x (short)")
		require.Equal(t, want, w.dump(m.agent, "one", 0))
		goBack()
		pass(idleCall)
		require.Equal(t, want, w.stored("one"))
	})
}
