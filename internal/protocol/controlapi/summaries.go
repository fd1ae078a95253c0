package controlapi

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// SummaryReports is a list with a code of its own, since an engine sends thousands every second. docs/formats/wire.md describes it.
type SummaryReports []SummaryReport

// The flags of a coded report.
const (
	isReady = 1 << iota
	isCoarse
	isUnusual
	allFlags = 1<<iota - 1
)

// minReportBytes is the shortest code of a report.
const minReportBytes = 7

// MarshalBinary implements encoding.BinaryMarshaler.
func (all SummaryReports) MarshalBinary() ([]byte, error) {
	data := binary.AppendUvarint(make([]byte, 0, 24*len(all)), uint64(len(all)))
	for _, s := range all {
		if s.Crossed || s.Crowded || len(s.Holes) > 0 || s.Problem != nil {
			whole, err := cbor.Marshal(s)
			if err != nil {
				return nil, err
			}
			data = binary.AppendUvarint(append(data, isUnusual), uint64(len(whole)))
			data = append(data, whole...)
			continue
		}
		var flags uint64
		if s.Ready {
			flags |= isReady
		}
		if s.Coarse {
			flags |= isCoarse
		}
		for _, n := range [...]uint64{
			flags,
			s.Key.Generation,
			uint64(s.Key.Summary),
			uint64(s.Key.Partition),
			math.Float64bits(1 - s.Progress),
			uint64(s.Bytes),
			uint64(s.Disk),
		} {
			data = binary.AppendUvarint(data, n)
		}
	}
	return data, nil
}

var errReports = errors.New("the reports on summaries are malformed")

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (all *SummaryReports) UnmarshalBinary(data []byte) error {
	r := varint.Reader{Rest: data}
	*all = make(SummaryReports, r.UpTo(len(data)/minReportBytes))
	for i := range *all {
		s, flags := &(*all)[i], r.UpTo(allFlags)
		if flags&isUnusual != 0 {
			err := wire.Decoder.Unmarshal(r.Bytes(), s)
			if err != nil {
				return err
			}
			continue
		}
		s.Ready, s.Coarse = flags&isReady != 0, flags&isCoarse != 0
		s.Key = pane.Key{Generation: r.Uint(), Summary: int(r.Uint()), Partition: int(r.Uint())}
		s.Progress = 1 - math.Float64frombits(r.Uint())
		s.Bytes, s.Disk = int64(r.Uint()), int64(r.Uint())
	}
	if !r.Done() {
		return errReports
	}
	return nil
}
