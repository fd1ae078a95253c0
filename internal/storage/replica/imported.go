package replica

import "slices"

// An import may store the series of a pair's target as one more replica. That is a guess at who sent them: a lone ruler's series
// have the same target. So the guess counts only near another replica's samples, and hides nothing that was sent with no replica.

// Imported is the name of that replica. It sorts after usual names, so a sender wins a tie for the lead.
const Imported = "~import"

// withImported puts right the picks of a series that has an imported copy, and returns the other copies too.
func withImported(picks []pick, copies []*copyOf) (_ []pick, senders []*copyOf) {
	at := slices.IndexFunc(copies, func(c *copyOf) bool { return c.replica == Imported })
	if at < 0 {
		return picks, copies
	}
	imported, senders := copies[at], slices.Delete(slices.Clone(copies), at, at+1)
	standby := imported.witness().standby
	isAlone := func(t int64) bool {
		return !anyLive(senders, t-longestRound, t+backdate) && len(standby.between(t, t)) == 0
	}
	picks = slices.DeleteFunc(picks, func(p pick) bool { return isAlone(p.T) && (p.copy == nil || p.copy == imported) })
	var own []pick
	for _, s := range imported.withSpare().samples {
		if isAlone(s.T) {
			own = append(own, pick{Sample: s, copy: imported})
		}
	}
	return union(picks, own), senders
}
