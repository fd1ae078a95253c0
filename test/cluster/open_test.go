package cluster

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnAgentsKeyReadsNoOtherHost(t *testing.T) {
	xfail.OnRequest(t, "any node's key reads the whole embedded store")
	c, at := Start(t, rig.Config{Agents: 2, Args: []string{"--tls"}}), time.Now()
	c.Write(1, Steady(at, at, "__name__", "salary", "host", "payroll"))
	key, err := certs.Load(filepath.Join(c.Config.Dir, "data", "certs", "nodes"), wire.Identity{Role: wire.Agent, ID: "agent-0"})
	require.NoError(t, err)
	_, store := request(t, http.DefaultClient, http.MethodGet, publicURLs(t, c)["raw"]+node.PeerPath)
	_, text := request(t, node.PeerClient(key), http.MethodGet, store+"/api/v1/query?query=salary")
	require.NotContains(t, text, "payroll")
}
