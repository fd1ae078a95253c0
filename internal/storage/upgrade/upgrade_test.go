package upgrade

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
)

// test/imports upgrades the folders of real releases.
func TestTheNewStoreGetsItsNameOnlyOnceItIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		u := Upgrade{From: dir, To: dir + "/store", SourceLabels: plan.DefaultSourceLabels()}
		requireNeeded := func(want bool) {
			needed, err := u.Needed()
			require.NoError(t, err)
			require.Equal(t, want, needed)
		}
		requireNeeded(false)

		require.NoError(t, os.WriteFile(dir+"/raw.format", []byte("terrace-raw 1\n"), 0o600))
		log, err := wlog.New(nil, nil, dir+"/tsdb/wal", compression.None)
		require.NoError(t, err)
		var encoder record.Encoder
		require.NoError(t, log.Log(
			encoder.Series([]record.RefSeries{{Labels: labels.FromStrings("__name__", "m")}}, nil),
			encoder.Samples([]record.RefSample{{T: time.Now().UnixMilli()}, {T: time.Now().Add(time.Hour).UnixMilli()}}, nil),
		))
		require.NoError(t, log.Close())

		_, err = u.Run(t.Context())
		require.ErrorContains(t, err, "Check the clock")
		requireNeeded(true)
		time.Sleep(time.Hour)
		_, err = Upgrade{From: u.From, To: u.To, SourceLabels: []string{"pod"}}.Run(t.Context())
		require.ErrorContains(t, err, "was begun with the source labels")

		report, err := u.Run(t.Context())
		require.NoError(t, err)
		require.Equal(t, blockimport.Counts{Added: 1, Repeated: 1}, report.Result.Counts)
		requireNeeded(false)
	})
}
