package api

import (
	"cmp"
	"net"
	"net/http"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// clientOf says whom a request is for, so that clients can take turns.
//
// Behind Grafana or a proxy, everyone has one address and one login. So the headers that those add tell their users
// apart. A caller can forge them, but that only divides the share of its own address.
func clientOf(r *http.Request) schedule.Client {
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	login, _, _ := r.BasicAuth()
	h := r.Header
	// Grafana names its user only if send_user_header is on. Otherwise each dashboard and each alert rule counts as one.
	person := cmp.Or(h.Get("X-Grafana-User"), h.Get("X-Forwarded-User"), h.Get("X-Rule-Uid"), h.Get("X-Dashboard-Uid"))
	return schedule.Client{Origin: address, User: strings.Join([]string{login, person, cmp.Or(h.Get("X-Forwarded-For"), h.Get("Forwarded"))}, " ")}
}
