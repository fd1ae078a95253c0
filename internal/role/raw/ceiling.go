package raw

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// The TSDB replays its whole log and merges whole blocks, and can be stopped in neither. So both are sized before they begin.

// footprint is the memory that the store's data took, and the ceiling under which it was let in.
type footprint struct{ Data, Ceiling int64 }

func (s *store) footprintFile() statefile.File[footprint] {
	return statefile.File[footprint](filepath.Join(s.dir, "footprint"))
}

// checkCeiling fails if the ceiling has been lowered so far that replaying the log would pass it.
func (s *store) checkCeiling() error {
	last, _ := s.footprintFile().Load() // Without the file nothing is known, and the store may as well try.
	if ceiling := s.account.Usage().Ceiling; ceiling > 0 && ceiling < last.Ceiling && last.Data > ceiling/2 {
		return fmt.Errorf("the raw store's series take %s, which is over half of its new ceiling of %s; "+
			"give it a --max-memory of %dMiB or more until they have ended, and 3 hours have passed",
			humanize.IBytes(uint64(last.Data)), humanize.IBytes(uint64(ceiling)), min(2*last.Data, last.Ceiling)>>20+1)
	}
	return nil
}

// noteFootprint saves the footprint if it has changed much.
func (s *store) noteFootprint() error {
	usage := s.account.Usage()
	if change := usage.Kept - s.noted; max(change, -change) <= usage.Ceiling/64 {
		return nil
	}
	err := s.footprintFile().Save(footprint{usage.Kept, usage.Ceiling})
	if err == nil {
		s.noted = usage.Kept
	}
	return err
}

// mergeBytes is about what merging some blocks allocates: the new index's symbols, and its postings.
func mergeBytes(open []*tsdb.Block, dirs []string) (bytes int64) {
	const seriesBytes, symbolCopies = 192, 3
	for _, b := range open {
		if slices.Contains(dirs, b.Dir()) {
			bytes += int64(seriesBytes*b.Meta().Stats.NumSeries + symbolCopies*b.GetSymbolTableSize())
		}
	}
	return bytes
}

// affords charges a merge, in place of the one before it. One that does not fit can wait: reads are only slower without it.
func (db *database) affords(merge []string) bool {
	db.merging.Release()
	if err := db.merging.Cover(mergeBytes(db.Blocks(), merge)); err != nil {
		db.log.Warn("Blocks are left unmerged for now", "err", err)
		return false
	}
	return true
}

// chargeMerges has affords charge an account until done is called.
func (db *database) chargeMerges(account *memory.Account) (done func()) {
	// It is charged as a query is, so that it leaves room for writes.
	db.merging = memory.Share{Hold: account.Open(memory.Query, func(error) {})}
	return db.merging.Hold.Close
}
