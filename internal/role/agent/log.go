package agent

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	segmentPrefix = "log-"
	// droppedPrefix begins the name of an empty file, which a full disk still has room for. See writeLog.drop.
	droppedPrefix = "dropped-"
	// segmentSize bounds what is read into memory at once, give or take a batch.
	segmentSize = 4 << 20
)

// writeLog holds recent batches, in segment files. It is safe for concurrent use.
type writeLog struct {
	disk Disk
	gate await.Gate
	// segments are oldest first. Only the last is appended to, and only while it is open.
	segments []segment
	// open is false at first and after any failure, so no record ever follows a torn one.
	open bool
	next uint64
	// dropped has the last position of each drop that no checkpoint has made up for.
	dropped []plan.Position
}

type segment struct {
	name string
	size int
	// newest is the last batch that has a record here.
	newest uint64
	// position is that of its last marker.
	position plan.Position
}

func (s *segment) mark(markers []rawclient.Marker) {
	if len(markers) > 0 {
		s.position = markers[len(markers)-1].Position
	}
}

// logged is a batch as the log has it.
type logged struct {
	number   uint64
	series   []rawclient.Series
	markers  []rawclient.Marker
	decided  bool
	refusals []rawclient.Refusal
	// unconfirmed means that it was not acknowledged, unless it is decided.
	unconfirmed bool
}

func openLog(disk Disk) (*writeLog, error) {
	names, err := disk.List()
	l := &writeLog{disk: disk, gate: await.NewGate(1)}
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, segmentPrefix)
		if number, err := strconv.ParseUint(digits, 16, 64); ok && err == nil {
			l.segments = append(l.segments, segment{name: name})
			l.next = number + 1
		}
		digits, ok = strings.CutPrefix(name, droppedPrefix)
		if position, err := strconv.ParseInt(digits, 16, 64); ok && err == nil {
			l.dropped = append(l.dropped, plan.Position(position))
		}
	}
	return l, err
}

// append adds a record. One that names markers or opens a batch is synced. A deciding one is not:
// without it the batch is merely forwarded again. But that could store what a sender was told is refused, so refusals are synced.
// So is the decision on an unconfirmed batch, which a restart might give up though its sender's retry was acknowledged.
func (l *writeLog) append(r record) error {
	l.gate.MustEnter()
	defer l.gate.Leave()
	var data []byte
	// A batch's records stay in one segment if they can, so that the next batch's sync covers its decision.
	starts := !l.open || r.Opens && l.segments[len(l.segments)-1].size >= segmentSize
	if starts {
		data = []byte(header)
	}
	data, err := appendFrame(data, r)
	if err != nil {
		return err
	}
	if starts {
		l.segments = append(l.segments, segment{name: fmt.Sprintf("%s%016x", segmentPrefix, l.next)})
		l.next++
	}
	last := &l.segments[len(l.segments)-1]
	last.size, last.newest = last.size+len(data), r.Batch
	if err = l.disk.Append(last.name, data); err == nil && (!r.Decides || len(r.Refusals) > 0 || r.Unconfirmed) {
		err = l.disk.Sync(last.name)
	}
	if err == nil {
		last.mark(r.Markers)
	}
	// A disk that stays full must not gain a file for each refused write.
	if l.open = err == nil; !l.open && starts && l.disk.Remove(last.name) == nil {
		l.segments = l.segments[:len(l.segments)-1]
	}
	return err
}

// read passes each batch to visit, oldest first, and reports whether any part of the log was unreadable.
// It must not run beside append.
func (l *writeLog) read(visit func(logged) error) (damaged bool, err error) {
	l.gate.MustEnter()
	defer l.gate.Leave()
	var current *logged
	flush := func() error {
		if current == nil {
			return nil
		}
		batch := *current
		current = nil
		return visit(batch)
	}
	for i := range l.segments {
		s := &l.segments[i]
		file, err := l.disk.Read(s.name)
		records, damage := readFrames[record](file)
		s.size, damaged = len(file), damaged || err != nil || damage != nil
		for _, r := range records {
			s.newest = max(s.newest, r.Batch)
			s.mark(r.Markers)
			if r.Opens {
				if err := flush(); err != nil {
					return damaged, err
				}
				series, err := remotewrite.Decode(r.Series)
				if err != nil {
					damaged = true
					continue
				}
				current = &logged{number: r.Batch, series: slices.DeleteFunc(series, isEmpty)}
			}
			if current != nil && current.number == r.Batch {
				if len(r.Markers) > 0 { // Positions rise, but for those that were withdrawn.
					current.markers = slices.DeleteFunc(current.markers, func(m rawclient.Marker) bool { return m.Position >= r.Markers[0].Position })
				}
				current.markers = append(current.markers, r.Markers...)
				current.decided, current.refusals = r.Decides, r.Refusals
				current.unconfirmed = current.unconfirmed || r.Unconfirmed
			}
		}
	}
	return damaged, flush()
}

func droppedName(position plan.Position) string {
	return fmt.Sprintf("%s%016x", droppedPrefix, int64(position))
}

// truncate deletes the batches up to through, which the sample store has synced.
func (l *writeLog) truncate(through uint64) error {
	l.gate.MustEnter()
	defer l.gate.Leave()
	l.dropped = slices.DeleteFunc(l.dropped, func(p plan.Position) bool { return l.disk.Remove(droppedName(p)) == nil })
	return l.remove(through)
}

// drop is truncate for batches that the sample store has not synced.
// It first records their last position. If the raw store loses them too, nothing else shows that they were acknowledged.
func (l *writeLog) drop(through uint64) error {
	l.gate.MustEnter()
	defer l.gate.Leave()
	var position plan.Position
	for _, s := range l.segments {
		if s.newest <= through {
			position = max(position, s.position)
		}
	}
	if position > 0 && !slices.Contains(l.dropped, position) {
		if err := l.disk.Create(droppedName(position)); err != nil {
			return err
		}
		l.dropped = append(l.dropped, position)
	}
	return l.remove(through)
}

// remove deletes the segments that hold no batch after through. The caller holds the gate.
// Later records go to a new segment, so that the next call can delete this one.
func (l *writeLog) remove(through uint64) error {
	var failed error
	// No later batch will sync this segment's last decision. Without it a restart would forward that batch again,
	// after later ones, and the raw store might then take samples that the sender was told it had refused.
	if n := len(l.segments); l.open && l.segments[n-1].newest > through {
		failed = l.disk.Sync(l.segments[n-1].name)
	}
	l.open = false
	l.segments = slices.DeleteFunc(l.segments, func(s segment) bool {
		if s.newest > through {
			return false
		}
		err := l.disk.Remove(s.name)
		failed = errors.Join(failed, err)
		return err == nil
	})
	return failed
}
