package cortex

import (
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// pulseRecordBytes is more than a record of one sample takes. Longer ones need not be decoded.
const pulseRecordBytes = 64

// extent is how far a main log has all that it was given. It goes by the leader's pulses, since a sender's clock may be ahead.
type extent struct {
	// pulse is the last before any gap, or 0.
	pulse int64
	// gap means that records are missing before the end.
	gap bool

	series map[chunks.HeadSeriesRef]bool
	// atSegment is pulse as the segment began, and cut says that an earlier one stopped short.
	atSegment int64
	cut       bool
}

// see takes in the next record.
func (e *extent) see(decoder *record.Decoder, rec []byte, afterDamage bool) {
	if e.gap = e.gap || afterDamage || e.cut; e.gap {
		return
	}
	switch kind := decoder.Type(rec); {
	case kind == record.Series:
		all, _ := decoder.Series(rec, nil)
		for _, s := range all {
			if rawclient.IsPulses(s.Labels) {
				e.series[s.Ref] = true
			}
		}
	case kind == record.Samples && len(rec) <= pulseRecordBytes:
		all, _ := decoder.Samples(rec, nil)
		for _, s := range all {
			if e.series[s.Ref] {
				e.pulse = max(e.pulse, s.T)
			}
		}
	}
}

// endSegment takes in what was wrong with a segment. Damage that no record has placed may be anywhere in it.
func (e *extent) endSegment(flaw headlog.Flaw) {
	if flaw == headlog.Damaged && !e.gap {
		e.pulse, e.gap = e.atSegment, true
	}
	e.atSegment, e.cut = e.pulse, e.cut || flaw != headlog.Whole
}

// with returns the extent of a replica that has both tenants: to the first gap, or else to the last pulse.
func (e extent) with(other extent) extent {
	if other.gap && (!e.gap || other.pulse < e.pulse) || !e.gap && other.pulse > e.pulse {
		return other
	}
	return e
}
