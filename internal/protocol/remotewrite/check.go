package remotewrite

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/protofield"
)

// TakesAsIs reports whether a Receiver without relabelling would take a series' labels, and leave them unchanged.
func (l Limits) TakesAsIs(series labels.Labels) bool {
	d := &decoder{limits: l.withDefaults(), builder: protofield.NewLabels()}
	series.Range(func(label labels.Label) { d.pairs = append(d.pairs, label) })
	decoded, cause := d.labels()
	return cause == "" && labels.Equal(decoded, series)
}
