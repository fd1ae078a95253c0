package plan

import (
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Source names the origin of a series as label=value, for instance "host=web-1".
// Every series has exactly one, and a summary counts each source once.
type Source string

// MaxSourceBytes bounds a source.
const MaxSourceBytes = 16 << 10

// Label splits s into the label that names it and that label's value.
func (s Source) Label() (name, value string) {
	name, value, _ = strings.Cut(string(s), "=")
	return name, value
}

// SourceLabels are the labels that can name a source. The first one that a series has decides.
type SourceLabels []string

// DefaultSourceLabels returns host, then instance.
func DefaultSourceLabels() SourceLabels { return SourceLabels{"host", "instance"} }

// Of returns the source of a series. It reports false if the series has none of the labels.
func (l SourceLabels) Of(series labels.Labels) (Source, bool) {
	for _, name := range l {
		if value := series.Get(name); value != "" {
			return Source(name + "=" + value), true
		}
	}
	return "", false
}
