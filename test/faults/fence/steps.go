package main

// bug breaks one rule.
type bug string

const (
	lookBeforeWrite     bug = "look-before-write"
	readWithoutLook     bug = "read-without-look"
	twoWritesAtOnce     bug = "two-writes-at-once"
	listBeforeClaim     bug = "list-before-claim"
	epochLeftOpen       bug = "epoch-left-open"
	manifestWithoutLook bug = "manifest-without-look"
	deletingClaims      bug = "deleting-claims"
	deletingLaterEpochs bug = "deleting-later-epochs"
	deletingInDoubt     bug = "deleting-in-doubt"
	lossWithoutGap      bug = "loss-without-gap"
)

var bugs = []bug{
	lookBeforeWrite, readWithoutLook, twoWritesAtOnce, listBeforeClaim, epochLeftOpen,
	manifestWithoutLook, deletingClaims, deletingLaterEpochs, deletingInDoubt, lossWithoutGap,
}

// phase is what an owner does next.
type phase uint8

const (
	peeking phase = iota
	claiming
	readingManifest
	listing
	replaying
	writingManifest
	confirmingManifest
	serving
	writingSegment
	confirmingWrite
	confirmingRead
	stopped
)

type owner struct {
	phase               phase
	epoch               uint8
	segments, manifests uint8 // How many it has written.
	inForce, draft      manifest
	inDoubt             bool   // A manifest has timed out since the one in force.
	memory              writes // What it has applied.
	call                writes // The write in hand, or what the read in hand must show.
}

// emitter takes one possible step, and the state that it leads to.
type emitter func(who, what string, next state)

func (m model) steps(s state, emit emitter) {
	for i := range m.Owners {
		// The owners are alike, so they start in order.
		if i == 0 || s.owners[i-1].phase != peeking {
			t := turn{model: m, state: s, before: &s, name: "ABC"[i : i+1], emit: emit}
			t.owner = &t.owners[i]
			t.take()
		}
	}
	t := turn{model: m, state: s, before: &s, name: "The bucket", emit: emit}
	t.landLateRequests()
	t.loseSegments()
}

// turn tries the steps of one actor. Each changes state, and ends with did.
type turn struct {
	model
	state
	*owner
	before *state
	name   string
	emit   emitter
}

// did emits a step, and takes it back.
func (t *turn) did(what string) {
	t.emit(t.name, what, t.state)
	t.state = *t.before
}

func (t *turn) then(next phase, what string) {
	t.phase = next
	if next == stopped {
		*t.owner = owner{phase: stopped}
	}
	t.did(what)
}

func (t *turn) fenced() bool { return t.bucket.claims[t.epoch+1] }

func (t *turn) take() {
	looks := t.phase == confirmingManifest && t.Bug != manifestWithoutLook ||
		t.phase == confirmingWrite && t.Bug != lookBeforeWrite ||
		t.phase == confirmingRead && t.Bug != readWithoutLook
	if looks && t.fenced() {
		t.then(stopped, "sees the next claim")
		return
	}
	switch t.phase {
	case peeking:
		t.epoch = t.bucket.newestClaim() + 1
		if t.Bug == listBeforeClaim {
			t.draft = t.bucket.closed(t.bucket.newestManifest())
		}
		t.then(claiming, "finds the newest claim")
	case claiming:
		t.claim()
	case readingManifest:
		t.draft = t.bucket.newestManifest()
		t.then(listing, "reads the newest manifest")
	case listing:
		if t.Bug != epochLeftOpen {
			t.draft = t.bucket.closed(t.draft)
		}
		t.then(replaying, "lists the segments")
	case replaying:
		t.replay()
	case writingManifest:
		t.writeManifest()
	case confirmingManifest:
		t.inForce = t.draft
		t.inDoubt = false
		t.then(serving, "puts its manifest in force")
	case serving:
		t.serve()
	case writingSegment:
		t.writeSegment()
	case confirmingWrite:
		t.memory |= t.call
		t.answer("acknowledges the write")
	case confirmingRead:
		t.staleRead = t.call&^t.memory != 0 && !t.inForce.gap
		t.answer("answers the read")
	}
}

func (t *turn) mayTimeOut() bool { return t.used.timeouts < t.Timeouts }

func (t *turn) timeOut(o object) {
	t.late[t.used.timeouts] = o
	t.used.timeouts++
}

func (t *turn) claim() {
	claim := object{kind: claimKind, epoch: t.epoch}
	if t.mayTimeOut() {
		t.timeOut(claim)
		t.then(stopped, "times out on its claim")
	}
	if t.bucket.claims[t.epoch] {
		t.then(stopped, "finds the claim taken")
		return
	}
	t.bucket.store(claim)
	next := readingManifest
	if t.Bug == listBeforeClaim {
		next = replaying
	}
	t.then(next, "claims the next epoch")
}

