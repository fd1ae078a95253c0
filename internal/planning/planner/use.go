package planner

import "slices"

// Shares has a part of one generation's room, for each resource of each tier.
type Shares [len(tiers)]usage

// Even returns the same part of everything.
func Even(part float64) Shares {
	return Shares{}.with(Shares{}, func(_, _ float64) float64 { return part })
}

func (s Shares) with(o Shares, combine func(a, b float64) float64) Shares {
	for tier := range s {
		for r := range s[tier] {
			s[tier][r] = combine(s[tier][r], o[tier][r])
		}
	}
	return s
}

// Plus returns the sum of two shares.
func (s Shares) Plus(o Shares) Shares { return s.with(o, func(a, b float64) float64 { return a + b }) }

// AtLeast returns the larger of two shares of each resource.
func (s Shares) AtLeast(o Shares) Shares {
	return s.with(o, func(a, b float64) float64 { return max(a, b) })
}

// Most returns the largest share.
func (s Shares) Most() (most float64) {
	for _, tier := range s {
		most = max(most, slices.Max(tier[:]))
	}
	return most
}

// Fit reports whether no share is more than the whole.
func (s Shares) Fit() bool { return s.Most() <= 1+epsilon }

// leftOf returns what remains of a tier's room once s is taken.
func (s Shares) leftOf(tier int, room usage) usage {
	for r := range room {
		room[r] *= max(0, 1-s[tier][r])
	}
	return room
}

// Use is what a plan takes. That of two plans' queries together is at most the sum of theirs, since they can only share summaries.
type Use struct {
	// All is that of all its summaries, and Large that of those which are too large to be crowded out.
	All, Large Shares
}

// Plus returns the sum of two uses.
func (u Use) Plus(o Use) Use { return Use{u.All.Plus(o.All), u.Large.Plus(o.Large)} }

// Admissible reports whether a plan with this use fits, if need be by leaving small queries to raw.
func (u Use) Admissible() bool {
	return u.All.with(u.Large, func(all, large float64) float64 { return min(all, large/largeShare) }).Fit()
}

// use returns what the search has taken of the whole room, whatever other plans have of that, and the part of each summary.
func (s *search) use(all []*chosen) (u Use, each []Shares) {
	alone := s.topology
	alone.Taken = Shares{}
	room := Shares(roomOf(&alone, nil).of)
	partOf := func(taken, room float64) float64 { return max(taken, 0) / max(room, epsilon) }
	u.All = Shares(s.used).with(room, partOf)
	for _, k := range all {
		part := Shares(s.takes(k.candidate)).with(room, partOf)
		each = append(each, part)
		if part.Most() > smallShare {
			u.Large = u.Large.Plus(part)
		}
	}
	return u, each
}
