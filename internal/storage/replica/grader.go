package replica

import (
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Grader finds the rounds of a source that have come only in part, because one of a sender's queues is late or was lost.
// A read of one metric cannot see that, so the log's owner, which sees every write, stores it as grades.
//
// A round is short if it lacks a series that was last sampled together with others which it has, and another replica
// has gone on with that series. So neither a series that ends nor one of a slower schedule makes a round short.
// A round is short too if it has a classic histogram with fewer buckets than another replica's.
//
// A grader is a cache. Recall reads from the store what it has not seen of a target.
// The zero value is empty.
type Grader struct {
	// accounts are by their targets' keys, and then by replica.
	accounts map[string]map[string]*account
	// newest is the time of the newest sample, and sweptAt what that was when silent replicas were last dropped.
	newest, sweptAt int64
	bytes           int64
	keys            keyer
}

// keyer makes the keys and hashes of copies. Its zero value is ready.
type keyer struct{ buffer []byte }

// targetOf returns the key of a copy's target, which is valid until the next call.
func (k *keyer) targetOf(stored labels.Labels) []byte {
	k.buffer = stored.BytesWithLabels(k.buffer, targetLabels(stored)...)
	return k.buffer
}

func (k *keyer) arrivalOf(stored labels.Labels, sent samples) arrival {
	k.buffer = stored.BytesWithoutLabels(k.buffer, Label)
	one := arrival{series: xxhash.Sum64(k.buffer), isUp: stored.Get(model.MetricNameLabel) == upName, samples: sent}
	if stored.Has(BucketLabel) {
		k.buffer = stored.BytesWithoutLabels(k.buffer, Label, BucketLabel)
		one.histogram = xxhash.Sum64(k.buffer)
	}
	return one
}

// Bytes returns about how much memory the grader takes. A nil grader takes none.
func (g *Grader) Bytes() int64 {
	if g == nil {
		return 0
	}
	return g.bytes
}

// Grade takes in the new samples of a write, and returns the grades to store with them. Each series' samples must rise in time.
func (g *Grader) Grade(kept []series.Series) (grades []series.Series) {
	for _, target := range g.group(kept) {
		for a, sent := range target.sent {
			a.forgetAbandoned()
			a.takeIn(sent)
		}
		for a, sent := range target.sent {
			a.findHoles(sent, target.accounts)
			a.expectBuckets(sent, target.accounts)
			if len(target.accounts) <= mostVoters {
				a.noteGaps(sent, target.accounts)
				a.announce(sent, target.accounts)
				a.expectAwaited(sent, target.accounts)
				grades = append(grades, a.timetablesOf(sent, target.accounts)...)
				for _, other := range target.accounts {
					if other != a {
						other.noteAbsences(sent)
						other.judgeGaps(sent)
					}
				}
			}
		}
		newest := int64(math.MinInt64)
		for _, a := range target.accounts {
			newest = max(newest, a.newest)
		}
		for _, a := range target.accounts {
			if len(target.accounts) <= mostVoters {
				a.findLate(target.accounts)
			}
			grades = append(grades, a.settle(newest)...)
			a.forgetRounds()
			g.newest = max(g.newest, a.newest)
			g.bytes += a.recount()
		}
	}
	g.sweep()
	return grades
}

// posting is what a write has of one target.
type posting struct {
	accounts map[string]*account
	sent     map[*account][]arrival
}

// arrival is the new samples of one copy.
type arrival struct {
	// series is a hash of its labels, which is the same for all replicas.
	series uint64
	// histogram is such a hash of its classic histogram, or 0 if it is no bucket.
	histogram uint64
	isUp      bool
	samples   []series.Sample
	// before is the series' state before those.
	before entry
}

// group sorts a write's copies by target and replica, and opens the accounts that are lacking.
func (g *Grader) group(kept []series.Series) map[string]*posting {
	postings := map[string]*posting{}
	for _, s := range kept {
		if !IsCopy(s.Labels) || IsBeat(s.Labels) {
			continue
		}
		key := g.keys.targetOf(s.Labels)
		p := postings[string(key)]
		if p == nil {
			p = &posting{accounts: g.accountsOf(string(key)), sent: map[*account][]arrival{}}
			postings[string(key)] = p
		}
		// Markers have no beats, and so bring no recall. An account that they opened would pass for one that needs none.
		if p.accounts[s.Labels.Get(Label)] == nil && !slices.ContainsFunc(s.Samples, isLive) {
			continue
		}
		a := p.accountOf(s.Labels)
		p.sent[a] = append(p.sent[a], g.keys.arrivalOf(s.Labels, s.Samples))
	}
	return postings
}

func (g *Grader) accountsOf(target string) map[string]*account {
	if g.accounts == nil {
		g.accounts = map[string]map[string]*account{}
	}
	if g.accounts[target] == nil {
		g.accounts[target] = map[string]*account{}
	}
	return g.accounts[target]
}

func (p *posting) accountOf(stored labels.Labels) *account {
	a := p.accounts[stored.Get(Label)]
	if a == nil {
		a = newAccount(beatsOf(stored))
		p.accounts[a.beats.Get(Label)] = a
	}
	return a
}

// sweep drops, once in each longest round, the replicas that have been silent for two.
func (g *Grader) sweep() {
	if g.newest-g.sweptAt < longestRound {
		return
	}
	g.sweptAt = g.newest
	maps.DeleteFunc(g.accounts, func(_ string, accounts map[string]*account) bool {
		maps.DeleteFunc(accounts, func(_ string, a *account) bool {
			isSilent := a.newest < g.newest-remembered
			if isSilent {
				g.bytes -= a.bytes
			}
			return isSilent
		})
		return len(accounts) == 0
	})
}
