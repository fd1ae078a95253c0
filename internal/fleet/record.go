package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/fleet/packed"
)

const recordVersion = 3

// Record says which scrapes were sent and acknowledged, and when. With the model, that is all a checker needs.
type Record struct {
	Version int
	Model   Model
	Hosts   []HostRecord
	// Until is 0 if the senders have stopped. Otherwise the record may lack what they sent from then on, in Unix microseconds.
	Until int64
	// Refused counts the times that good data got a status which no sender retries.
	Refused int64
}

// HostRecord is one host's part of a Record. A host sends its scrapes in order and one batch at a time,
// so both what it has sent and what was acknowledged are always runs of scrapes from First.
type HostRecord struct {
	Host  int
	First int64
	// Full is the first scrape that is not thinned.
	Full    int64
	Batches []Batch
}

// Batch is the scrapes after the previous batch, up to Last.
type Batch struct {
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

// AckedAt returns when a scrape was acknowledged, or the end of time.
func (r *HostRecord) AckedAt(scrape int64) int64 {
	n := sort.Search(len(r.Batches), func(i int) bool { return r.Batches[i].Last >= scrape })
	if n == len(r.Batches) || r.Batches[n].Acked == 0 {
		return math.MaxInt64
	}
	return r.Batches[n].Acked
}

func (r *HostRecord) before(done func(*Batch) bool) int64 {
	n := sort.Search(len(r.Batches), func(i int) bool { return !done(&r.Batches[i]) })
	if n == 0 {
		return r.First - 1
	}
	return r.Batches[n-1].Last
}

// savedRecord is a Record by columns of small numbers, which compress to about four bytes a batch.
type savedRecord struct {
	Model          Model
	Until, Refused int64
	// These have a place for each host.
	Host, First, Full, Batches packed.Numbers
	// These have one for each batch. Delay is from its last scrape to Sent, and Took from there to Acked, or -1.
	Scrapes, Delay, Took packed.Numbers
}

// Save writes the record to a file, atomically.
func (r *Record) Save(path string) error {
	s := savedRecord{Model: r.Model, Until: r.Until, Refused: r.Refused}
	for _, h := range r.Hosts {
		s.Host, s.First, s.Batches = append(s.Host, int64(h.Host)), append(s.First, h.First), append(s.Batches, int64(len(h.Batches)))
		s.Full = append(s.Full, h.Full)
		clock, last := r.Model.Clock(h.Host), h.First-1
		for _, b := range h.Batches {
			took := int64(-1)
			if b.Acked != 0 {
				took = max(0, b.Acked-b.Sent)
			}
			s.Scrapes, s.Delay, s.Took = append(s.Scrapes, b.Last-last), append(s.Delay, b.Sent-1000*clock.Time(b.Last)), append(s.Took, took)
			last = b.Last
		}
	}
	return packed.Write(path, recordVersion, &s)
}

func readRecord(path string) (*Record, error) {
	s, err := packed.Read[savedRecord](path, "a write record", recordVersion)
	if err != nil {
		return nil, err
	}
	damaged := fmt.Errorf("%s is damaged: its columns do not match", path)
	if len(s.First) != len(s.Host) || len(s.Full) != len(s.Host) || len(s.Batches) != len(s.Host) || len(s.Delay) != len(s.Scrapes) || len(s.Took) != len(s.Scrapes) {
		return nil, damaged
	}
	r, next := &Record{Version: recordVersion, Model: s.Model, Until: s.Until, Refused: s.Refused}, 0
	for i, host := range s.Host {
		if s.Batches[i] < 0 || s.Batches[i] > int64(len(s.Scrapes)-next) {
			return nil, damaged
		}
		h := HostRecord{Host: int(host), First: s.First[i], Full: s.Full[i]}
		clock, last := r.Model.Clock(h.Host), h.First-1
		h.Batches = slices.Grow(h.Batches, int(s.Batches[i]))
		for range s.Batches[i] {
			last += s.Scrapes[next]
			b := Batch{Last: last, Sent: s.Delay[next] + 1000*clock.Time(last)}
			if s.Took[next] >= 0 {
				b.Acked = b.Sent + s.Took[next]
			}
			h.Batches, next = append(h.Batches, b), next+1
		}
		r.Hosts = append(r.Hosts, h)
	}
	return r, nil
}

// ReadRecords reads the records of senders that ran different hosts of one fleet, and merges them.
func ReadRecords(paths ...string) (*Record, error) {
	var merged *Record
	for _, path := range paths {
		switch r, err := readRecord(path); {
		case err != nil:
			return nil, err
		case merged == nil:
			merged = r
		case r.Model != merged.Model:
			return nil, fmt.Errorf("%s is of the fleet %+v, not %+v: give every sender the same flags", path, r.Model, merged.Model)
		default:
			merged.Hosts = append(merged.Hosts, r.Hosts...)
			merged.Refused += r.Refused
			if merged.Until == 0 || r.Until != 0 && r.Until < merged.Until {
				merged.Until = r.Until
			}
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
