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

// Unlabelled is the source of every series that has no source label, such as most recorded ones. They share one
// source so that a join of two of them stays within a source, and can be pushed down. It has no "=", so no label can name it.
const Unlabelled Source = "(no source label)"

// Label splits s into the label that names it and that label's value. Both are empty for Unlabelled.
func (s Source) Label() (name, value string) {
	if s == Unlabelled {
		return "", ""
	}
	name, value, _ = strings.Cut(string(s), "=")
	return name, value
}

// SourceLabels are the labels that can name a source. The first one that a series has decides.
type SourceLabels []string

// DefaultSourceLabels returns host, then instance.
func DefaultSourceLabels() SourceLabels { return SourceLabels{"host", "instance"} }

// Of returns the source of a series.
func (l SourceLabels) Of(series labels.Labels) Source {
	for _, name := range l {
		if value := series.Get(name); value != "" {
			return Source(name + "=" + value)
		}
	}
	return Unlabelled
}
