package samplelog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

const (
	// A log keeps maxVariants descriptions of a metric family, and maxMetadataBytes in all. New ones then go without.
	maxVariants      = 8
	maxMetadataBytes = 32 << 20
	// reorderEvery is how often a known description may become the latest. Senders that disagree would do so with each write.
	reorderEvery = time.Minute
	// renewEvery is how often the latest is recorded again, so that it passes any in other logs that are no longer sent.
	renewEvery = time.Hour
)

// description is the metadata of a metric family.
type description struct {
	family string
	metadata.Metadata
}

func (d description) bytes() int {
	return 128 + len(d.family) + len(d.Type) + len(d.Help) + len(d.Unit)
}

// families is a log's metadata.
type families struct {
	byName table[string, family]
	bytes  int
	// changes counts the calls of add since the log was opened.
	changes int
}

type family struct {
	// variants has the latest first, since Grafana reads only that one.
	variants []header.Description
}

// isCurrent reports whether a description needs no new record.
func (f family) isCurrent(m metadata.Metadata, now int64) bool {
	at := slices.IndexFunc(f.variants, func(known header.Description) bool { return known.Metadata == m })
	if at == 0 {
		// All families fall due together, since any change has a roll-up save them all.
		return now/renewEvery.Milliseconds() == f.variants[0].Sent/renewEvery.Milliseconds()
	}
	return at > 0 && distance(now, f.variants[0].Sent) < reorderEvery.Milliseconds()
}

func (f *families) add(d description, now int64) {
	old := f.byName.get(d.family).variants
	variants := []header.Description{{Metadata: d.Metadata, Sent: now}}
	bytes := f.bytes + d.bytes()
	for _, variant := range old {
		if variant.Metadata == d.Metadata || len(variants) == maxVariants {
			bytes -= description{d.family, variant.Metadata}.bytes()
		} else {
			variants = append(variants, variant)
		}
	}
	if bytes > maxMetadataBytes {
		return
	}
	f.byName.set(d.family, family{variants: variants})
	f.bytes = bytes
	f.changes++
}

// unrecorded returns copies of the descriptions in a write that are worth a record.
func (f *families) unrecorded(all []description, now int64, maxBytes int) (news []description) {
	room := maxBytes - f.bytes
	seen := map[description]bool{}
	for _, d := range all {
		if f.byName.get(d.family).isCurrent(d.Metadata, now) {
			continue
		}
		if seen[d] || d.bytes() > room {
			continue
		}
		seen[d] = true
		room -= d.bytes()
		news = append(news, description{strings.Clone(d.family), metadata.Metadata{
			Type: model.MetricType(strings.Clone(string(d.Type))), Unit: strings.Clone(d.Unit), Help: strings.Clone(d.Help),
		}})
	}
	return news
}

// encode lists every description in an order in which adding them gives the same families, and then their times.
func (f *families) encode() []byte {
	var all []description
	var times []byte
	for name, family := range f.byName.all() {
		for _, variant := range slices.Backward(family.variants) {
			all = append(all, description{name, variant.Metadata})
			times = binary.AppendVarint(times, variant.Sent)
		}
	}
	return append(varint.AppendList(nil, all, appendDescription), times...)
}

// decode adds what encode wrote. Version 1 has no times.
func (f *families) decode(data []byte) error {
	r := &varint.Reader{Rest: data}
	for _, d := range varint.ReadList(r, readDescription) {
		var sent int64
		if len(r.Rest) > 0 {
			sent = r.Int()
		}
		f.add(d, sent)
	}
	if !r.Done() {
		return fmt.Errorf("its metadata is %w", segment.ErrMalformed)
	}
	return nil
}

// descriptionsOf returns the metadata of some series, without those that repeat the one before.
func descriptionsOf(all []series.Series) (found []description) {
	for i := range all {
		if all[i].Metadata.IsEmpty() {
			continue
		}
		d := description{all[i].Family(), all[i].Metadata}
		if len(found) == 0 || found[len(found)-1] != d {
			found = append(found, d)
		}
	}
	return found
}

func appendDescription(out []byte, d description) []byte {
	for _, text := range [...]string{d.family, string(d.Type), d.Unit, d.Help} {
		out = varint.AppendBytes(out, text)
	}
	return out
}

func readDescription(r *varint.Reader) description {
	return description{varint.ReadString(r), metadata.Metadata{Type: model.MetricType(r.Bytes()), Unit: varint.ReadString(r), Help: varint.ReadString(r)}}
}
