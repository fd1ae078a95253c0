package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// HostsRequest looks for a source by its label's value, as label=value, or by its agent's id. Failing those, a part of a source's name will do.
type HostsRequest struct{ Name string }

// Hosts is the first few of Total matches.
type Hosts struct {
	Time  int64  `json:"time"`
	Hosts []Host `json:"hosts"`
	Total int    `json:"total"`
}

// HostState says whether a host reports.
type HostState string

// A host is Silent once its newest sample is 2 minutes old. Its state is Unknown if the raw store cannot be read.
const (
	Reporting HostState = "reporting"
	Silent    HostState = "silent"
	Unknown   HostState = "unknown"
)

// Host is the state of one source.
type Host struct {
	Source plan.Source `json:"source"`
	State  HostState   `json:"state"`
	// LastSample is the time of its newest sample, or 0 if it has none in the last 50 hours. Rules' outputs do not count.
	LastSample int64  `json:"last_sample,omitempty"`
	Shard      int    `json:"shard"`
	Region     string `json:"region"`
	// Agents are those that hold a claim on it.
	Agents []HostAgent `json:"agents"`
	// Aggregator asks for its panes. It is empty if that is unknown.
	Aggregator string `json:"aggregator,omitempty"`
	// StandIn says why the aggregator reads the raw store in place of an agent, if it does.
	StandIn string `json:"stand_in,omitempty"`
}

// HostAgent is one writer of a source.
type HostAgent struct {
	Member string `json:"member"`
	URL    string `json:"url,omitempty"`
}

// Hosts finds sources.
func (c Client) Hosts(ctx context.Context, name string) (Hosts, error) {
	return call[Hosts](ctx, c, http.MethodGet, "hosts?"+url.Values{"name": {name}}.Encode(), nil)
}

// String returns h for a terminal.
func (h Hosts) String() string {
	var text strings.Builder
	for _, host := range h.Hosts {
		last, standIn := "none in the last 50 hours", "none"
		if host.LastSample != 0 {
			at := time.UnixMilli(host.LastSample).UTC()
			last = at.Format(time.RFC3339) + ", " + humanize.RelTime(at, time.UnixMilli(h.Time), "ago", "ahead")
		} else if host.State == Unknown {
			last = "unknown: the raw store cannot be read"
		}
		if host.Aggregator == "" {
			standIn = "unknown: no aggregator reports on its shard"
		} else if host.StandIn != "" {
			standIn = host.Aggregator + ", because " + host.StandIn
		}
		agents := rowsOf(host.Agents, func(a HostAgent) string { return strings.TrimSpace(a.Member + " " + a.URL) })
		if len(agents) == 0 {
			agents = []string{"none"}
		}
		fmt.Fprintf(&text, "%q\n  State:       %s\n  Last sample: %s\n  Agent:       %s\n  Stand-in:    %s\n  Shard:       %d, in region %q\n",
			host.Source, host.State, last, strings.Join(agents, ", "), standIn, host.Shard, host.Region)
	}
	if more := h.Total - len(h.Hosts); more > 0 {
		fmt.Fprintf(&text, "%d more match. Give more of the name.\n", more)
	}
	return text.String()
}
