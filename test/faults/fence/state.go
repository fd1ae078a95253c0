package main

const (
	maxOwners      = 3
	maxWrites      = 3
	maxCheckpoints = 2
	maxTimeouts    = 2

	epochs       = 1 + maxOwners // Epoch 0 has only the log's first manifest.
	maxManifests = 1 + maxCheckpoints + maxTimeouts
	open         = 255 // The end of an epoch that no manifest has fixed.
)

// writes is a set, with one bit for each write.
type writes uint8

// span is the segments of an epoch that are in the log.
type span struct{ from, to uint8 }

type manifest struct {
	exists bool
	gap    bool
	folder uint8 // The checkpoint, or 0.
	spans  [epochs]span
}

type folder struct {
	epoch   uint8 // 0 if it is absent.
	content writes
}

type kind uint8

const (
	claimKind kind = iota + 1
	manifestKind
	segmentKind
)

// object is a write to the bucket.
type object struct {
	kind          kind
	epoch, number uint8
	manifest      manifest
	write         writes
}

type bucket struct {
	claims    [epochs + 1]bool
	manifests [epochs][maxManifests]manifest
	segments  [epochs][maxWrites]writes
	folders   [1 + maxCheckpoints]folder
}

// deletions is those that are on their way.
type deletions struct {
	segments [epochs][maxWrites]bool
	folders  [1 + maxCheckpoints]bool
}

type state struct {
	bucket    bucket
	owners    [maxOwners]owner
	late      [maxTimeouts]object
	deletions deletions
	// used counts what has happened, against the model's size.
	used struct{ writes, checkpoints, timeouts, losses uint8 }

	// No node knows the rest, which serves the invariants.
	promised  writes         // Acknowledged, or shown to a reader.
	taken     [epochs]writes // By the epoch that took them.
	passed    writes         // Those without which a later epoch has answered.
	staleRead bool
}

func initial() (s state) {
	s.bucket.claims[0] = true
	s.bucket.manifests[0][0].exists = true
	return s
}

func (b *bucket) store(o object) {
	switch o.kind {
	case claimKind:
		b.claims[o.epoch] = true
	case manifestKind:
		b.manifests[o.epoch][o.number] = o.manifest
	case segmentKind:
		b.segments[o.epoch][o.number] = o.write
	}
}

func (b *bucket) newestClaim() (newest uint8) {
	for epoch, exists := range b.claims {
		if exists {
			newest = uint8(epoch)
		}
	}
	return newest
}

// newestManifest is the only one that anybody reads, so the model need not delete the others.
func (b *bucket) newestManifest() (newest manifest) {
	for epoch := range b.manifests {
		for _, m := range &b.manifests[epoch] {
			if m.exists {
				newest = m
			}
		}
	}
	return newest
}

// closed ends a manifest's open epoch at its highest segment.
func (b *bucket) closed(m manifest) manifest {
	for epoch, s := range m.spans {
		if s.to != open {
			continue
		}
		end := uint8(maxWrites)
		for end > s.from && b.segments[epoch][end-1] == 0 {
			end--
		}
		m.spans[epoch].to = end
	}
	return m
}

func (b *bucket) hasCheckpoint(m manifest) bool {
	return m.folder == 0 || b.folders[m.folder].epoch != 0
}

// replay returns the writes of a closed manifest up to the first missing segment, and a manifest that ends there.
func (b *bucket) replay(m manifest) (content writes, ended manifest, whole bool) {
	content = b.folders[m.folder].content
	for epoch, s := range m.spans {
		for number := s.from; number < s.to; number++ {
			if b.segments[epoch][number] == 0 {
				m.spans[epoch].to = number
				clear(m.spans[epoch+1:])
				return content, m, false
			}
			content |= b.segments[epoch][number]
		}
	}
	return content, m, true
}

// fault returns the invariant that a state breaks, or "". Most are about what a new owner would find.
func (m model) fault(s *state) string {
	newest := s.bucket.newestManifest()
	content, _, whole := s.bucket.replay(s.bucket.closed(newest))
	gap := newest.gap || !whole
	switch {
	case !s.bucket.hasCheckpoint(newest):
		return "the newest manifest's checkpoint is gone"
	case gap && s.used.losses == 0:
		return "the log has a gap, though the bucket has lost nothing"
	case s.promised&^content != 0 && !gap:
		return "the log lacks a write that was acknowledged or shown, and has no gap"
	case s.passed&content != 0:
		return "a write has appeared before answers that were given without it"
	case s.staleRead:
		return "a read lacks a write that was acknowledged or shown before it began"
	}
	return ""
}
