package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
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

func TestASecondAgentDoesNotInterleaveASeriesTypes(t *testing.T) {
	histograms := func(times ...int64) rawclient.Series {
		s := point("x", "one", 0, 0)
		s.Samples = nil
		for _, at := range times {
			s.Samples = append(s.Samples, rawclient.Sample{T: at, H: storetest.Histogram(1)})
		}
		return s
	}
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a := w.host("a")
		a.write(histograms(ago(3*time.Hour), ago(time.Hour)))
		pass(10 * time.Hour)
		b := w.host("b")
		refuses := func(s rawclient.Series) {
			t.Helper()
			refusals, err := b.try(point("other", "one", now(), 1), s)
			require.NoError(t, err)
			require.Len(t, refusals, 1)
			require.Equal(t, 1, refusals[0].Series)
			held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{s}, rawclient.Hull([]rawclient.Series{s}), false)
			require.NoError(t, err)
			require.Len(t, held[0].Absent, 1)
		}
		refuses(point("x", "one", ago(12*time.Hour), 1))
		a.write(point("x", "one", ago(5*time.Hour), 1)) // One change is taken.
		_, err := b.agent.Share(t.Context(), pull.ShareRequest{Member: "b", Sources: []plan.Source{"host=one"}})
		require.NoError(t, err)
		refuses(histograms(now()))
		b.write(point("x", "one", now(), 1))
	})
}

func TestTwoAgentsDoNotInterleaveASeriesTypes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		a, b := w.host("a"), w.host("b")
		b.write(point("other", "one", now(), 1))
		pass(time.Minute)
		histograms := point("x", "one", 0, 0)
		histograms.Samples = []rawclient.Sample{{T: ago(3 * time.Hour), H: storetest.Histogram(1)}, {T: ago(time.Hour), H: storetest.Histogram(2)}}
		a.write(histograms)
		refusals, err := b.try(point("x", "one", ago(2*time.Hour), 1))
		require.NoError(t, err)
		require.Len(t, refusals, 1)
	})
}
