package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestASeriesChangesItsTypeOnlyOnceOnAForeignStore(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		float := func(age time.Duration) rawclient.Series { return point("x", "one", ago(age), 1) }
		histogram := func(age time.Duration) rawclient.Series {
			s := point("x", "one", ago(age), 0)
			s.Samples[0].H = storetest.Histogram(1)
			return s
		}
		h.write(histogram(5 * time.Hour))
		h.write(float(time.Hour))
		h.write(histogram(4*time.Hour), float(2*time.Hour))
		h.reboot(nil)
		for _, between := range []func() rawclient.Series{
			func() rawclient.Series { return float(270 * time.Minute) },
			func() rawclient.Series { return histogram(90 * time.Minute) },
			func() rawclient.Series { return histogram(0) },
		} {
			refusals, err := h.try(between(), point("other", "one", now(), 1))
			require.NoError(t, err)
			require.Equal(t, w.foreign, len(refusals) == 1 && refusals[0].Series == 0 && !refusals[0].ForNow, "%v", refusals)
		}
		h.write(float(time.Minute))
		h.requireLevel("one")
	})
}

func TestALoneStalenessMarkerGoesToAForeignStoreInItsSeriesType(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		first := point("x", "one", ago(3*time.Hour), 0)
		first.Samples[0].H = storetest.Histogram(1)
		h.write(first, point("x", "one", ago(time.Hour), 1))
		h.reboot(nil)
		h.write(point("x", "one", ago(2*time.Hour), storetest.Stale))
		h.write(point("x", "one", ago(time.Minute), storetest.Stale))
		var histograms []bool
		for _, s := range storetest.Read(t, w.store(), "one")["x"] {
			histograms = append(histograms, s.H != nil)
		}
		require.Equal(t, []bool{true, true, false, false}, histograms)
	})
}
