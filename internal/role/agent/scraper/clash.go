package scraper

import (
	"context"
	"slices"
	"strings"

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

const (
	// chosenLabel is a hidden label of each target. It lists the labels that its job sets on purpose, or is allChosen.
	// On the target it stays true for the staleness markers that follow a reload.
	chosenLabel = "__terrace_chosen_labels__"
	allChosen   = "*"
	separator   = "\n"
)

// noteChosenLabels has a job give its targets chosenLabel.
func noteChosenLabels(job *config.ScrapeConfig) {
	var names []string
	for _, rule := range job.MetricRelabelConfigs {
		names = append(names, rule.TargetLabel)
	}
	if job.HonorLabels {
		names = []string{allChosen}
	}
	giveTargets(job, chosenLabel, strings.Join(names, separator))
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
func isChosen(ctx context.Context, name string) bool {
	target, ok := scrape.TargetFromContext(ctx)
	if !ok {
		return false
	}
	return target.GetValue(name) != "" || !isOwnLabel(target, name)
}

// isOwnLabel reports whether a target's job leaves no way for the exporter to decide a label.
func isOwnLabel(target *scrape.Target, name string) bool {
	chosen := target.GetValue(chosenLabel)
	return chosen != allChosen && !slices.Contains(strings.Split(chosen, separator), name)
}

// moveAside renames a label, with as many prefixes as it takes to find a free name.
func moveAside(series *labels.Builder, name string) {
	free := model.ExportedLabelPrefix + name
	for series.Get(free) != "" {
		free = model.ExportedLabelPrefix + free
	}
	series.Set(free, series.Get(name)).Del(name)
}
