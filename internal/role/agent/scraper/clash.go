package scraper

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/scrape"
)

// An agent gives what it scrapes a source label, such as host, as Prometheus gives it job and instance. An exporter may
// use that name for something else: two machines that both report host="db-1" would then write one series.
// So its label becomes exported_host, unless the job has honor_labels or sets the label itself.
//
// This is done after metric relabelling, and not with a target label, so that rules see the label as it was exported.

// jobLabel is a hidden label of each target, which names its job. The job's settings must not be in such a label:
// a change would make a new target, which is scraped at another offset than the one at which the old target ends its series.
const jobLabel = "__terrace_job__"

// choice says which labels a job sets on purpose.
type choice struct {
	all      bool
	names    []string
	external externals
	// known is set for each job in force.
	known bool
}

// choices has the choice of each job that is in force. Its zero value has none.
type choices struct {
	byJob atomic.Pointer[map[string]choice]
}

// of returns the zero choice for a job that is not in force.
func (c *choices) of(job string) choice {
	byJob := c.byJob.Load()
	if byJob == nil {
		return choice{}
	}
	return (*byJob)[job]
}

func (c *choices) set(cfg jobs) {
	byJob := map[string]choice{}
	for _, job := range cfg.ScrapeConfigs {
		chosen := choice{all: job.HonorLabels, known: true, external: externals{present: cfg.GlobalConfig.ExternalLabels}}
		before := c.of(job.JobName)
		if !cfg.retired[job.JobName].IsZero() {
			chosen.external = before.external
		} else if before.known {
			chosen.external = before.external.then(chosen.external.present)
		}
		for _, rule := range job.MetricRelabelConfigs {
			chosen.names = append(chosen.names, rule.TargetLabel)
		}
		byJob[job.JobName] = chosen
	}
	c.byJob.Store(&byJob)
}

// externalLabels returns those of the scrape that ctx belongs to.
func (c *choices) externalLabels(ctx context.Context) externals {
	target, ok := scrape.TargetFromContext(ctx)
	if !ok {
		return externals{}
	}
	return c.of(target.GetValue(jobLabel)).external
}

// giveTargets has a job give each of its targets a label.
func giveTargets(job *config.ScrapeConfig, name, value string) {
	rule := relabel.DefaultRelabelConfig
	rule.NameValidationScheme = model.UTF8Validation
	rule.TargetLabel, rule.Replacement = name, strings.ReplaceAll(value, "$", "$$")
	job.RelabelConfigs = append(job.RelabelConfigs, &rule)
}

// isChosen reports whether the configuration, and not the exporter alone, decides a label of the scrape that ctx belongs to.
// If the target has the label, the scrape loop has resolved any clash.
func (c *choices) isChosen(ctx context.Context, name string) bool {
	target, ok := scrape.TargetFromContext(ctx)
	if !ok {
		return false
	}
	return target.GetValue(name) != "" || !c.isOwnLabel(target, name)
}

// isOwnLabel reports whether a target's job leaves no way for the exporter to decide a label.
func (c *choices) isOwnLabel(target *scrape.Target, name string) bool {
	chosen := c.of(target.GetValue(jobLabel))
	return !chosen.all && !slices.Contains(chosen.names, name)
}

// moveAside renames a label, with as many prefixes as it takes to find a free name.
func moveAside(series *labels.Builder, name string) {
	free := model.ExportedLabelPrefix + name
	for series.Get(free) != "" {
		free = model.ExportedLabelPrefix + free
	}
	series.Set(free, series.Get(name)).Del(name)
}
