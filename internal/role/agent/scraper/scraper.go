// Package scraper scrapes a host's targets from Prometheus's scrape_configs, and sends the samples to a
// Remote Write handler in the same process. So they pass the same checks as any sender's.
package scraper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	commonconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/file" // registers file_sd_configs
	httpsd "github.com/prometheus/prometheus/discovery/http"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/util/logging"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/role/agent/scraper/pods"
)

// targetDelay is the longest that a change of targets takes to be acted on, at each of two steps.
const targetDelay = time.Second

// maxSeries and maxBytes bound a scrape. They are the limits on any write.
const maxSeries, maxBytes = 500_000, 128 << 20

// Options are a scraper's settings, and what it needs of its agent.
type Options struct {
	// Config is the path of a Prometheus configuration file.
	Config string
	// Dir is the scraper's own folder, where up to BufferBytes of scrapes wait until they are stored.
	Dir         string
	BufferBytes int64
	// Source returns the label that Write gives each series that lacks it.
	Source func() labels.Label
	// Write is given what remotewrite.Handler has checked.
	Write func(context.Context, []series.Series) ([]series.Refusal, error)
	// WritePieces is Write for a scrape that does not fit in memory when decoded.
	WritePieces series.WritePieces
	// Newest returns the time of the newest sample that Write has stored of each series, in this process or an earlier one.
	// Any earlier time than the series' first sample may stand for one that is earlier than that.
	Newest newestFunc
	// Account is charged for scrapes in progress. It may be nil.
	Account *memory.Account
	// Limits has the size of the largest write. It is for tests.
	Limits  remotewrite.Limits
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

type newestFunc = func(context.Context, []series.Series) ([]int64, error)

// Scraper scrapes once it runs.
type Scraper struct {
	opts      Options
	outbox    *outbox
	collector *collector
	targets   *discovery.Manager
	scrapes   *scrape.Manager
	reloaded  prometheus.Gauge

	// mu is held for a reload, and guards the fields below.
	mu      sync.Mutex
	inForce jobs
	stopped bool
}

// New reads the configuration, and the scrapes that an earlier process left. The scraper ends with ctx.
func New(ctx context.Context, opts Options) (*Scraper, error) {
	cfg, err := load(opts.Config, opts.Source().Value, opts.Log)
	if err != nil {
		return nil, err
	}
	s := &Scraper{opts: opts, reloaded: promauto.With(opts.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "terrace_agent_scrape_config_last_reload_successful", Help: "Whether the scrape configuration was taken up when it was last read.",
	})}
	opts.Limits.Series, opts.Limits.DecodedBytes = cmp.Or(opts.Limits.Series, maxSeries), cmp.Or(opts.Limits.DecodedBytes, maxBytes)
	opts.Limits.BodyBytes = opts.Limits.DecodedBytes
	opts.Limits.Copies = writeCopies
	order := newOrder(opts.Source)
	s.outbox, err = newOutbox(opts, order)
	if err != nil {
		return nil, err
	}
	_ = os.Remove(filepath.Join(opts.Dir, "newest")) // Earlier releases kept it.
	failures := newFailureLog(opts.Log)
	s.collector = &collector{
		order: order, put: s.outbox.put, putEncoded: s.outbox.putEncoded, process: s.outbox.spool.process,
		limits: opts.Limits, account: opts.Account, sending: &s.outbox.sending, failures: failures,
	}
	sdMetrics, err := discovery.CreateAndRegisterSDMetrics(opts.Metrics)
	if err != nil {
		return nil, err
	}
	s.targets = discovery.NewManager(ctx, opts.Log, opts.Metrics, sdMetrics, discovery.Name("scrape"), discovery.Updatert(targetDelay))
	if s.targets == nil {
		return nil, errors.New("could not register the metrics of target discovery")
	}
	options := &scrape.Options{
		AppendMetadata: true, PassMetadataInContext: true, // The context then has the target.
		DiscoveryReloadInterval: model.Duration(targetDelay), DiscoveryReloadOnStartup: true,
		HTTPClientOptions: []commonconfig.HTTPClientOption{wrapDial(func(dial dialFunc) dialFunc { return dialCharged(opts.Account, &s.outbox.sending, failures, dial) })},
	}
	s.scrapes, err = scrape.NewManager(options, opts.Log, logging.NewJSONFileLogger, nil, s.collector, opts.Metrics)
	if err != nil {
		return nil, err
	}
	return s, s.apply(jobs{Config: cfg})
}

