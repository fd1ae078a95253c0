// Package scraper scrapes a host's targets from Prometheus's scrape_configs, and sends the samples to a
// Remote Write handler in the same process. So they pass the same checks as any sender's.
package scraper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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

// Options are a scraper's settings, and what it needs of its agent.
type Options struct {
	// Config is the path of a Prometheus configuration file.
	Config string
	// Dir is the scraper's own folder, where up to BufferBytes of scrapes wait until they are stored.
	Dir         string
	BufferBytes int64
	// SourceLabel returns the label that Receiver sets to the agent's id on each series that lacks it.
	SourceLabel func() string
	Receiver    http.Handler
	Log         *slog.Logger
	Metrics     prometheus.Registerer
}

// Scraper scrapes once it runs.
type Scraper struct {
	opts      Options
	outbox    *outbox
	collector *collector
	targets   *discovery.Manager
	scrapes   *scrape.Manager
	reloaded  prometheus.Gauge

	// mu is held for a reload, and guards stopped.
	mu      sync.Mutex
	stopped bool
}

// New reads the configuration, and the scrapes that an earlier process left. The scraper ends with ctx.
func New(ctx context.Context, opts Options) (*Scraper, error) {
	cfg, err := load(opts.Config, opts.Log)
	if err != nil {
		return nil, err
	}
	s := &Scraper{opts: opts, reloaded: promauto.With(opts.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "terrace_agent_scrape_config_last_reload_successful", Help: "Whether the scrape configuration was taken up when it was last read.",
	})}
	if s.outbox, err = newOutbox(opts); err != nil {
		return nil, err
	}
	s.collector = &collector{order: openOrder(filepath.Join(opts.Dir, "newest"), opts.Log), sourceLabel: opts.SourceLabel, put: s.outbox.put}
	sdMetrics, err := discovery.CreateAndRegisterSDMetrics(opts.Metrics)
	if err != nil {
		return nil, err
	}
	if s.targets = discovery.NewManager(ctx, opts.Log, opts.Metrics, sdMetrics, discovery.Name("scrape"), discovery.Updatert(targetDelay)); s.targets == nil {
		return nil, errors.New("could not register the metrics of target discovery")
	}
	options := &scrape.Options{
		AppendMetadata: true, PassMetadataInContext: true, // The context then has the target.
		DiscoveryReloadInterval: model.Duration(targetDelay), DiscoveryReloadOnStartup: true,
	}
	if s.scrapes, err = scrape.NewManager(options, opts.Log, logging.NewJSONFileLogger, nil, s.collector, opts.Metrics); err != nil {
		return nil, err
	}
	return s, s.apply(cfg)
}

// load returns a configuration that has the jobs of its scrape_config_files as its own.
func load(path string, log *slog.Logger) (*config.Config, error) {
	cfg, err := config.LoadFile(path, true, log)
	if err != nil {
		return nil, fmt.Errorf("%w; the agent reads global, scrape_configs and scrape_config_files, with static, file or HTTP discovery", err)
	}
	if len(cfg.RemoteWriteConfigs) > 0 {
		return nil, fmt.Errorf("%s: remove remote_write, because the agent stores what it scrapes itself", path)
	}
	jobs, err := cfg.GetScrapeConfigs()
	if err != nil {
		return nil, err
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("%s has no scrape_configs", path)
	}
	for _, job := range jobs {
		noteChosenLabels(job)
	}
	cfg.ScrapeConfigs, cfg.ScrapeConfigFiles = jobs, nil
	return cfg, nil
}

func (s *Scraper) apply(cfg *config.Config) error {
	sources := make(map[string]discovery.Configs, len(cfg.ScrapeConfigs))
	for _, job := range cfg.ScrapeConfigs {
		sources[job.JobName] = job.ServiceDiscoveryConfigs
	}
	s.collector.external.Store(new(cfg.GlobalConfig.ExternalLabels))
	err := errors.Join(s.scrapes.ApplyConfig(cfg), s.targets.ApplyConfig(sources))
	if err == nil {
		s.reloaded.Set(1)
	}
	return err
}

// Reload reads the configuration again. If it is not valid, the old one stays in force.
func (s *Scraper) Reload() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return errors.New("the agent is stopping")
	}
	cfg, err := load(s.opts.Config, s.opts.Log)
	if err == nil {
		err = s.apply(cfg)
	}
	if err != nil {
		s.reloaded.Set(0)
		s.opts.Log.Error("could not reload the scrape configuration", "err", err)
		return err
	}
	s.opts.Log.Info("reloaded the scrape configuration", "file", s.opts.Config)
	return nil
}

// Run scrapes until ctx ends, which must be the context given to New.
func (s *Scraper) Run(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { _ = s.targets.Run(); return nil }) // it returns the context's error
	group.Go(func() error { return s.scrapes.Run(s.targets.SyncCh()) })
	group.Go(func() error { s.collector.order.keepSaved(ctx); return nil })
	s.outbox.run(ctx)

	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	s.scrapes.Stop()
	err := group.Wait()
	if err := s.outbox.spool.sync(); err != nil {
		s.opts.Log.Error("some scrapes that were waiting may be lost", "err", err)
	}
	s.collector.order.save()
	return err
}
