package cluster

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestABlowUpIsLimitedNamedAndThenDroppedAtItsAgent(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1}), pastMinute()
	rules, address := File(t, "relabel.yaml", ""), LoopbackAddress()+":9201"
	Spawn(t, "agent", "--id", "gateway", "--data", t.TempDir(), "--listen", address, "--raw-url", c.RawQuery, "--relabel-config", rules)
	c.Agents[0].Write = "http://" + address + "/api/v1/write"
	out, err := rig.Command(t.Context(), c.Config.Binary, "store", "limits", "--url", c.RawQuery, File(t, "limits.yaml", "teams: {cart: 100}"))
	require.NoError(t, err)
	require.Contains(t, string(out), "cart: 100")

	var flood []prompb.TimeSeries
	for user := range 300 {
		flood = append(flood, Steady(at, at, "__name__", "clicks", "host", "a", "team", "cart", "user", fmt.Sprint(user)))
	}
	c.Write(0, flood[0])
	status, text := c.Send(0, flood...)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, `the team "cart" is at its quota of 100 series`)
	c.Write(0, Steady(at, at, "__name__", "errors", "host", "a", "team", "payments"))
	out, _ = c.Terrace("status")
	require.Contains(t, string(out), `new series of the team "cart" are refused`)
	require.Contains(t, bodyOfAnswer(t, http.MethodGet, c.Query[0]+"/api/v1/status/tsdb"), `{"name":"clicks","value":100,`)

	reload := func(rule string) string {
		require.NoError(t, os.WriteFile(rules, []byte("write_relabel_configs: ["+rule+"]"), 0o600))
		return bodyOfAnswer(t, http.MethodPost, "http://"+address+"/-/reload")
	}
	require.Empty(t, reload("{source_labels: [user], regex: .+, action: drop}"))
	c.Write(0, flood...)
	require.Contains(t, reload("{action: vanish}"), "failed to reload")
	c.Write(0, flood...)
}

func bodyOfAnswer(t *testing.T, method, url string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}
