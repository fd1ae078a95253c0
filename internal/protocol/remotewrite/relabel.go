package remotewrite

import (
	"fmt"
	"io"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// LoadRelabeling has the receiver apply the write_relabel_configs of a YAML file to each later request.
// After an error it keeps the rules that it had.
func (r *Receiver) LoadRelabeling(file io.Reader) error {
	var config struct {
		Rules []*relabel.Config `yaml:"write_relabel_configs"`
	}
	err := textfile.DecodeYAML(file, &config)
	if err != nil {
		return err
	}
	for i, rule := range config.Rules {
		if rule == nil {
			return fmt.Errorf("rule %d is empty", i+1)
		}
		err := rule.Validate(model.UTF8Validation)
		if err != nil {
			return fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	r.relabeling.Store(&config.Rules)
	return nil
}

// relabel changes a valid series by the rules, and checks it again. One that they drop is left with no labels.
func (d *decoder) relabel(s *series.Series) (cause string) {
	if d.relabeled == nil {
		d.relabeled = labels.NewBuilder(s.Labels)
	}
	d.relabeled.Reset(s.Labels)
	keep := relabel.ProcessBuilder(d.relabeled, d.limits.relabeling...)
	if !keep {
		for _, sample := range s.Samples {
			d.dropped.add(sample, 1)
		}
		*s = series.Series{}
		return ""
	}
	changed := d.relabeled.Labels()
	if labels.Equal(changed, s.Labels) {
		return ""
	}
	d.pairs = d.pairs[:0]
	changed.Range(func(l labels.Label) { d.pairs = append(d.pairs, l) })
	s.Labels, cause = d.labels()
	if cause != "" {
		return "once relabelled, " + cause
	}
	return ""
}
