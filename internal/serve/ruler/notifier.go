package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/file" // registers file_sd_configs
	_ "github.com/prometheus/prometheus/discovery/http" // registers http_sd_configs
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// queueCapacity is how many alerts may wait for one Alertmanager: more than two for each host of a large fleet.
const queueCapacity = 100_000

// errandCapacity is how many errands may wait. The oldest are dropped.
const errandCapacity = 16

// Config is an engine's flags for rules.
type Config struct {
	Alertmanager   []string      `placeholder:"URL" help:"Addresses of the Alertmanagers. Each gets every alert."`
	AlertingConfig string        `default:"" type:"path" placeholder:"FILE" help:"A Prometheus configuration, of which alerting, external_labels, evaluation_interval and rule_query_offset are used."`
	ExternalURL    string        `name:"external-url" placeholder:"URL" help:"Where people reach the console, for the links in alerts."`
	AlertPatience  time.Duration `default:"2m" help:"How long an alert waits for samples that are overdue before it begins or ends without them. 0s gives Prometheus's timing. A rule's annotation terrace_patience overrides it."`
}

// Settings are what all groups share.
type Settings struct {
	// Interval and QueryOffset are those of a group which states none.
	Interval, QueryOffset time.Duration
	// Patience is that of an alerting rule which states none.
	Patience       time.Duration
	ExternalLabels labels.Labels
	ExternalURL    url.URL
}

// Notifier sends alerts to the Alertmanagers.
type Notifier interface {
	Send(...*notifier.Alert)
	Alertmanagers() []*url.URL
	DroppedAlertmanagers() []*url.URL
	Delivery() Delivery
	// SendErrand has one done at each Alertmanager.
	SendErrand(Errand)
	// SetCutOff says whether another engine may be resolving alerts without this one's knowing.
	SetCutOff(bool)
	// Inherit says that an alert which is about to be sent only repeats another engine's, or one from before a restart.
	Inherit(alert *notifier.Alert, sentAgo time.Duration)
	// TakenUntil returns the earliest end with which an Alertmanager has this engine's alert of some labels and start.
	// It is zero if none has lately taken it.
	TakenUntil(alert labels.Labels, starts time.Time) time.Time
}

// Check fails if the flags, or the file that they name, are invalid.
func (c Config) Check() error {
	_, _, err := c.load(slog.New(slog.DiscardHandler))
	return err
}

func (c Config) load(log *slog.Logger) (*config.Config, Settings, error) {
	if c.AlertPatience < 0 || c.AlertPatience > rulegroup.MaxPatience {
		return nil, Settings{}, fmt.Errorf("--alert-patience is %v, and must be from 0s to %v", c.AlertPatience, rulegroup.MaxPatience)
	}
	loaded, err := config.Load("", log)
	if c.AlertingConfig != "" {
		loaded, err = config.LoadFile(c.AlertingConfig, false, log)
	}
	if err != nil {
		return nil, Settings{}, fmt.Errorf("--alerting-config: %w; Alertmanagers may be found by static, file or HTTP discovery; "+
			"if the fault is in a job, remove scrape_configs, which engines do not use", err)
	}
	err = textfile.CheckOneDocument(c.AlertingConfig)
	if err != nil {
		return nil, Settings{}, fmt.Errorf("--alerting-config: %w", err)
	}
	for _, address := range c.Alertmanager {
		parsed, err := parseURL("--alertmanager", address)
		if err != nil {
			return nil, Settings{}, err
		}
		target := config.DefaultAlertmanagerConfig
		target.Scheme, target.PathPrefix = parsed.Scheme, parsed.Path
		target.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{{Targets: []model.LabelSet{{model.AddressLabel: model.LabelValue(parsed.Host)}}}}}
		loaded.AlertingConfig.AlertmanagerConfigs = append(loaded.AlertingConfig.AlertmanagerConfigs, &target)
	}
	global := loaded.GlobalConfig
	settings := Settings{
		Interval: time.Duration(global.EvaluationInterval), QueryOffset: time.Duration(global.RuleQueryOffset),
		Patience: c.AlertPatience, ExternalLabels: global.ExternalLabels,
	}
	if c.ExternalURL != "" {
		settings.ExternalURL, err = parseURL("--external-url", c.ExternalURL)
	}
	return loaded, settings, err
}

