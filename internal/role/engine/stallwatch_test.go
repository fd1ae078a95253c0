package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestAStoreIsStalledOnlyWhileNoLogAdvances(t *testing.T) {
	var w stallWatch
	began, heads := time.Now(), make([]header.Head, 3)
	after := func(d time.Duration) time.Duration {
		heads[0].Stalled = d.Milliseconds()
		whole, _ := w.observe(began.Add(d), heads)
		return whole
	}
	require.Equal(t, time.Minute, after(time.Minute))
	heads[1].Position.Seq++
	require.Zero(t, after(2*time.Minute))
	require.Equal(t, time.Minute, after(3*time.Minute))
}

func TestALogIsStalledUntilItStoresARecord(t *testing.T) {
	var w stallWatch
	began, heads := time.Now(), []header.Head{{Stalled: 7000}, {}}
	after := func(d time.Duration) []time.Duration {
		_, byLog := w.observe(began.Add(d), heads)
		return byLog
	}
	require.Equal(t, []time.Duration{7 * time.Second, 0}, after(0))
	heads[0].Stalled = 0
	heads[0].Position.RecordID = objectlog.RecordID{Seq: 2, Nonce: 1}
	require.Equal(t, []time.Duration{37 * time.Second, 0}, after(30*time.Second), "it has only changed owners")
	heads[0].Position.Seq++
	require.Equal(t, []time.Duration{0, 0}, after(31*time.Second))

	heads[1].Stalled = 1000
	require.Equal(t, []time.Duration{0, time.Second}, after(time.Minute))
	heads[1].Stalled = 0
	require.Equal(t, []time.Duration{0, 0}, after(time.Minute+retriedWithin), "its write has not come again")
}
