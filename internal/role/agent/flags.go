package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// afterlife is how long after an attempt has ended its push may still land, with a margin for clocks.
	afterlife = rawclient.PushLife + 5*time.Second
	// usualTurn is longer than a flag is up for a write that meets no trouble.
	usualTurn = 2 * time.Second
	// storeClockLife is how long a reading of the store's clock is used.
	storeClockLife = time.Minute
)

// flags lets members that share an origin exclude each other with nothing but the raw store.
//
// A member raises its flag, and then looks. It goes on only if no flag with another key is up. Of two that see each other,
// the one whose flag lapses later turns it to waiting, and raises it again once nobody is before it. So members go in order of their deadlines.
type flags struct {
	store  rawclient.FlagStore
	clock  *storeClock
	member string
	// last is the position of the member's newest flag.
	last int64
}

// raise returns once no other member is writing the origins with another key, until lower is called or ctx's deadline has passed by afterlife.
// With firm the flag is neither turned nor lowered meanwhile, since an earlier push may still be on its way.
// Unless it is patient, it does not wait behind a flag that has been up for longer than a write takes.
func (f *flags) raise(ctx context.Context, origins []string, key uint64, firm, patient bool) (err error) {
	if err := f.clock.set(ctx, origins[0]); err != nil {
		return err
	}
	if f.last > f.clock.now()+maxAhead { // The store's clock was ahead. Nobody sees that flag now.
		f.last = 0
	}
	deadline, _ := ctx.Deadline()
	own := rawclient.Flag{Member: f.member, Key: key % (1 << rawclient.FlagKeyBits), Until: (f.clock.now() + (time.Until(deadline) + afterlife).Milliseconds()) / 1000 * 1000}
	defer func() {
		if err != nil && !firm {
			f.lower(ctx, origins)
		}
	}()
	for stale := true; ; {
		if stale {
			if err := f.set(ctx, origins, own); err != nil {
				return err
			}
		}
		now := f.clock.now()
		found, err := f.store.Flags(ctx, origins, now)
		if err != nil {
			return err
		}
		stale = false
		others := slices.DeleteFunc(found, func(flag rawclient.Flag) bool {
			if flag.Member == f.member && flag.At > f.last { // An earlier process's hides the one just set.
				f.last, stale = flag.At, true
			}
			return flag.Member == f.member || flag.Key == own.Key || flag.Until <= now
		})
		earlier := func(other rawclient.Flag) bool {
			return !firm && cmp.Or(cmp.Compare(other.Until, own.Until), cmp.Compare(other.Member, own.Member)) < 0
		}
		stuck := func(other rawclient.Flag) bool {
			return (!other.Waiting || earlier(other)) && now-other.At > usualTurn.Milliseconds()
		}
		behind := slices.ContainsFunc(others, earlier)
		switch {
		case !patient && slices.ContainsFunc(others, stuck):
			return errNoTurn
		case stale || behind != own.Waiting:
			own.Waiting, stale = behind, true
		case !behind && !slices.ContainsFunc(others, func(other rawclient.Flag) bool { return !other.Waiting }):
			return nil
		case !await.Sleep(ctx, turnPause):
			return fmt.Errorf("%w: %w", errRival, ctx.Err())
		}
	}
}

// lower does not wait long, since a flag also lapses.
func (f *flags) lower(ctx context.Context, origins []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ownsTimeout)
	defer cancel()
	_ = f.set(ctx, origins, rawclient.Flag{Member: f.member})
}

func (f *flags) set(ctx context.Context, origins []string, flag rawclient.Flag) error {
	f.last = max(f.last+1, f.clock.now())
	flag.At = f.last
	return f.store.SetFlag(ctx, origins, flag)
}

// storeClock has members go by one clock, whatever their own say.
type storeClock struct {
	store rawclient.FlagStore
	// said is what the store's clock said at the moment read.
	said, read time.Time
}

// set reads it if that is due. The wall clock only gives away a machine that was suspended.
func (c *storeClock) set(ctx context.Context, origin string) error {
	if since := time.Since(c.read); since < storeClockLife && (time.Since(c.read.Round(0))-since).Abs() < time.Second {
		return nil
	}
	said, err := c.store.CommonTime(ctx, origin)
	if err != nil {
		return fmt.Errorf("reading the raw store's clock: %w", err)
	}
	c.said, c.read = said, time.Now()
	return nil
}

func (c *storeClock) now() int64 { return c.said.Add(time.Since(c.read)).UnixMilli() }
