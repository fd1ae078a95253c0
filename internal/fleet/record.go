package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
)

const recordVersion = 1

// Record says which scrapes were sent and acknowledged, and when. With the model, that is all a checker needs.
type Record struct {
	Version int
	Model   Model
	Hosts   []HostRecord
}

// HostRecord is one host's part of a Record. A host sends its scrapes in order and one batch at a time,
// so both what it has sent and what was acknowledged are always runs of scrapes from First.
type HostRecord struct {
	Host    int
	First   int64
	Batches []Batch
}

// Batch is the scrapes after the previous batch, up to Last.
type Batch struct {
	_    struct{} `cbor:",toarray"`
	Last int64
	// Sent is just before the first attempt and Acked just after the 2xx, in Unix microseconds.
	// Acked is 0 if none came, which only the last batch can be.
	Sent, Acked int64
}

// AckedBefore returns the newest scrape acknowledged before a time in Unix microseconds, or First-1.
func (r *HostRecord) AckedBefore(t int64) int64 {
	return r.before(func(b *Batch) bool { return b.Acked != 0 && b.Acked < t })
}

// SentBefore returns the newest scrape sent before a time in Unix microseconds, or First-1.
func (r *HostRecord) SentBefore(t int64) int64 {
	return r.before(func(b *Batch) bool { return b.Sent < t })
}

func (r *HostRecord) before(done func(*Batch) bool) int64 {
	n := sort.Search(len(r.Batches), func(i int) bool { return !done(&r.Batches[i]) })
	if n == 0 {
		return r.First - 1
	}
	return r.Batches[n-1].Last
}

// Save writes the record to a file, atomically.
func (r *Record) Save(path string) error {
	data, err := cbor.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// ReadRecords reads the records of senders that ran different hosts of one fleet, and merges them.
func ReadRecords(paths ...string) (*Record, error) {
	var merged *Record
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var r Record
		if err := cbor.Unmarshal(data, &r); err != nil {
			return nil, fmt.Errorf("%s is not a write record: %w", path, err)
		}
		switch {
		case r.Version != recordVersion:
			return nil, fmt.Errorf("%s has version %d, and this build reads version %d", path, r.Version, recordVersion)
		case merged == nil:
			merged = &r
		case r.Model != merged.Model:
			return nil, fmt.Errorf("%s is of the fleet %+v, not %+v: give every sender the same flags", path, r.Model, merged.Model)
		default:
			merged.Hosts = append(merged.Hosts, r.Hosts...)
		}
	}
	if merged == nil {
		return nil, errors.New("no write records given")
	}
	slices.SortFunc(merged.Hosts, func(a, b HostRecord) int { return cmp.Compare(a.Host, b.Host) })
	for i := 1; i < len(merged.Hosts); i++ {
		if host := merged.Hosts[i].Host; host == merged.Hosts[i-1].Host {
			return nil, fmt.Errorf("%s is in two records: give senders ranges of hosts that do not overlap", HostName(host))
		}
	}
	return merged, merged.Model.Validate()
}
