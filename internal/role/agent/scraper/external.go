package scraper

import (
	"context"
	"encoding/json"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"
)

// externalLabel is a hidden label of each target, which holds the external labels. A reload that changes those
// so makes new targets, and the old ones end their series, which would otherwise count too for five minutes.
const externalLabel = "__terrace_external_labels__"

// noteExternalLabels has a job give its targets externalLabel.
func noteExternalLabels(job *config.ScrapeConfig, external labels.Labels) error {
	value, err := json.Marshal(external)
	giveTargets(job, externalLabel, string(value))
	return err
}

// externalLabels returns those of the scrape that ctx belongs to.
func externalLabels(ctx context.Context) (external labels.Labels) {
	if target, ok := scrape.TargetFromContext(ctx); ok {
		_ = json.Unmarshal([]byte(target.GetValue(externalLabel)), &external) // noteExternalLabels wrote it
	}
	return external
}
