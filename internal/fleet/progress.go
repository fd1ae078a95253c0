package fleet

import (
	"fmt"
	"slices"
	"time"
)

// overdue is how long a batch may go unacknowledged before its host counts as waiting.
const overdue = 5 * time.Second

// Progress is how the writes of a span of time went.
type Progress struct {
	// Started hosts had a write acknowledged by the end of the span, and Waiting hosts then had one overdue.
	Hosts, Started, Waiting int
	// Acks are the times from the first attempt to the 2xx of the batches acknowledged in the span, sorted.
	Acks []time.Duration
}

// Progress sums up a span of time.
func (r *Record) Progress(from, to time.Time) Progress {
	p, first, last := Progress{Hosts: len(r.Hosts)}, from.UnixMicro(), to.UnixMicro()
	for i := range r.Hosts {
		h := &r.Hosts[i]
		if h.AckedBefore(last) >= h.First {
			p.Started++
		}
		if h.SentBefore(last-overdue.Microseconds()) > h.AckedBefore(last) {
			p.Waiting++
		}
		for _, b := range h.Batches {
			if b.Acked != 0 && b.Acked >= first && b.Acked < last {
				p.Acks = append(p.Acks, time.Duration(b.Acked-b.Sent)*time.Microsecond)
			}
		}
	}
	slices.Sort(p.Acks)
	return p
}

func (p Progress) String() string {
	text := fmt.Sprintf("%d of %d hosts started, %d waiting over %v; %d acks", p.Started, p.Hosts, p.Waiting, overdue, len(p.Acks))
	if len(p.Acks) == 0 {
		return text
	}
	at := func(percent int) time.Duration { return Percentile(p.Acks, percent).Round(time.Millisecond) }
	return fmt.Sprintf("%s: p50 %v, p99 %v, max %v", text, at(50), at(99), at(100))
}

// Percentile returns a percentile of one or more sorted values, by nearest rank.
func Percentile[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }
