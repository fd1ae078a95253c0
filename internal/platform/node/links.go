package node

import (
	"cmp"
	"net"
	"net/http"
	"os"

	"github.com/pellucid-freight/terrace/internal/platform/uplink"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// setUpLinks gives an agent or an aggregator its end of the links between them. No port serves an agent's calls.
func (n *Node) setUpLinks(role wire.Role) {
	const name, help = "terrace_links", "Open links between agents and aggregators that end at this node."
	switch role {
	case wire.Agent:
		calls := http.NewServeMux()
		n.Peers = wire.HTTPServer{Mux: calls}
		n.Dialer = &uplink.Dialer{Self: wire.Peer{ID: n.ID, URL: n.URL}, Credential: n.Credential, Handler: charged(n.Memory, calls), Log: n.Log}
		n.Metrics.MustRegister(Gauge(name, help, func() float64 { return float64(n.Dialer.Count()) }))
	case wire.Aggregator:
		n.Agents = uplink.Accept(wire.HTTPServer{Mux: n.Public}, n.Credential, n.Memory)
		n.Metrics.MustRegister(Gauge(name, help, func() float64 { return float64(n.Agents.Count()) }))
	default:
	}
}

// agentName returns what tells an agent with a certificate from its clones. It is never dialled.
// With --peer-listen it is the address that earlier releases served, so that an upgraded agent stays the same writer.
func agentName(cfg Config, public net.Addr) string {
	host, port, err := net.SplitHostPort(cfg.PeerListen)
	if err != nil {
		_, port, _ = net.SplitHostPort(public.String())
	}
	if ip := net.ParseIP(host); host == "" || ip != nil && ip.IsUnspecified() {
		host, _ = os.Hostname() // The id tells agents apart if there is none.
	}
	return cmp.Or(cfg.Advertise, "https://"+net.JoinHostPort(host, port))
}
