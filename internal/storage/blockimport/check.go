package blockimport

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// maxLabelBytes is the most that the store takes for a series.
const maxLabelBytes = 1 << 20

var (
	errReserved  = errors.New("names that start with " + series.ReservedPrefix + " are reserved")
	errFuture    = errors.New("the time is over 10 minutes ahead")
	errHistogram = errors.New("the native histogram is not valid, or has too many buckets")
)

// checkLabels returns why a series cannot be stored, or nil.
func checkLabels(name labels.Labels) error {
	metric := name.Get(model.MetricNameLabel)
	if metric == "" {
		return errors.New("the series has no metric name")
	}
	if strings.HasPrefix(metric, series.ReservedPrefix) {
		return errReserved
	}
	if name.ByteSize() > maxLabelBytes/2 { // That leaves room for the label of a replica.
		return errors.New("the series' labels take over 512 KiB")
	}
	previous := ""
	return name.Validate(func(l labels.Label) error {
		if l.Name != "" && l.Name <= previous {
			return errors.New("the series' labels repeat or are out of order")
		}
		previous = l.Name
		return checkLabel(l)
	})
}

func checkLabel(l labels.Label) error {
	switch {
	case l.Name == "" || !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
		return errors.New("a label has no name, or is not valid UTF-8")
	case strings.HasPrefix(l.Name, series.ReservedPrefix):
		return errReserved
	}
	return nil
}

// admit returns why a sample cannot be stored, or nil. It takes a TSDB's padding off a histogram.
func admit(sample series.Sample, newest int64) error {
	if sample.T > newest {
		return errFuture
	}
	if sample.H == nil {
		return nil
	}
	err := sample.H.Validate()
	if err != nil {
		return errHistogram
	}
	err = native.Normalize(sample.H)
	if err != nil {
		return errHistogram
	}
	return nil
}
