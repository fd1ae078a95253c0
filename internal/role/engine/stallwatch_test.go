package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestAStoreIsStalledOnlyWhileNoLogAdvances(t *testing.T) {
	var w stallWatch
	began, heads := time.Now(), make([]header.Head, 3)
	after := func(d time.Duration) time.Duration {
		heads[0].Stalled = d.Milliseconds()
		return w.observe(began.Add(d), heads)
	}
	require.Equal(t, time.Minute, after(time.Minute))
	heads[1].Position.Seq++
	require.Zero(t, after(2*time.Minute))
	require.Equal(t, time.Minute, after(3*time.Minute))
}

func TestAStoreIsSlowOnlyOnceALongWriteEnds(t *testing.T) {
	var w stallWatch
	now, heads := time.Now(), []header.Head{{Stalled: 7000}, {}}
	w.observe(now, heads)
	heads[1].Position.Seq++
	w.observe(now, heads)
	require.False(t, w.isSlow(now))
	heads[0].Position.Seq++
	w.observe(now, heads)
	require.True(t, w.isSlow(now))
	require.False(t, w.isSlow(now.Add(slowFor)))
}
