//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const scrapeConfig = "scrape_configs: [{job_name: host, scrape_interval: 15s, static_configs: [{targets: [%q]}]}]\n"

// scrape measures an agent and a vmagent that each scrape one large target, with no plan.
func (b *bench) scrape(ctx context.Context) error {
	m := b.full()
	m.Series = b.Scraped
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = w.Write(page(m.Host(1), time.Now())) // The scraper reports its failure.
	}))
	b.cleanups = append(b.cleanups, func() error { target.Close(); return nil })
	config := filepath.Join(b.dir, "scrape.yaml")
	err := os.WriteFile(config, fmt.Appendf(nil, scrapeConfig, target.Listener.Addr()), 0o644)
	if err != nil {
		return err
	}

	var tiers []*tier
	var peer *tier
	var stores []string
	if !b.NoPeers {
		vmagent, err := b.forwarders(ctx, 1, "-promscrape.config="+config)
		if err != nil {
			return err
		}
		peer = &tier{name: "vmagent", pids: vmagent.serving, hosts: 1}
		tiers, stores = append(tiers, peer), append(stores, vmagent.query)
	}
	for name, binary := range b.binaries() {
		s, err := b.up(ctx, name, rig.Config{Binary: binary, Agents: 1, Aggregators: 1}, nil)
		if err != nil {
			return err
		}
		agent, err := b.serve(ctx, nil, name+"-scraper", "", binary, "--listen", "agent", "--id=scraper", "--data=.",
			"--raw-url="+s.cluster.RawQuery, "--controllers="+s.cluster.Node("controller-0").URL, "--scrape-config="+config)
		if err != nil {
			return err
		}
		tiers = append(tiers, &tier{name: name + "/agent", pids: agent.serving, hosts: 1, peer: peer})
		stores = append(stores, s.cluster.RawQuery)
	}
	err = b.measureTiers(ctx, tiers)
	if err != nil {
		return err
	}
	whole := url.QueryEscape(fmt.Sprintf(`count(last_over_time({job="host"}[1m])) > %d and on () min_over_time(up[5m]) == 1`, b.Scraped*8/10))
	for _, store := range stores {
		body, err := get(ctx, store+"/api/v1/query?query="+whole)
		if err != nil {
			return err
		}
		if !bytes.Contains(body, []byte(`"value"`)) {
			return fmt.Errorf("%s lacks scrapes of the target: %s", store, body)
		}
	}
	return nil
}

// page returns a host's floats in the text format.
func page(host *fleet.Host, now time.Time) (text []byte) {
	n, row := host.Scrape(now.UnixMilli()), make([]float64, host.Width)
	host.Fill(n, row)
	for _, s := range host.Series(n, n) {
		if s.Native || n < s.First || n > s.Last {
			continue
		}
		text = append(append(text, s.Labels.Get(model.MetricNameLabel)...), '{')
		s.Labels.Range(func(l labels.Label) {
			if l.Name != model.MetricNameLabel && l.Name != "host" {
				text = fmt.Appendf(text, "%s=%q,", l.Name, l.Value)
			}
		})
		text = append(bytes.TrimSuffix(text, []byte(",")), "} "...)
		text = append(strconv.AppendFloat(text, row[s.Column], 'g', -1, 64), '\n')
	}
	return text
}
