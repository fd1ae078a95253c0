package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// hugeRoot is the least finite value that makes a deviation undecided. As with huge, whether its square overflows depends on the order.
const hugeRoot = 1e140

// moments is what a variance is made from. It keeps squares about the mean, because squares about zero cancel:
// the variance of timestamps or of memory sizes would have no right digit.
type moments struct{ count, mean, squares float64 }

// join adds the values of o, by the formula of Chan, Golub and LeVeque. A value that is not finite makes squares NaN for good.
func (s *moments) join(o moments) {
	if s.count == 0 {
		*s = o
		return
	}
	delta, count := o.mean-s.mean, s.count+o.count
	s.squares += o.squares + delta*delta*(s.count*o.count/count)
	s.count, s.mean = count, s.mean+delta*(o.count/count)
}

func readMoments(payload []byte) (s moments, valid bool) {
	r := varint.Reader{Rest: payload}
	s = moments{readNumber(&r), readNumber(&r), readNumber(&r)}
	return s, r.Done() && s.count >= 1 && s.count <= maxCount && !(s.squares < 0)
}

// variances accumulates Stddev and Stdvar. Histograms are ignored, as in Prometheus.
type variances struct {
	*meter
	groups []moments
}

func (a *variances) resize(n int) { a.groups = extend(a.meter, a.groups, n, moments{}) }

func (a *variances) reset() { a.groups = a.groups[:0] }

func (a *variances) add(group int, v float64) bool {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		a.groups[group].join(moments{1, 0, math.NaN()})
		return true
	}
	a.groups[group].join(moments{1, v, 0})
	return math.Abs(v) < hugeRoot
}

func (*variances) addHistogram(int, *histogram.FloatHistogram, native.Merges) bool { return true }

func (a *variances) merge(p Pane, m Mapping) bool {
	for group, payload := range m.cells(p.cells) {
		a.addCell(group, payload)
	}
	return true
}

func (a *variances) addCell(group int, payload []byte) bool {
	s, _ := readMoments(payload)
	a.groups[group].join(s)
	return true
}

func (a *variances) pane() (p Pane) {
	var payload []byte
	for group, s := range a.groups {
		if s.count > 0 {
			payload = appendNumbers(payload[:0], []float64{s.count, s.mean, s.squares})
			p.cells = appendCell(p.cells, group, payload)
		}
	}
	return p
}

// deviation reads out the cells of Stddev and Stdvar.
func (rd *reading) deviation(cells [][]byte, _ *[]float64) float64 {
	var all moments
	for _, payload := range cells {
		s, _ := readMoments(payload)
		all.join(s)
	}
	if rd.Summary.Kind == plan.Stddev {
		return math.Sqrt(all.squares / all.count)
	}
	return all.squares / all.count
}
