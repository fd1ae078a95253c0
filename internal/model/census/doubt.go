package census

// Doubt says in which ways a count may be wrong. Its zero value is a count that is sure.
type Doubt uint8

// A count may have any of these.
const (
	// Outdated is for a count from before sources may have stopped, and Incomplete for one that may lack silent sources. Both may be too low.
	Outdated Doubt = 1 << iota
	Incomplete
	// Unconfirmed is for a count with suspects that nobody could confirm. It may only be too high.
	Unconfirmed
)

// MayBeTooLow reports whether an answer may lack sources that its count leaves out.
func (d Doubt) MayBeTooLow() bool { return d&(Outdated|Incomplete) != 0 }

// Warning returns what an answer says if its count may be too low.
func (d Doubt) Warning() string {
	why := "it is not yet known how some sources ended"
	if d&Outdated != 0 {
		why = "no recent count could be taken"
	}
	return "Terrace: sources_behind and sources_silent may be too low, since " + why + ". So this answer may lack hosts, or a region, that it does not name."
}

// TooHighInfo is what an answer says if its count may only be too high.
const TooHighInfo = "Terrace: sources_behind and sources_silent may be too high, since some sources could not be confirmed in time."

// Doubt returns that of every count by c.
func (c *Census) Doubt() Doubt { return c.doubt }

func (r Report) doubt() (doubt Doubt) {
	if r.Searching && !r.Continued {
		doubt |= Incomplete
	}
	if r.Searching || r.Overdue.Unlisted.Sources > 0 {
		doubt |= Unconfirmed
	}
	return doubt
}
