package scraper

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStopEndsTheSeriesOfTargetsThatHaveGoneAndNoOthers(t *testing.T) {
	const gone, staying = `{__name__="n", pod="gone"}`, `{__name__="n", pod="staying"}`
	b := newBench(t, func(int64) string { return "n 1" })
	configure := func(pods ...string) {
		text := "scrape_configs:\n- job_name: j\n  scrape_interval: 2s\n  static_configs:\n"
		for _, pod := range pods {
			text += fmt.Sprintf("  - {targets: [%q], labels: {pod: %s}}\n", b.target, pod)
		}
		require.NoError(t, os.WriteFile(b.config, []byte(text), 0o600))
	}
	configure("gone", "staying")
	s, stop := b.start(t.TempDir())
	b.await(func() bool { return b.values(gone) != nil && b.values(staying) != nil })
	configure("staying")
	require.NoError(t, s.Reload())
	b.await(func() bool { return len(s.scrapes.TargetsActive()["j"]) == 1 })

	s.EndGoneTargets(t.Context())
	stop()
	require.True(t, b.hasEnded(gone))
	require.True(t, b.hasEnded(`{__name__="up", pod="gone"}`))
	require.False(t, b.hasEnded(staying))
}
