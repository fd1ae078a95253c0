package series

import (
	"bytes"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// SamePoint reports whether two series may be parts of one classic histogram or summary.
// A write that is stored in pieces keeps those together, so that no read has buckets of two scrapes.
func SamePoint(a, b labels.Labels) bool {
	others := func(name labels.Labels) []byte {
		return name.BytesWithoutLabels(nil, model.MetricNameLabel, model.BucketLabel, model.QuantileLabel)
	}
	return stem(a) == stem(b) && bytes.Equal(others(a), others(b))
}

func stem(name labels.Labels) string {
	metric := name.Get(model.MetricNameLabel)
	for _, suffix := range []string{"_bucket", "_sum", "_count"} {
		if before, found := strings.CutSuffix(metric, suffix); found {
			return before
		}
	}
	return metric
}
