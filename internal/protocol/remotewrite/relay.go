package remotewrite

import (
	"errors"
	"net/http"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Relayed is a request that a node has admitted, and sent on to the raw store.
type Relayed struct {
	batch *batch
	// merged has the parts of each series that the request has more than once, by the origin of the first.
	merged map[int][]part
}

// part is one of the places at which a request has a series.
type part struct {
	origin int
	times  []int64
}

// DecodeRelayed reverses Encode, and checks each series as a receiver does, but for its age. It grows charged before it
// allocates. It fails with memory.ErrShort, wire.TooLarge or wire.Invalid.
func DecodeRelayed(body []byte, charged *memory.Charge) (Relayed, error) {
	if len(body) == 0 {
		return Relayed{batch: new(batch)}, nil
	}
	limits := Limits{}.withDefaults().widened()
	size, err := limits.decodedSize(body, snappyBlocks, nil)
	if err != nil {
		return Relayed{}, asCallError(err)
	}
	if err := charged.Cover(int64(size)); err != nil {
		return Relayed{}, err
	}
	var short error
	b, err := limits.decodeBody(body, format{compression: snappyBlocks, decode: v1.decode}, size, func(bytes int) bool {
		const step = 64 << 10 // The account has one lock, which must not be taken for each series.
		short = charged.Cover(int64(size + bytes + step - bytes%step))
		return short == nil
	})
	if short != nil {
		return Relayed{}, short
	}
	if err != nil {
		return Relayed{}, asCallError(err)
	}
	r := Relayed{batch: b}
	if SurelyDistinct(b.series) {
		b.sortAll()
		return r, nil
	}
	r.merged = b.settleRepeats()
	b.merge()
	return r, nil
}

// settleRepeats returns the parts of each series that comes more than once, and refuses the second values in the parts that have them.
// Two series of a sender may be stored under the same labels, and an agent leaves out of its copy only what is refused of each.
func (b *batch) settleRepeats() map[int][]part {
	places := map[string][]int{}
	for i, s := range b.series {
		if len(s.Samples) > 0 {
			key := string(s.Labels.Bytes(nil))
			places[key] = append(places[key], i)
		}
	}
	merged := map[int][]part{}
	for _, repeats := range places {
		if len(repeats) == 1 {
			continue
		}
		first, firstValues := b.origin[repeats[0]], map[int64]series.Sample{}
		for _, i := range repeats {
			var conflicts []int64
			b.series[i].Samples = slices.DeleteFunc(b.series[i].Samples, func(s series.Sample) bool {
				earlier, isTaken := firstValues[s.T]
				if !isTaken {
					firstValues[s.T] = s
				} else if !s.Same(earlier) {
					conflicts = append(conflicts, s.T)
					return true
				}
				return false
			})
			if len(conflicts) > 0 {
				b.refuseTimes(i, conflicts, twoValues)
			}
			merged[first] = append(merged[first], part{b.origin[i], series.Times(b.series[i].Samples)})
		}
	}
	return merged
}

func asCallError(err error) error {
	code := wire.Unavailable
	if f, ok := errors.AsType[*failure](err); ok {
		switch f.status {
		case http.StatusRequestEntityTooLarge:
			code = wire.TooLarge
		case http.StatusBadRequest:
			code = wire.Invalid
		}
	}
	return wire.Errorf(code, "%v", err)
}

// TakeSeries returns the valid series, and keeps none of their memory. They are distinct, and their samples rise.
func (r Relayed) TakeSeries() []series.Series {
	taken := r.batch.series
	r.batch.series = nil
	return taken
}

// Refusals joins the decoder's refusals with the store's, which index what TakeSeries returned.
// The result indexes the encoded series that have samples.
func (r Relayed) Refusals(byStore []series.Refusal) (all []series.Refusal) {
	for _, p := range r.batch.problems {
		if len(p.times) > 0 {
			all = append(all, series.Refusal{Series: p.origin, Times: p.times, Cause: p.cause, Kind: series.KindInvalid})
		}
	}
	for _, refusal := range byStore {
		refusal.Series = r.batch.origin[refusal.Series]
		if parts := r.merged[refusal.Series]; parts != nil {
			all = append(all, splitAmong(parts, refusal)...)
		} else if refusal.Series >= 0 {
			all = append(all, refusal)
		}
	}
	return all
}

// splitAmong returns the refusal of a merged series as refusals of its parts.
func splitAmong(parts []part, whole series.Refusal) (split []series.Refusal) {
	refused := slices.Sorted(slices.Values(whole.Times))
	for _, p := range parts {
		own := whole
		own.Series, own.Times = p.origin, slices.DeleteFunc(slices.Clone(p.times), func(t int64) bool {
			_, isRefused := slices.BinarySearch(refused, t)
			return !isRefused
		})
		if len(own.Times) > 0 {
			split = append(split, own)
		}
	}
	return split
}

// ByOrigin takes a number for each series that TakeSeries returned, and indexes them as Refusals does. The result may
// leave out zeros at its end. A series that came more than once gets 0.
func (r Relayed) ByOrigin(numbers []uint32) (indexed []uint32) {
	for i, number := range numbers {
		origin := r.batch.origin[i]
		if number != 0 && origin >= len(indexed) && r.merged[origin] == nil {
			indexed = append(indexed, make([]uint32, origin-len(indexed))...)
			indexed = append(indexed, number)
		}
	}
	return indexed
}

// TooLarge returns the error by which a receiver's write function answers 413.
func TooLarge(cause error) error { return &failure{http.StatusRequestEntityTooLarge, cause.Error()} }

// widened returns the limits for a request that a node has admitted under l. It has grown by then: version 1.0 spells
// out each label, and lists metadata as series of its own.
func (l Limits) widened() Limits {
	l.forwarded = true
	l.BodyBytes, l.DecodedBytes = 4*l.DecodedBytes, 4*l.DecodedBytes
	l.Series, l.Samples = 4*l.Series, 4*l.Samples
	return l
}

// decodedSize returns the size that a body decompresses to.
func (l Limits) decodedSize(body []byte, compression *encoding, hold *memory.Hold) (int, error) {
	size, err := compression.measure(body, l.DecodedBytes, hold)
	switch {
	case errors.Is(err, memory.ErrShort):
		return 0, noRoom(err)
	case err != nil:
		return 0, compression.malformed()
	case size > l.DecodedBytes:
		return 0, tooLarge("bytes once decompressed", l.DecodedBytes)
	}
	return size, nil
}

// OnlyDirect keeps a sender that was given the raw store's address by mistake from passing the agents by.
func OnlyDirect(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("direct") != "true" {
			http.Error(w, "this is the raw store, and no agent would have a copy of these samples to summarise: send them to an agent. "+
				"To load the store alone, add ?direct=true", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
