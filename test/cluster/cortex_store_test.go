package cluster

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestNoClusterFormsOnACortexThatDropsHistograms(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t, "-blocks-storage.tsdb.enable-native-histograms=false").Direct
	var addresses [2]string
	for i := range addresses {
		free, err := port.Free()
		require.NoError(t, err)
		addresses[i] = port.Address(free)
	}
	Spawn(t, "controller", "--id", "c", "--data", t.TempDir(), "--listen", addresses[0], "--cluster", "c=http://"+addresses[1],
		"--raw-url", store.URL, "--raw-write-url", store.WriteURL)
	require.NoError(t, Await("the controller names the setting", func() error {
		err := Ready("http://" + addresses[0])
		require.Error(t, err)
		if strings.Contains(err.Error(), "enable_native_histograms") {
			return nil
		}
		return err
	}))
}

// The audit comes to a source every two minutes, which is what makes this long.
func TestDirectWritesToCortexAreTakenIn(t *testing.T) {
	if os.Getenv("TERRACE_TEST_LONG") != "1" {
		t.Skip("set TERRACE_TEST_LONG=1")
	}
	t.Parallel()
	store, at := cortextest.Start(t).Direct, pastMinute()
	push, _, _ := strings.Cut(store.WriteURL, ",")
	earlier := at.Add(-20 * time.Hour)
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(m)")}, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	c.Write(0, one(earlier, at, "host", "enrolled"))
	c.Wait()

	status, text := postOnce(t, push, one(at, at, "host", "enrolled", "via", "store"), one(earlier, earlier, "host", "backfilled"), one(at, at))
	require.Equal(t, http.StatusOK, status, text)
	for began := time.Now(); c.Value("sum(m)", at, "") != 3 || c.Value("sum(m)", earlier, "") != 2; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 5*time.Minute, "summaries still lack the direct writes")
	}
	c.Wait()
	require.InDelta(t, 3, c.Value("sum(m)", at, "summary"), 0)
	require.InDelta(t, 2, c.Value("sum(m)", earlier, "summary"), 0)
}
