package fleet

import "time"

// A day of a large fleet is more than a test can load, so a host's older scrapes may be thinned. They keep every pod
// and every metric. They have one route of each pod, one processor, one value of the first label of a team's metrics,
// and as few scrapes as leave two in every minute.
const thinInterval = 30 * time.Second

// neverFull is the first whole scrape of a host that has sent only thinned ones.
const neverFull = 1 << 40

// Recorded returns a host as it was sent.
func (m Model) Recorded(r *HostRecord) *Host {
	h := m.Host(r.Host)
	h.full = r.Full
	return h
}

// thinnedOut reports whether thinning leaves out the whole scrape.
func (h *Host) thinnedOut(scrape int64) bool {
	return scrape < h.full && scrape%(thinInterval.Milliseconds()/h.Interval) != 0
}
