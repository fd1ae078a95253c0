package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAStormOfAlertsStaysInItsRoomAndPages(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.ceiling = 64 << 20
		e := w.start("0")
		w.scrape(100, "failing", one)
		w.scrape(1, "sound", oneFor(30*time.Second, 0))
		groups := []plan.RuleGroup{groupOf("small", `{alert: Small, expr: sound == 0}`)}
		for i := range 20 {
			groups = append(groups, groupOf(fmt.Sprint("g", i), fmt.Sprintf(`{alert: A%d, expr: failing, annotations: {a: %s}}`, i, strings.Repeat("x", 10_000))))
		}
		w.install(70*time.Second, groups...)
		firing, text := w.firing(time.Now()), 0
		for _, annotations := range firing {
			text += len(annotations)
		}
		require.Greater(w.t, len(firing), 100)
		require.Less(w.t, int64(text), w.ceiling/10)
		require.Contains(w.t, firing, `{alertname="Small", host="0"}`)
		require.Contains(w.t, firing[`{alertname="TerraceRulesFailing", severity="warning"}`], "no room")
		w.install(time.Minute)
		w.stop("0")
		require.LessOrEqual(w.t, e.mirror.bytes, w.ceiling/mirrorShare)
		require.Zero(w.t, e.room.used)
	})
}

func TestARuleOverItsLimitStillResolves(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		early := oneFor(time.Minute, 0)
		w.scrape(5, "broken", func(host int) float64 { return []float64{early(0), 1, 1 - early(0)}[min(host, 2)] })
		w.install(2*time.Minute, groupOf("g, limit: 2", `{alert: Broken, expr: broken == 1}`))
		w.requirePages("Broken 0 resolved", "Broken 1")
		require.Contains(w.t, w.status("g").Rules[0].LastError, "exceeded limit")
	})
}