func (t *turn) replay() {
	if !t.bucket.hasCheckpoint(t.draft) {
		t.then(stopped, "cannot load the checkpoint")
		return
	}
	content, ended, whole := t.bucket.replay(t.bucket.closed(t.draft))
	t.memory = content
	if !whole {
		t.draft = ended
		t.draft.gap = t.Bug != lossWithoutGap
	}
	t.draft.spans[t.epoch].to = open
	t.then(writingManifest, "replays the log")
}

func (t *turn) writeManifest() {
	sent := object{kind: manifestKind, epoch: t.epoch, number: t.manifests, manifest: t.draft}
	if t.mayTimeOut() {
		t.timeOut(sent)
		t.manifests++
		t.inDoubt = true
		next := serving
		if !t.inForce.exists {
			next = stopped
		}
		t.then(next, "times out on a manifest")
	}
	t.bucket.store(sent)
	t.manifests++
	t.then(confirmingManifest, "writes a manifest")
}

func (t *turn) serve() {
	if t.used.writes < t.Writes && (t.Bug != lookBeforeWrite || !t.fenced()) {
		t.call = 1 << t.used.writes
		t.used.writes++
		t.taken[t.epoch] |= t.call
		t.then(writingSegment, "takes a write")
	}

	t.call = t.promised
	t.then(confirmingRead, "takes a read")

	if t.used.checkpoints < t.Checkpoints {
		t.used.checkpoints++
		t.draft = manifest{exists: true, gap: t.inForce.gap, folder: t.used.checkpoints}
		t.draft.spans[t.epoch] = span{from: t.segments, to: open}
		t.bucket.folders[t.draft.folder] = folder{epoch: t.epoch, content: t.memory}
		t.then(writingManifest, "stores a checkpoint")
	}

	if t.inDoubt && t.Bug != deletingInDoubt {
		t.draft = t.inForce
		t.then(writingManifest, "supersedes the manifest in doubt")
	} else {
		t.sweep()
	}
}

func (t *turn) writeSegment() {
	sent := object{kind: segmentKind, epoch: t.epoch, number: t.segments, write: t.call}
	if t.mayTimeOut() {
		t.timeOut(sent)
		next := writingSegment
		if t.Bug == twoWritesAtOnce {
			t.segments++
			next = serving
		}
		t.then(next, "times out on a segment")
	}
	t.bucket.store(sent)
	t.segments++
	t.then(confirmingWrite, "writes a segment")
}

func (t *turn) answer(what string) {
	t.promised |= t.memory
	for _, earlier := range t.taken[:t.epoch] {
		t.passed |= earlier &^ t.memory
	}
	t.call = 0
	t.then(serving, what)
}

func (t *turn) sweep() {
	last := t.epoch
	if t.Bug == deletingLaterEpochs {
		last = epochs - 1
	}
	for epoch, needed := range t.inForce.spans[:last+1] {
		for number := range uint8(maxWrites) {
			if t.bucket.segments[epoch][number] != 0 && (number < needed.from || number >= needed.to) {
				t.deletions.segments[epoch][number] = true
			}
		}
	}
	for number, f := range t.bucket.folders {
		if f.epoch != 0 && f.epoch <= last && uint8(number) != t.inForce.folder {
			t.deletions.folders[number] = true
		}
	}
	if t.Bug == deletingClaims {
		clear(t.bucket.claims[:t.epoch])
	}
	t.did("asks to delete what it does not need")
}

func (t *turn) landLateRequests() {
	for i, sent := range t.late {
		if sent.kind != 0 {
			t.bucket.store(sent)
			t.late[i] = object{}
			t.did("stores a write that had timed out")
		}
	}
	for epoch := range epochs {
		for number, asked := range t.deletions.segments[epoch] {
			if asked {
				t.deletions.segments[epoch][number] = false
				t.bucket.segments[epoch][number] = 0
				t.did("deletes a segment")
			}
		}
	}
	for number, asked := range t.deletions.folders {
		if asked {
			t.deletions.folders[number] = false
			t.bucket.folders[number] = folder{}
			t.did("deletes a checkpoint")
		}
	}
}

// loseSegments spares the last of an epoch. Only a position can show that loss, and the model has none.
func (t *turn) loseSegments() {
	for epoch, segments := range t.bucket.segments {
		for number := range maxWrites - 1 {
			if t.used.losses < t.Losses && segments[number] != 0 && segments[number+1] != 0 {
				t.used.losses++
				t.bucket.segments[epoch][number] = 0
				t.did("loses a segment")
			}
		}
	}
}
