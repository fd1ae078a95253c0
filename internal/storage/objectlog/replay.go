package objectlog

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// fetched is the outcome of reading a segment.
type fetched struct {
	name    name
	key     string
	object  []byte
	segment *segment
	err     error
}

// fetchSegment reads the first copy of a segment that is whole. It asks twice before it gives the segment up.
func fetchSegment(ctx context.Context, objects bucket.Bucket, copies segmentCopies) fetched {
	result := fetchAnyCopy(ctx, objects, copies)
	if !isLost(result.err) {
		return result
	}
	await.Sleep(ctx, 4*firstPause)
	return fetchAnyCopy(ctx, objects, copies)
}

func fetchAnyCopy(ctx context.Context, objects bucket.Bucket, copies segmentCopies) fetched {
	var result fetched
	for _, key := range copies.keys {
		result = fetched{name: copies.name, key: key}
		result.object, result.err = read(ctx, objects, key)
		if result.err == nil {
			result.segment, result.err = decodeSegment(result.object)
		}
		if !isLost(result.err) {
			break
		}
	}
	return result
}

// fetchSegments yields segments in order, and reads ahead.
func fetchSegments(ctx context.Context, objects bucket.Bucket, segments segmentKeys) iter.Seq[fetched] {
	return func(yield func(fetched) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		var ahead []chan fetched
		for unread := segments; len(unread) > 0 || len(ahead) > 0; ahead = ahead[1:] {
			for ; len(unread) > 0 && len(ahead) < parallelRequests; unread = unread[1:] {
				copies, result := unread[0], make(chan fetched, 1)
				readers.Go(func() { result <- fetchSegment(ctx, objects, copies) })
				ahead = append(ahead, result)
			}
			if !yield(<-ahead[0]) {
				return
			}
		}
	}
}

// replayer follows a log from a manifest's checkpoint to its end.
type replayer struct {
	manifest *manifest
	// visit gets each segment. The start of an epoch has no key. The first segment may begin before the checkpoint.
	visit func(fetched) error

	// last is the last record of the unbroken log so far.
	last RecordID
	// damage says why the log ends at last though it should go on, or is empty.
	damage string
	// stranded is the segments from the damage on.
	stranded segmentKeys
}

// replay visits the log's segments, up to the first that is missing or damaged. It fails only if it cannot tell.
func replay(ctx context.Context, objects bucket.Bucket, m *manifest, listed segmentKeys, visit func(fetched) error) (*replayer, error) {
	r := &replayer{manifest: m, visit: visit, last: m.Base, stranded: listed.filter(m.hasSegment)}
	err := r.visitEpochStarts()
	if err != nil {
		return nil, err
	}
	for next := range fetchSegments(ctx, objects, r.stranded) {
		if next.err != nil && !isLost(next.err) {
			return nil, fmt.Errorf("%s: %w", next.key, next.err)
		}
		r.damage = r.checkFollows(next)
		if r.damage != "" {
			break
		}
		err := visit(next)
		if err != nil {
			return nil, err
		}
		r.last = next.segment.last()
		r.stranded = r.stranded[1:]
		err = r.visitEpochStarts()
		if err != nil {
			return nil, err
		}
	}
	if r.damage == "" && r.last.Seq < m.Head.Seq {
		r.damage = fmt.Sprintf("the segment with record %d is missing", r.last.Seq+1)
	}
	later := listed.filter(func(n name) bool { return n.Epoch > m.Name.Epoch })
	if r.damage == "" && len(later) > 0 {
		r.damage = fmt.Sprintf("the manifest of epoch %d is missing", later.lastEpoch())
	}
	r.stranded = append(r.stranded, later...)
	return r, nil
}

// checkFollows says why a segment does not continue the log, or returns "".
func (r *replayer) checkFollows(next fetched) string {
	if next.name.Number > r.last.Seq+1 {
		return fmt.Sprintf("records %d to %d are missing", r.last.Seq+1, next.name.Number-1)
	}
	if next.err != nil {
		return fmt.Sprintf("%s is damaged", next.key)
	}
	s := next.segment
	holdsCheckpoint := r.last == r.manifest.Base && s.digest == r.last.Digest
	follows := s.first == r.last.Seq+1 && s.previous == r.last.Digest
	if !holdsCheckpoint && !follows {
		return fmt.Sprintf("%s is from another copy of the log", next.key)
	}
	return ""
}

// visitEpochStarts visits the epochs that start right after the last record.
func (r *replayer) visitEpochStarts() error {
	for _, start := range r.manifest.Epochs[r.manifest.epochIndex(r.last.Seq)+1:] {
		if start.ID.Seq != r.last.Seq+1 {
			break
		}
		err := r.visit(fetched{segment: r.manifest.startSegment(start)})
		if err != nil {
			return err
		}
		r.last = start.ID
	}
	return nil
}
