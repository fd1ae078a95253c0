package replica

// This file has the scraped series that a replica has never sent, and another has. They may be in a queue that is late,
// with no series that it sent before. Or the replicas' settings differ, and then the other's scrapes are the fuller ones.
//
// A recorded series is not awaited, since a server that restarts records labels that are gone.

// announce tells the other replicas of the series that begin in a write. A replica that begins to scrape is told of all.
// Buckets have their own rule, in expectBuckets.
func (a *account) announce(sent []arrival, all map[string]*account) {
	for _, one := range sent {
		if one.before.turn != (turn{}) || one.histogram != 0 || len(one.samples) == 0 {
			continue
		}
		beginsToScrape := one.isUp && !a.scrapes
		a.scrapes = a.scrapes || one.isUp
		for _, other := range all {
			if other == a {
				continue
			}
			other.await(one.series, one.samples[0].T)
			if beginsToScrape {
				a.awaitAllOf(other)
			}
		}
	}
}

func (a *account) awaitAllOf(other *account) {
	for hash, e := range other.series {
		if e.histogram == 0 && !e.isAwaited {
			a.await(hash, e.last)
		}
	}
}

// await notes a series that another replica had at a time, if this one lacks it.
func (a *account) await(hash uint64, t int64) {
	_, isKnown := a.series[hash]
	if _, isAwaited := a.awaited[hash]; a.scrapes && !isKnown && !isAwaited {
		a.awaited[hash] = t
	}
}

// expectAwaited has the replica owe the awaited series of each scrape in a write, from its first success after they began.
func (a *account) expectAwaited(sent []arrival, all map[string]*account) {
	for _, up := range sent {
		if !up.isUp {
			continue
		}
		for hash, began := range a.awaited {
			e, isKnown := a.series[hash]
			isLive, isOfScrape := a.findElsewhere(hash, up.series, all)
			switch {
			case isKnown && !e.isAwaited:
				delete(a.awaited, hash)
			case !isLive:
				delete(a.awaited, hash)
				if isKnown && e.owedUntil == 0 {
					a.remove(hash, e)
				}
			case !isKnown && isOfScrape:
				if at, found := up.turnBeforeSuccess(began); found {
					a.add(hash, entry{turn: at, isAwaited: true})
				}
			}
		}
	}
}

// findElsewhere reports whether another replica sends a series, and whether it does so together with an `up` series.
func (a *account) findElsewhere(hash, up uint64, all map[string]*account) (isLive, isOfScrape bool) {
	for _, other := range all {
		e, isKnown := other.series[hash]
		if other == a || !isKnown || e.isAwaited {
			continue
		}
		isLive = true
		isOfScrape = isOfScrape || e.isBeside(other.series[up])
	}
	return isLive, isOfScrape
}

// turnBeforeSuccess returns the turn that an `up` series had just before its first successful scrape after a time.
func (one arrival) turnBeforeSuccess(t int64) (_ turn, found bool) {
	at := one.before
	for _, s := range one.samples {
		if at.turn != (turn{}) && s.T > t && isLive(s) && !isFailure(s) {
			return at.turn, true
		}
		at = at.after(s)
	}
	return turn{}, false
}

// provenFrom returns the time that another replica must have sampled a series past, for a round that lacks it to be short.
// An awaited series must outlast a lag and a further round, since a healthy replica may see it that much later.
func (e entry) provenFrom(due int64) int64 {
	if e.isAwaited {
		return due + max(lag, e.interval+1)
	}
	return due
}

// awaitNewcomers is announce and expectAwaited for all that a recall has read.
func (r *recall) awaitNewcomers(a *account) {
	own := r.histories[a]
	a.scrapes = len(own.ups) > 0
	for _, other := range r.accounts {
		for hash, e := range other.series {
			began, isSent := r.histories[other].began[hash]
			if ended, hasSent := own.latest[hash]; isSent && e.histogram == 0 && (!hasSent || ended < began) {
				a.await(hash, began)
			}
		}
	}
	a.expectAwaited(own.ups, r.accounts)
}
