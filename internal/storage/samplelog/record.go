package samplelog

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// formatVersion is the version of the format of records. Version 1 has the same layout, and no drafts.
const formatVersion = 2

// record is one record of the log. A write makes one for each source, with one update, and one for any new metadata.
// An import makes one with its blocks and an update for each source, so that all of it shows or none.
type record struct {
	writer  header.Writer
	updates []update
	// adopted has the folders of the staged blocks that reads are to show from now on.
	adopted      []string
	descriptions []description
}

// update is what a record says of one source.
type update struct {
	source plan.Source
	home   home
	// mended counts the samples that the update adds, if the write was mending.
	mended uint64
	// addition has no segment if the update is only a header.
	addition addition
	// keepsPast says that the segment's samples of replicas change no read before its oldest sample.
	keepsPast bool
	// written and revised are the header. They are not stored beside a segment, since they follow from it and keepsPast.
	written pane.Changes
	revised pane.Spans

	// grades are those of its segment that the owner added. They are not stored apart.
	grades []header.Grades
	// previous is the source's record before this one. Applying the record sets it.
	previous objectlog.RecordID
}

// The kinds of update, as they are stored.
const (
	headerOnly = iota
	plainSegment
	segmentKeepingPast
)

// bytes is about what applying the record adds to memory.
func (r *record) bytes() (bytes int64) {
	for i := range r.updates {
		bytes += entryBytes + r.updates[i].addition.bytes()
	}
	return bytes
}

func (r *record) encode() []byte {
	size := 128
	for i := range r.updates {
		if s := r.updates[i].addition.segment; s != nil {
			size += 64 + len(s.Ends) + len(s.Data)
		}
	}
	var metrics metricsCoder
	out := append(make([]byte, 0, size), formatVersion)
	out = appendWriter(out, r.writer)
	out = varint.AppendList(out, r.updates, func(out []byte, u update) []byte {
		out = varint.AppendBytes(out, u.source)
		out = appendHome(out, u.home)
		out = binary.AppendUvarint(out, u.mended)
		if u.addition.segment == nil {
			out = metrics.appendChanges(append(out, headerOnly), u.written)
			return appendSpans(out, u.revised)
		}
		if u.keepsPast {
			return appendAddition(append(out, segmentKeepingPast), u.addition)
		}
		return appendAddition(append(out, plainSegment), u.addition)
	})
	out = varint.AppendList(out, r.adopted, varint.AppendBytes)
	return varint.AppendList(out, r.descriptions, appendDescription)
}

// decodeRecord keeps nothing of data.
func decodeRecord(data []byte) (*record, error) {
	r := &varint.Reader{Rest: data}
	err := checkVersion(int(r.Byte()))
	if err != nil {
		return nil, err
	}
	var metrics metricsCoder
	decoded := &record{writer: readWriter(r)}
	decoded.updates = varint.ReadList(r, func(r *varint.Reader) update {
		u := update{source: plan.Source(r.Bytes()), home: readHome(r), mended: r.Uint()}
		kind := r.UpTo(segmentKeepingPast)
		if kind == headerOnly {
			u.written = metrics.readChanges(r)
			u.revised = readSpans(r)
			return u
		}
		u.keepsPast = kind == segmentKeepingPast
		u.addition = readAddition(r)
		return u
	})
	decoded.adopted = varint.ReadList(r, varint.ReadString)
	decoded.descriptions = varint.ReadList(r, readDescription)
	if !r.Done() {
		return nil, fmt.Errorf("a record is %w", segment.ErrMalformed)
	}
	return decoded, nil
}

func checkVersion(version int) error {
	if version < 1 || version > formatVersion {
		return fmt.Errorf("the log has samples in format %d, and this release reads only up to format %d", version, formatVersion)
	}
	return nil
}

func appendHome(out []byte, h home) []byte {
	out = varint.AppendCount(out, h.shard)
	out = varint.AppendBytes(out, h.region)
	return varint.AppendBytes(out, h.founder)
}

func readHome(r *varint.Reader) home {
	return home{shard: r.UpTo(math.MaxInt32), region: varint.ReadString(r), founder: varint.ReadString(r)}
}
