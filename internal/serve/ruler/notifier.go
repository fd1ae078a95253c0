package ruler

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	_ "github.com/prometheus/prometheus/discovery/file" // registers file_sd_configs
	_ "github.com/prometheus/prometheus/discovery/http" // registers http_sd_configs
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// queueCapacity is how many alerts may wait for one Alertmanager: more than two for each host of a large fleet.
const queueCapacity = 100_000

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
	// SendErrand has one done at each Alertmanager, in turn with the alerts.
	SendErrand(Errand)
	// SetCutOff says whether another engine may be resolving alerts without this one's knowing.
	SetCutOff(bool)
	// Inherit says that an alert which is about to be sent only repeats another engine's, or one from before a restart.
	Inherit(alert *notifier.Alert, sentAgo time.Duration)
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
	loaded, settings, err := c.load(log)
	if err != nil {
		return nil, settings, nil, err
	}
	manager := &courier{last: map[string]attempt{}, ledgers: map[string]*ledger{}}
	manager.Manager = notifier.NewManager(&notifier.Options{QueueCapacity: queueCapacity, Do: manager.do, Registerer: metrics}, model.UTF8Validation, log)
	err = manager.ApplyConfig(loaded)
	if err != nil {
		return nil, settings, nil, fmt.Errorf("--alerting-config: %w", err)
	}
	finderMetrics, err := discovery.CreateAndRegisterSDMetrics(metrics)
	if err != nil {
		return nil, settings, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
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
	loops.Go(func() { manager.Run(finder.SyncCh()) })
	loops.Go(func() { manager.keepProbing(ctx) })
	return manager, settings, func() {
		cancel()
		manager.Stop()
		loops.Wait()
	}, nil
}
