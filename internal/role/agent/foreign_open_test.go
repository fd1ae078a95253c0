package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestTwoAgentsDoNotInterleaveASeriesTypes(t *testing.T) {
	xfail.Always(t, "on Cortex, an agent does not know the types that another has given a series")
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
