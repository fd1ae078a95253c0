package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Hosts is the first few of the Total sources that match a name.
type Hosts struct {
	Time  int64  `json:"time"`
	Hosts []Host `json:"hosts"`
	Total int    `json:"total"`
	// Partial means that some log did not answer, so more may match.
	Partial bool `json:"partial,omitempty"`
}

// HostState says whether a host reports.
type HostState string

// A host is silent once its last sample is 2 minutes old, and late before that if all its agents are.
// Its state is unknown if its samples cannot be read in time.
const (
	HostReporting HostState = "reporting"
	HostLate      HostState = "late"
	HostSilent    HostState = "silent"
	HostUnknown   HostState = "unknown"
)

// Host is the state of one source.
type Host struct {
	Source plan.Source `json:"source"`
	State  HostState   `json:"state"`
	// LastSample is the time of its newest sample, or 0 if none was found. What rules and failed scrapes write does not count.
	LastSample int64  `json:"last_sample,omitempty"`
	Shard      int    `json:"shard"`
	Region     string `json:"region"`
	// Agents are those that have written it, the best to ask first.
	Agents []HostAgent `json:"agents"`
	// Aggregator is the one that reports on its shard, if any does.
	Aggregator string `json:"aggregator,omitempty"`
}

// HostAgent is one writer of a source.
type HostAgent struct {
	ID string `json:"id"`
	// Name tells apart clones that share an id. It looks like an address, but no node connects to an agent.
	Name string `json:"name"`
	// Wrote is when it last wrote the source.
	Wrote int64 `json:"wrote"`
	// Late means that a stand-in answers for it.
	Late bool `json:"late,omitempty"`
}

// Hosts finds sources by their label's value, as label=value, or by their agent's id. Failing those, a part of a name will do.
func (c Client) Hosts(ctx context.Context, name string) (Hosts, error) {
	return call[Hosts](ctx, c, http.MethodGet, "hosts?"+url.Values{"name": {name}}.Encode(), nil)
}

// WriteText writes h for a terminal.
func (h Hosts) WriteText(w io.Writer) error {
	var text bytes.Buffer
	for _, host := range h.Hosts {
		h.writeHost(&text, host)
	}
	if h.Total > len(h.Hosts) {
		fmt.Fprintf(&text, "%d more match. Give more of the name.\n", h.Total-len(h.Hosts))
	}
	if h.Partial {
		text.WriteString("A log of the raw store does not answer, so more may match.\n")
	}
	_, err := text.WriteTo(w)
	return err
}

func (h Hosts) writeHost(text *bytes.Buffer, host Host) {
	ago := func(t int64) string {
		return humanize.RelTime(time.UnixMilli(t), time.UnixMilli(h.Time), "ago", "ahead")
	}
	last := "none in the last 2 days"
	if host.State == HostUnknown {
		last = "unknown: the raw store did not answer in time"
	} else if host.LastSample != 0 {
		last = time.UnixMilli(host.LastSample).UTC().Format(time.RFC3339) + ", " + ago(host.LastSample)
	}
	fmt.Fprintf(text, "%q\n  State:       %s\n  Last sample: %s\n", host.Source, host.State, last)
	for _, a := range host.Agents {
		fmt.Fprintf(text, "  Agent:       %s (named %s), last write %s", a.ID, a.Name, ago(a.Wrote))
		if a.Late {
			text.WriteString("; late, so a stand-in answers for it")
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(text, "  Region:      %q\n  Shard:       %d, on %s\n", host.Region, host.Shard, cmp.Or(host.Aggregator, "no aggregator that reports"))
}
