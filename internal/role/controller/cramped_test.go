package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// An engine's default budget is the free space that it finds. Whatever that is, it must refuse nothing that fits without the engine.
func TestAnEngineWithLittleRoomRefusesNoInstall(t *testing.T) {
	for disk := int64(16 << 20); disk <= 1<<30; disk *= 2 {
		for engines := 1; engines <= 3; engines++ {
			t.Run(fmt.Sprint(disk>>20, " MiB beside ", engines), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := newCluster(t)
					c.engineDisk = 8 << 30
					c.addAggregators("g0")
					c.addEngines([]string{"e0", "e1", "e2"}[:engines]...)
					c.write("a0")
					c.script(func() { c.groups["a"], c.groups["b"] = 2000, 2000 })
					require.True(c, ask(c, admin.InstallMethod, summing("a")).Fits)
					c.addEngine("small", 1<<30, disk)
					time.Sleep(10 * time.Second)
					planned := ask(c, admin.InstallMethod, summing("a", "b"))
					require.True(c, planned.Fits, planned.Reason)
				})
			})
		}
	}
}
