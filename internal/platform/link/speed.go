package link

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// A link is fast if it carries a graph's JSON sooner than a client could inflate it. Nothing but sending shows that,
// so a large response starts uncompressed, as a trial. A client that keeps failing its trials gets them ever more rarely.
const (
	// fastKilobyte is the time of a thousand bytes at 2.5 Gbit/s, which is about how fast Go's gzip gives out a graph.
	fastKilobyte = 3200 * time.Nanosecond
	// grace is how far a trial may fall behind that pace, while the client's thread wakes. A client that passed its
	// last long trial gets trustedGrace, since one that is only busy for a moment would pay for it by inflating.
	grace, trustedGrace = 2 * time.Millisecond, 15 * time.Millisecond
	// longTrial is more than a slow link can take within grace, with its buffers.
	longTrial = 1 << 20
	// far is a round trip over which the congestion window, and not the line, sets the pace.
	far = 2 * time.Millisecond
	// trialBuffer is asked for as the send buffer, and Linux doubles it. That fills any near link. By default the kernel and
	// the queues on the way take megabytes before a write waits, and a slow link would have to carry them all.
	trialBuffer = 192 << 10
	// restedBytes is how many bytes of a failed trial earn a second without one. A tunnel's buffers take megabytes before they fill.
	restedBytes = 8 << 10
)

// record is what the trials of one address have shown.
type record struct {
	// failedAfter is how many bytes the last failed trial sent. A shorter one that passes may only have fitted in the buffers.
	failedAfter int
	trusted     bool
	rest        time.Duration
	slowUntil   time.Time
}

// records holds so many addresses.
var records = lru.New[netip.Addr, record](4096)

func addressOf(conn net.Conn) (address netip.Addr) {
	if conn != nil {
		if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
			address = tcp.AddrPort().Addr()
		}
	}
	return address
}

// Slow reports whether a request's client is far away, or has lately failed its trials.
func Slow(ctx context.Context) bool {
	r, _ := records.Get(addressOf(ConnOf(ctx)))
	return time.Now().Before(r.slowUntil) || RoundTrip(ctx) >= far
}

// KeepPace spares a far connection the slow start that follows each pause, where the kernel allows.
// A dashboard is idle between refreshes, so without this a wide graph takes several round trips more.
func KeepPace(ctx context.Context) {
	if RoundTrip(ctx) >= far {
		control(ConnOf(ctx), useBBR)
	}
}

// Trial times the writes of one response.
type Trial struct {
	conn net.Conn
	sent int
	// spare is the grace, less how much longer the writes have taken than on a fast link.
	spare time.Duration
}

// Try starts a trial of a request's connection. The caller must end it.
func Try(ctx context.Context) *Trial {
	t := &Trial{conn: ConnOf(ctx), spare: grace}
	if r, _ := records.Get(addressOf(t.conn)); r.trusted {
		t.spare = trustedGrace
	}
	// A node's listener wraps its connections.
	if tcp, ok := t.conn.(interface{ SetWriteBuffer(bytes int) error }); ok {
		_ = tcp.SetWriteBuffer(trialBuffer) // Without it, a trial only takes longer to fail.
	}
	return t
}

// KeepsUp reports whether the link has been fast so far.
func (t *Trial) KeepsUp() bool { return t.spare >= 0 }

// Time times a write of so many bytes.
func (t *Trial) Time(bytes int, write func() error) error {
	began := time.Now()
	err := write()
	t.sent, t.spare = t.sent+bytes, t.spare-time.Since(began)+time.Duration(bytes)*fastKilobyte/1000
	if !t.KeepsUp() {
		t.fail()
	}
	return err
}

// fail does not hold one failure against a client, which may only have been busy.
func (t *Trial) fail() {
	address := addressOf(t.conn)
	r, _ := records.Get(address)
	r.trusted, r.failedAfter, r.slowUntil = false, t.sent, time.Now().Add(r.rest)
	r.rest = min(4*r.rest+500*time.Millisecond, time.Duration(t.sent)*time.Second/restedBytes)
	records.Put(address, r, 1)
}

// End ends the trial.
func (t *Trial) End() {
	address := addressOf(t.conn)
	if r, _ := records.Get(address); t.KeepsUp() && t.sent > max(r.failedAfter, longTrial) {
		records.Put(address, record{trusted: true}, 1)
	}
}
