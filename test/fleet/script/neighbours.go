package script

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

const (
	// A pod that blows up sends floodBatch new series at a time, until it is refused or has sent floodSeries.
	floodBatch, floodSeries = 10_000, 2_000_000
	floodHost               = "host-that-blew-up"
	autoTarget              = 2 * time.Minute
)

func (m *Machine) neighbours(ctx context.Context) error {
	switch {
	case m.Name == Driver:
		m.drawUnplanned(ctx)
		return m.installUnfit(ctx)
	case m.first(wire.Agent) == 0:
		return m.flood(ctx)
	}
	return nil
}

// drawUnplanned refreshes a graph that nobody has installed.
func (m *Machine) drawUnplanned(ctx context.Context) {
	const name = "A graph that is drawn every 10 s is planned by itself"
	ctx, cancel := context.WithTimeout(ctx, autoTarget+30*time.Second)
	defer cancel()
	_, _, err := m.company().AwaitSummaries(ctx, 10*time.Second, func(now time.Time) load.Request {
		return load.Range("sum by (region) (rate(node_network_transmit_bytes_total[5m]))", now, time.Hour, 15*time.Second)
	})
	if err != nil {
		m.found(judged(name, false, autoTarget.String(), "not in %v", m.elapsed()))
		return
	}
	m.found(within(name, m.elapsed(), autoTarget))
}

func (m *Machine) installUnfit(ctx context.Context) error {
	const unfit = "queries:\n- {name: large, expr: 'quantile by (customer) (0.99, unfit_seconds)', groups: 250000, groups_per_agent: 250000}"
	refusal := m.company().Install(ctx, "greedy", "unfit.yaml", []byte(unfit))
	rejected := refusal != nil && strings.Contains(refusal.Error(), "does not fit")
	m.found(judged("One owner's unfit query", rejected, "rejected", "%.70q", fmt.Sprint(refusal)))
	exported, err := m.company().Command(ctx, "plan", "export")
	if err != nil {
		return err
	}
	kept := 0
	for rank := range m.Model.Company {
		if bytes.Contains(exported, []byte(m.Model.Team(rank).Name+"_")) {
			kept++
		}
	}
	whole := kept == m.Model.Company && !bytes.Contains(exported, []byte("unfit_seconds"))
	m.found(judged("Teams in the exported plan after that", whole, "all, without that query", "%d", kept))
	return nil
}

// flood uses names of hosts and metrics that no query or audit reads.
func (m *Machine) flood(ctx context.Context) error {
	agent, sent, status := m.urls(wire.Agent)[0], 0, http.StatusOK
	for ; status != http.StatusBadRequest && sent < floodSeries; sent += floodBatch {
		var err error
		status, err = writeSeries(ctx, agent, floodHost, sent, floodBatch)
		if err != nil {
			return err
		}
	}
	m.found(judged("A pod that blows up", status == http.StatusBadRequest, "400", "%d at %d series", status, sent))
	status, err := writeSeries(ctx, agent, "host-of-a-new-pod", 0, 100)
	if err != nil {
		return err
	}
	m.found(judged("Another team's new pod", status/100 == 2, "2xx", "%d", status))

	viewer, began := m.company(), time.Now()
	viewer.Certs = ""
	named := false
	for !named && time.Since(began) < time.Minute && await.Sleep(ctx, time.Second) {
		text, err := viewer.Command(ctx, "status")
		named = strings.Contains(fmt.Sprint(string(text), err), floodHost)
	}
	m.found(judged("Status names the offender", named, "true", "%t after %.0fs", named, time.Since(began).Seconds()))
	return nil
}

// writeSeries sends one sample of each of some series, and retries as a sender would. It returns the last status.
func writeSeries(ctx context.Context, agent, host string, first, count int) (status int, err error) {
	all, now := make([]series.Series, count), time.Now().UnixMilli()
	for i := range all {
		all[i].Labels = labels.FromStrings("__name__", "sessions_open", "host", host, "session", strconv.Itoa(first+i))
		all[i].Samples = []series.Sample{{T: now, F: 1}}
	}
	body := remotewrite.Encode(all)
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, agent+"/api/v1/write", bytes.NewReader(body))
		if err != nil {
			return 0, err
		}
		request.Header.Set("Content-Type", "application/x-protobuf")
		request.Header.Set("Content-Encoding", "snappy")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		_, _ = io.Copy(io.Discard, response.Body) // Only the status counts.
		_ = response.Body.Close()
		if response.StatusCode/100 != 5 || !await.Sleep(ctx, time.Second) {
			return response.StatusCode, ctx.Err()
		}
	}
}