// load returns a configuration that has the jobs of its scrape_config_files as its own. Pods are discovered on the given node.
func load(path, node string, log *slog.Logger) (*config.Config, error) {
	cfg, err := config.LoadFile(path, true, log)
	if err != nil {
		return nil, fmt.Errorf("%w; the agent reads global, scrape_configs and scrape_config_files, with static, file, HTTP or Kubernetes discovery", err)
	}
	err = checkDocuments(path, cfg.ScrapeConfigFiles)
	if err != nil {
		return nil, err
	}
	if len(cfg.RemoteWriteConfigs) > 0 {
		return nil, fmt.Errorf("%s: remove remote_write, because the agent stores what it scrapes itself", path)
	}
	all, err := cfg.GetScrapeConfigs()
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		log.Warn("the scrape configuration has no jobs", "file", path)
	}
	for _, job := range all {
		giveTargets(job, jobLabel, job.JobName)
		noteExternalLabels(job, cfg.GlobalConfig.ExternalLabels)
		if err := confinePods(job, node); err != nil {
			return nil, fmt.Errorf("%s: job %q: %w", path, job.JobName, err)
		}
	}
	cfg.ScrapeConfigs, cfg.ScrapeConfigFiles = all, nil
	return cfg, nil
}

func confinePods(job *config.ScrapeConfig, node string) error {
	for _, source := range job.ServiceDiscoveryConfigs {
		if kubernetes, ok := source.(*pods.Config); ok {
			if err := kubernetes.ForNode(node); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDocuments fails if a file, or one that its patterns name, has a second YAML document.
func checkDocuments(path string, patterns []string) error {
	err := textfile.CheckOneDocument(path)
	for _, pattern := range patterns {
		files, _ := filepath.Glob(pattern) // The loader reports a bad pattern.
		for _, file := range files {
			err = cmp.Or(err, textfile.CheckOneDocument(file))
		}
	}
	return err
}

// tryJob makes what a job needs at run time. The managers find such faults only job by job, with some jobs changed already,
// or only log them, and the job then scrapes nothing.
func tryJob(job *config.ScrapeConfig) error {
	clients := []commonconfig.HTTPClientConfig{job.HTTPClientConfig}
	for _, source := range job.ServiceDiscoveryConfigs {
		if overHTTP, ok := source.(*httpsd.SDConfig); ok {
			clients = append(clients, overHTTP.HTTPClientConfig)
		}
	}
	for _, cfg := range clients {
		client, err := commonconfig.NewClientFromConfig(cfg, job.JobName)
		if err != nil {
			return err
		}
		client.CloseIdleConnections()
	}
	_, err := config.ToEscapingScheme(job.MetricNameEscapingScheme, job.MetricNameValidationScheme)
	return err
}

func (s *Scraper) apply(cfg jobs) error {
	sources := make(map[string]discovery.Configs, len(cfg.ScrapeConfigs))
	for _, job := range cfg.ScrapeConfigs {
		sources[job.JobName] = job.ServiceDiscoveryConfigs
		if !cfg.retired[job.JobName].IsZero() {
			sources[job.JobName] = nil
		}
		// A page is charged as it arrives, which says nothing if it is compressed or shares its connection.
		// The limit is for a target that compresses unasked.
		job.EnableCompression, job.HTTPClientConfig.EnableHTTP2 = false, false
		if most := units.Base2Bytes(maxPageBytes(s.opts.Account)); most > 0 && (job.BodySizeLimit <= 0 || job.BodySizeLimit > most) {
			job.BodySizeLimit = most
		}
	}
	s.collector.choices.set(cfg)
	err := s.scrapes.ApplyConfig(cfg.Config)
	if err == nil {
		err = s.targets.ApplyConfig(sources)
	}
	if err == nil {
		s.inForce = cfg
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
	cfg, err := load(s.opts.Config, s.opts.Source().Value, s.opts.Log)
	for i := 0; err == nil && i < len(cfg.ScrapeConfigs); i++ {
		err = tryJob(cfg.ScrapeConfigs[i])
		if err != nil {
			err = fmt.Errorf("%s: job %q: %w", s.opts.Config, cfg.ScrapeConfigs[i].JobName, err)
		}
	}
	if err == nil {
		// A file that the jobs need may have gone since it was tried.
		err = s.apply(s.inForce.succeed(cfg, time.Now()))
		if err != nil {
			err = errors.Join(err, s.apply(s.inForce))
		}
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
	group.Go(func() error { s.outbox.describer.run(ctx); return nil })
	group.Go(func() error { s.outbox.keepSynced(ctx); return nil })
	s.outbox.run(ctx)

	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	s.scrapes.Stop()
	err := group.Wait()
	if err := s.outbox.spool.close(); err != nil {
		s.opts.Log.Error("some scrapes that were waiting may be lost", "err", err)
	}
	return err
}
