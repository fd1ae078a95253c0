package pull

// entryQueue has entries in the order in which they landed. Its links are in the entries, which spares each an allocation.
type entryQueue struct{ oldest, newest *entry }

func (q *entryQueue) push(e *entry) {
	e.queued = true
	q.join(q.newest, e)
	q.join(e, nil)
}

// remove clears the entry's links, since a caller that still reads its result must not keep the others alive.
func (q *entryQueue) remove(e *entry) {
	q.join(e.older, e.newer)
	e.older, e.newer = nil, nil
}

// replace gives an entry's place to another.
func (q *entryQueue) replace(e, by *entry) {
	q.join(e.older, by)
	q.join(by, e.newer)
	e.older, e.newer = nil, nil
}

// join makes two entries neighbours. Nil stands for the queue's end.
func (q *entryQueue) join(older, newer *entry) {
	if older == nil {
		q.oldest = newer
	} else {
		older.newer = newer
	}
	if newer == nil {
		q.newest = older
	} else {
		newer.older = older
	}
}
