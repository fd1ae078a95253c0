package cluster

import (
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// Exporters put U+FFFD in place of bad bytes. PromQL can name it only by an escape.
func TestTheReplacementCharacterIsPlannedAndLookedUp(t *testing.T) {
	t.Parallel()
	want := map[string]float64{
		`count(hits{path!~".*\ufffd.*"})`:         1,
		`count by ("\ufffd") (hits{"\ufffd"=""})`: 2,
		`count(label_replace(hits, "odd", "yes", "path", ".*\ufffd") and on (host, odd) label_replace(hits, "odd", "yes", "", ""))`: 1,
	}
	var queries []string
	for query := range want {
		queries = append(queries, query)
	}
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, queries...)}, Agents: 1}), pastMinute()
	c.Write(0, Steady(at.Add(-time.Minute), at, "__name__", "hits", "host", "a", "path", "/"),
		Steady(at.Add(-time.Minute), at, "__name__", "hits", "host", "b\ufffd", "path", "/\ufffd"))
	c.Wait()
	for query, value := range want {
		require.InDelta(t, value, c.Value(query, at, "summary"), 0, query)
	}

	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.Query[0]+"/api/v1/label/host/values?match[]="+url.QueryEscape(`hits{path="/\ufffd"}`), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "[\"b\ufffd\"]")
}
