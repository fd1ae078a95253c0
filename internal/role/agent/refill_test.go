package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
)

func TestAnEmptiedAgentBecomesASecondCopyAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		restore := w.store.Backup()
		m.write(run("one", ago(20*time.Hour), ago(time.Minute)))
		m.reboot(memdisk.New())
		m.write(point("c", "one", now(), 1))
		pass(time.Second)
		want := w.stored("one")
		restore()
		pass(idleCall)
		require.Len(t, w.stored("one"), len(want))
	})
}
