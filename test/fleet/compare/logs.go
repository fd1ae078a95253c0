//go:build linux

package main

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// logs times terrace raw on a folder beside Prometheus: direct writes of history, and then queries and
// look-ups at each one's own API.
func (b *bench) logs(ctx context.Context) error {
	raw, err := b.serve(ctx, nil, "terrace_raw", "", b.Terrace, "--listen", "raw", "--data", ".", "--new-store")
	if err != nil {
		return err
	}
	raw.writes[0] += rig.DirectWrite
	prometheus, err := b.prometheus(ctx)
	if err != nil {
		return err
	}
	stores := []*system{raw, prometheus}

	end := time.Now().Add(-3 * time.Minute).Truncate(time.Second) // Late hosts have sent all up to then.
	for _, s := range stores {
		began := time.Now()
		err := b.load(ctx, s, b.full(), b.Hosts, end.Add(-storeHistory))
		if err != nil {
			return err
		}
		seconds, private := usage(s.serving...)
		b.print("load/"+s.name, "seconds=%.1f core_seconds=%.1f MiB=%d", time.Since(began).Seconds(), seconds, private>>20)
	}
	err = b.focus(stores...)
	if err != nil {
		return err
	}
	await.Sleep(ctx, b.Settle)
	return b.askAll(ctx, [2]*system{prometheus, raw}, end)
}
