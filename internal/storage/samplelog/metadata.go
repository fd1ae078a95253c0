package samplelog

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	// A log keeps maxVariants descriptions of a metric family, and maxMetadataBytes in all. New ones then go without.
	maxVariants      = 8
	maxMetadataBytes = 32 << 20
	// reorderEvery is how often a known description may become the latest. Senders that disagree would do so with each write.
	reorderEvery = time.Minute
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
	variants []metadata.Metadata
	changed  int64
}

func (f *families) add(d description, now int64) {
	old := f.byName.get(d.family).variants
	variants := []metadata.Metadata{d.Metadata}
	bytes := f.bytes + d.bytes()
	for _, variant := range old {
		if variant == d.Metadata || len(variants) == maxVariants {
			bytes -= description{d.family, variant}.bytes()
		} else {
			variants = append(variants, variant)
		}
	}
	if bytes > maxMetadataBytes {
		return
	}
	f.byName.set(d.family, family{variants: variants, changed: now})
	f.bytes = bytes
	f.changes++
}

// unrecorded returns copies of the descriptions in a write that are worth a record.
func (f *families) unrecorded(all []description, now int64, maxBytes int) (news []description) {
	room := maxBytes - f.bytes
	seen := map[description]bool{}
	for _, d := range all {
		known := f.byName.get(d.family)
		at := slices.Index(known.variants, d.Metadata)
		if at == 0 || at > 0 && distance(now, known.changed) < reorderEvery.Milliseconds() {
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

// list returns every description, in an order in which adding them gives the same families.
func (f *families) list() (all []description) {
	for name, family := range f.byName.all() {
		for _, variant := range slices.Backward(family.variants) {
			all = append(all, description{name, variant})
		}
	}
	return all
}

func (f *families) encode() []byte { return appendList(nil, f.list(), appendDescription) }

// decode adds what encode wrote.
func (f *families) decode(data []byte) error {
	r := &varint.Reader{Rest: data}
	for _, d := range readList(r, readDescription) {
		f.add(d, 0)
	}
	if !r.Done() {
		return fmt.Errorf("its metadata is %w", errMalformed)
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
		out = appendBytes(out, text)
	}
	return out
}

func readDescription(r *varint.Reader) description {
	return description{readString(r), metadata.Metadata{Type: model.MetricType(r.Bytes()), Unit: readString(r), Help: readString(r)}}
}
