// Package scraper scrapes a host's targets from Prometheus's scrape_configs, and sends the samples to a
// Remote Write handler in the same process. So they pass the same checks as any sender's.
package scraper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/file" // registers file_sd_configs
	_ "github.com/prometheus/prometheus/discovery/http" // registers http_sd_configs
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/util/logging"
	"golang.org/x/sync/errgroup"
)

// targetDelay is the longest that a change of targets takes to be acted on, at each of two steps.
const targetDelay = time.Second

// Load reads a Prometheus configuration file.
func Load(path string, log *slog.Logger) (*config.Config, error) {
	cfg, err := config.LoadFile(path, true, log)
	if err != nil {
		return nil, fmt.Errorf("%w; the agent reads global, scrape_configs and scrape_config_files, with static, file or HTTP discovery", err)
	}
	if len(cfg.RemoteWriteConfigs) > 0 {
		return nil, fmt.Errorf("%s: remove remote_write, because the agent stores what it scrapes itself", path)
	}
	jobs, err := cfg.GetScrapeConfigs()
	if err == nil && len(jobs) == 0 {
		err = fmt.Errorf("%s has no scrape_configs", path)
	}
	return cfg, err
}

// Run scrapes until ctx ends.
func Run(ctx context.Context, cfg *config.Config, receiver http.Handler, log *slog.Logger, metrics prometheus.Registerer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs, err := cfg.GetScrapeConfigs()
	if err != nil {
		return err
	}
	sdMetrics, err := discovery.CreateAndRegisterSDMetrics(metrics)
	if err != nil {
		return err
	}
	targets := discovery.NewManager(ctx, log, metrics, sdMetrics, discovery.Name("scrape"), discovery.Updatert(targetDelay))
	if targets == nil {
		return errors.New("could not register the metrics of target discovery")
	}
	out := newOutbox(receiver, log, metrics)
	options := &scrape.Options{AppendMetadata: true, DiscoveryReloadInterval: model.Duration(targetDelay), DiscoveryReloadOnStartup: true}
	scrapes, err := scrape.NewManager(options, log, logging.NewJSONFileLogger, nil, newCollector(cfg.GlobalConfig.ExternalLabels, out.put), metrics)
	if err != nil {
		return err
	}
	sources := make(map[string]discovery.Configs, len(jobs))
	for _, job := range jobs {
		sources[job.JobName] = job.ServiceDiscoveryConfigs
	}
	if err := errors.Join(scrapes.ApplyConfig(cfg), targets.ApplyConfig(sources)); err != nil {
		return err
	}

	var group errgroup.Group
	group.Go(func() error { _ = targets.Run(); return nil }) // it returns the context's error
	group.Go(func() error { return scrapes.Run(targets.SyncCh()) })
	out.run(ctx)
	scrapes.Stop()
	return group.Wait()
}
