package summary

import (
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// cellChecker checks the cells that come from another node, so that their readers can trust them.
type cellChecker struct {
	kind        plan.Kind
	scale, keys int
	// mayElide allows the empty payloads of a patch.
	mayElide bool
	// These are scratch. With usual, most histograms are checked faster.
	histogram histogram.FloatHistogram
	usual     *usualHistogram
}

// checkCells is checkCell for all the cells of a pane.
func (k *cellChecker) checkCells(cells []byte) (valid, decided bool) {
	decided = true
	for at := 0; at < len(cells); {
		var key, length uint64
		key, at = checkedUvarintAt(cells, at)
		length, at = checkedUvarintAt(cells, at)
		if at > len(cells) || key >= uint64(k.keys) || length > uint64(len(cells)-at) {
			return false, false
		}
		payload := cells[at : at+int(length)]
		at += len(payload)
		if len(payload) > 0 || !k.mayElide {
			valid, usable := k.checkCell(payload)
			if !valid {
				return false, false
			}
			decided = decided && usable
		}
	}
	return true, decided
}

// checkCell says whether a payload is well formed, and whether a pane that holds it can be decided.
func (k *cellChecker) checkCell(payload []byte) (valid, usable bool) {
	switch k.kind {
	case plan.Sum, plan.Series:
		if k.usual != nil && k.usual.read(payload) {
			return true, true
		}
		return checkHistogram(payload, &k.histogram)
	case plan.TopK, plan.BottomK:
		if len(payload) == 9 && payload[0] == floatTag {
			return true, true
		}
		if tag, at := checkedUvarintAt(payload, 0); tag >= wholeBase && at == len(payload) {
			return true, true
		}
		r := varint.Reader{Rest: payload}
		readNumber(&r)
		if len(r.Rest) > 0 { // Leaders may have bounds.
			readNumber(&r)
			readNumber(&r)
		}
		return r.Done(), true
	case plan.Quantile, plan.Pooled:
		return validSketch(payload, k.scale), true
	case plan.Increase:
		return validRises(payload), true
	case plan.Stddev, plan.Stdvar:
		_, valid := readMoments(payload)
		return valid, true
	default:
		return false, false
	}
}
