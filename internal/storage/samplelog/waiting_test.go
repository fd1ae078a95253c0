package samplelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestRealHostsGetInWhileAFloodThroughTheirAgentGoesOn(t *testing.T) {
	for _, scrapesOfAName := range []int{1, 4} {
		t.Run(fmt.Sprint(scrapesOfAName), func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.put("gateway", floats(`up{host="known"}`, 1, now()))
				w.SetRoom(header.Room{Bytes: 10 << 20})
				refused := func(prefix string, count int) int {
					sent := numbered(0, count, now(), func(i int) []string { return []string{"host", fmt.Sprint(prefix, "-", i)} })
					return len(w.send(Write{Writer: agent("gateway"), Series: sent}).Refusals)
				}
				require.Positive(w.t, refused("first", 8000))
				var keptOut int
				for scrape := range 20 {
					time.Sleep(15 * time.Second)
					require.Positive(w.t, refused(fmt.Sprint(scrape/scrapesOfAName), 500))
					keptOut = refused("real", 20)
				}
				require.Zero(w.t, keptOut)
			})
		})
	}
}
