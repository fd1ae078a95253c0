package scraper

import (
	"encoding/hex"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

// maxFormer is how many earlier sets of external labels a job's old loops may still be using.
const maxFormer = 8

// noteExternalLabels gives a job a rule that does nothing, and that differs with the external labels. After a reload
// that changes a rule, each loop ends its series, which would otherwise count too for five minutes.
func noteExternalLabels(job *config.ScrapeConfig, external labels.Labels) {
	if external.IsEmpty() {
		return
	}
	rule := relabel.DefaultRelabelConfig
	rule.NameValidationScheme = model.UTF8Validation
	rule.Action, rule.Replacement = relabel.Keep, hex.EncodeToString(external.Bytes(nil))
	job.MetricRelabelConfigs = append(job.MetricRelabelConfigs, &rule)
}

// externals are the external labels of a job, and those that it had before, newest first.
type externals struct {
	present labels.Labels
	former  []labels.Labels
}

func (e externals) then(next labels.Labels) externals {
	if labels.Equal(e.present, next) {
		return e
	}
	former := slices.Concat([]labels.Labels{e.present}, e.former)
	return externals{next, former[:min(len(former), maxFormer)]}
}