// parseURL does not repeat a bad address, which may hold a password.
func parseURL(flag, address string) (url.URL, error) {
	parsed, err := url.Parse(strings.TrimRight(address, "/"))
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return url.URL{}, fmt.Errorf("%s must be a URL such as http://host:9093", flag)
	}
	if parsed.User != nil {
		return url.URL{}, fmt.Errorf("%s must have no user or password; give those in --alerting-config", flag)
	}
	return *parsed, nil
}

// StartNotifier begins to find the Alertmanagers and send to them. Stop returns when that has ended.
func (c Config) StartNotifier(ctx context.Context, metrics prometheus.Registerer, log *slog.Logger) (_ Notifier, _ Settings, stop func(), _ error) {
	return c.startNotifier(ctx, metrics, log, nil)
}

// startNotifier takes a client to use in place of those that the configuration describes, or nil.
func (c Config) startNotifier(ctx context.Context, metrics prometheus.Registerer, log *slog.Logger, client *http.Client) (_ Notifier, _ Settings, stop func(), _ error) {
	loaded, settings, err := c.load(log)
	if err != nil {
		return nil, settings, nil, err
	}
	manager, err := newCourier(loaded, metrics, log, client)
	if err != nil {
		return nil, settings, nil, fmt.Errorf("--alerting-config: %w", err)
	}
	finderMetrics, err := discovery.CreateAndRegisterSDMetrics(metrics)
	if err != nil {
		return nil, settings, nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The ruler may send as it stops.
	finder := discovery.NewManager(ctx, log, metrics, finderMetrics, discovery.Name("notify"), discovery.Updatert(tick))
	if finder == nil {
		cancel()
		return nil, settings, nil, errors.New("could not register the metrics of Alertmanager discovery")
	}
	sources := map[string]discovery.Configs{}
	for name, target := range loaded.AlertingConfig.AlertmanagerConfigs.ToMap() {
		sources[name] = target.ServiceDiscoveryConfigs
	}
	err = finder.ApplyConfig(sources)
	if err != nil {
		cancel()
		return nil, settings, nil, fmt.Errorf("--alerting-config: %w", err)
	}
	var loops sync.WaitGroup
	loops.Go(func() { _ = finder.Run() }) // It ends only with its context.
	loops.Go(func() { manager.follow(ctx, finder.SyncCh()) })
	loops.Go(func() { manager.keepProbing(ctx) })
	return manager, settings, func() {
		cancel()
		loops.Wait()
	}, nil
}

type poster func(context.Context, *http.Client, *http.Request) (*http.Response, error)

func newCourier(loaded *config.Config, metrics prometheus.Registerer, log *slog.Logger, client *http.Client) (*courier, error) {
	through := func(post poster) poster {
		return func(ctx context.Context, own *http.Client, request *http.Request) (*http.Response, error) {
			return post(ctx, cmp.Or(client, own), request)
		}
	}
	c := &courier{config: loaded, known: map[string]*alertmanager{}}
	c.Manager = notifier.NewManager(&notifier.Options{QueueCapacity: queueCapacity, Do: through(c.postAlerts), Registerer: metrics}, model.UTF8Validation, log)
	err := c.ApplyConfig(loaded)
	for _, routed := range loaded.AlertingConfig.AlertmanagerConfigs {
		plain := *routed
		plain.AlertRelabelConfigs = nil
		set := notifier.NewManager(&notifier.Options{QueueCapacity: errandCapacity, Do: through(c.postErrands)}, model.UTF8Validation, nil)
		err = cmp.Or(err, set.ApplyConfig(&config.Config{AlertingConfig: config.AlertingConfig{AlertmanagerConfigs: config.AlertmanagerConfigs{&plain}}}))
		c.sets = append(c.sets, set)
	}
	return c, err
}

// targets has the Alertmanagers that were found, by the name that Prometheus gives their set.
type targets = map[string][]*targetgroup.Group

func setName(index int) string { return fmt.Sprint("config-", index) }

// follow runs the notifiers on the Alertmanagers that are found, until ctx ends.
func (c *courier) follow(ctx context.Context, found <-chan targets) {
	var running sync.WaitGroup
	defer running.Wait()
	var updates []chan targets
	for _, manager := range append(slices.Clone(c.sets), c.Manager) {
		own := make(chan targets)
		updates = append(updates, own)
		running.Go(func() { manager.Run(own) })
		defer manager.Stop()
	}
	for {
		select {
		case all, isOpen := <-found:
			if !isOpen {
				return
			}
			for i := range c.sets {
				updates[i] <- targets{setName(0): all[setName(i)]}
			}
			updates[len(c.sets)] <- all
		case <-ctx.Done():
			return
		}
	}
}
