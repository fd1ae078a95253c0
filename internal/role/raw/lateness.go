package raw

import (
	"reflect"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb"
)

type ignored struct{ prometheus.Histogram }

func (ignored) Observe(float64) {}

// stopMeasuringLateness turns off the histogram in which the head records how late each out-of-order sample is.
// All writers contend for it, and it took a third of the CPU time of loading history. The TSDB has no option
// for this. Nothing but speed rests on it: if a later version lacks the field, the result is false.
func stopMeasuringLateness(head *tsdb.Head) bool {
	histogram := private[prometheus.Histogram](reflect.ValueOf(head).Elem().FieldByName("metrics"), "oooHistogram")
	if histogram != nil {
		*histogram = ignored{*histogram}
	}
	return histogram != nil
}
