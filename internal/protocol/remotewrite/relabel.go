package remotewrite

import (
	"fmt"
	"io"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	prometheusyaml "go.yaml.in/yaml/v2"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// LoadRelabeling has the receiver apply the write_relabel_configs of a YAML file to each later request.
// After an error it keeps the rules that it had.
func (r *Receiver) LoadRelabeling(file io.Reader) error {
	rules, err := readRelabeling(file)
	if err != nil {
		return err
	}
	for i, rule := range rules {
		if rule == nil {
			return fmt.Errorf("rule %d is empty", i+1)
		}
		err := rule.Validate(model.UTF8Validation)
		if err != nil {
			return fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	r.relabeling.Store(&rules)
	return nil
}

// readRelabeling reads rules with the YAML library of Prometheus. To that a blank value is empty, and to Terrace's own
// it is the default, so that a blank regex would match everything.
func readRelabeling(file io.Reader) ([]*relabel.Config, error) {
	var outline struct {
		Rules yaml.Node `yaml:"write_relabel_configs"`
	}
	text, err := textfile.Read(file, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, err
	}
	err = textfile.DecodeYAML(strings.NewReader(text), &outline)
	if err != nil {
		return nil, err
	}
	var config struct {
		Rules []*relabel.Config `yaml:"write_relabel_configs"`
	}
	err = prometheusyaml.UnmarshalStrict([]byte(text), &config)
	return config.Rules, err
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
