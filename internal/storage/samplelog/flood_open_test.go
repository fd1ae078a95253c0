package samplelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestANewHostIsTakenDuringAFloodThroughItsAgent(t *testing.T) {
	xfail.Always(t, "a real host's first sample looks like a flood's, so only its later ones are taken")
	inWorld(t, manual, func(w *world) {
		w.put("gateway", floats(`up{host="known"}`, 1, now()))
		for shard := range defaultMinShards {
			w.put(fmt.Sprint(shard), floats(fmt.Sprintf(`up{host="first-%d"}`, shard), 1, now()))
		}
		w.SetRoom(header.Room{Bytes: 10 << 20})
		flood := numbered(0, 12_000, now(), func(i int) []string { return []string{"host", fmt.Sprint(i)} })
		w.send(Write{Writer: agent("gateway"), Series: flood})
		host := []series.Series{floats(`up{host="real"}`, 1, now())}
		require.Empty(w.t, w.send(Write{Writer: agent("gateway"), Series: host}).Refusals)
	})
}
