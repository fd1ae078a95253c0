package samplelog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// A source takes memory on its raw node and on its shard's aggregator, and keeps some of it long after it has ended. So a flood
// must never be given all of either room. Any writer may fill openShare at once. From then on slowShare more is let out
// over the time of the retention, most of it early. A source that keeps asking may use waitingShare beyond that, and all
// of it after fullWait, so it passes any flood whose names are shorter-lived. The rest is only for writers of few sources, such as a host's own agent.
const (
	openShare, slowShare, waitingShare = 0.7, 0.1, 0.05
	fullWait                           = time.Hour
	fewFounded                         = 100
)

// SetRoom limits the sources of one of the log's shards.
func (l *Log) SetRoom(room header.Room) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.placement.bytes[room.Shard] > 0 {
		l.rooms[room.Shard] = room
	}
}

// wholeNode stands for a shard in the raw node's own room.
const wholeNode = -1

// lackOfRoom returns why a writer may not add a source, or nil.
func (l *Log) lackOfRoom(writer header.Writer, name plan.Source) *limitViolation {
	minShards := l.minShards(writer.Region)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.mayFill(writer, name, wholeNode, l.resources.tablesFilled()) {
		return newViolation(cardinality.Writer, writer.ID, "the source %.200q is new, and the raw node is at its limit of sources; send fewer, or raise its --max-memory", name)
	}
	shard := l.placement.choose(writer, minShards).shard
	room, limited := l.rooms[shard]
	if !limited || l.mayFill(writer, name, shard, l.filledWith(name, room)) {
		return nil
	}
	return newViolation(cardinality.Writer, writer.ID,
		"the source %.200q is new, and the sources of shard %d have their share of the memory ceiling of %.200s; send fewer, or raise its --max-memory",
		name, shard, room.Aggregator)
}

// recountEvery spaces the searches of the whole table for the sources that aggregators no longer list.
const recountEvery = time.Minute

// filledWith returns the fraction of a shard's room that is taken once it has another source. It must be called with l.mu held.
func (l *Log) filledWith(name plan.Source, room header.Room) float64 {
	p := l.placement
	bytes := p.bytes[room.Shard] + header.SourceBytes(name)
	if float64(bytes) <= openShare*float64(room.Bytes) {
		return float64(bytes) / float64(room.Bytes)
	}
	if _, counted := p.unlisted[room.Shard]; !counted || time.Since(p.recounted) >= recountEvery {
		l.countUnlisted()
	}
	return float64(bytes-p.unlisted[room.Shard]) / float64(room.Bytes)
}

// countUnlisted must be called with l.mu held. It goes by packed sources alone, as all are that have been idle for so long.
func (l *Log) countUnlisted() {
	p := l.placement
	p.unlisted, p.recounted = map[int]int64{}, time.Now()
	for shard := range l.rooms {
		p.unlisted[shard] = 0
	}
	for name, src := range l.state.sources.packed.all() {
		listedFor := l.rooms[int(src.shard)].ListedFor
		if listedFor > 0 && !src.shape.foundedByImport && src.outline().lastHeard() < p.recounted.UnixMilli()-listedFor {
			p.unlisted[int(src.shard)] += header.SourceBytes(name)
		}
	}
}

// mayFill reports whether a writer may take a room to some fraction of its size. It must be called with l.mu held.
func (l *Log) mayFill(writer header.Writer, name plan.Source, shard int, filled float64) bool {
	p := l.placement
	if filled <= openShare {
		delete(p.crowdedSince, shard)
		return true
	}
	now := time.Now().UnixMilli()
	if p.crowdedSince[shard] == 0 {
		p.crowdedSince[shard] = cmp.Or(l.state.arrivalOf(shard, openShare/filled), now)
	}
	elapsed := float64(now-p.crowdedSince[shard]) / float64(cmp.Or(l.state.Retention, plan.DefaultRetention))
	allowed := openShare + slowShare*math.Sqrt(min(max(elapsed, 0), 1))
	waited := l.resources.waiting.note(name)
	allowed += waitingShare * math.Sqrt(min(waited.Seconds()/fullWait.Seconds(), 1))
	if p.founded[founder{writer.ID, writer.Region}] < fewFounded {
		allowed += 1 - openShare - slowShare - waitingShare
	}
	return filled <= allowed
}

// arrivalOf returns the time by which some fraction of a shard's sources had come, or 0 if it has none.
func (s *state) arrivalOf(shard int, fraction float64) int64 {
	var times []int64
	for _, src := range s.sources.unpacked() {
		if shard == wholeNode || src.home.shard == shard {
			times = append(times, src.first.Time)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[min(int(fraction*float64(len(times))), len(times)-1)]
}
