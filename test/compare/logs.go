//go:build linux

package main

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// logs times terrace store on a folder beside terrace raw and Prometheus: direct writes of history, and then queries and
// look-ups at each one's own API.
func (b *bench) logs(ctx context.Context) error {
	var stores []*system
	for _, command := range []string{"store", "raw"} {
		s, err := b.serve(ctx, nil, "terrace_"+command, "", b.Terrace, "--listen", command, "--data", ".")
		if err != nil {
			return err
		}
		s.writes[0] += rig.DirectWrite
		stores = append(stores, s)
	}
	prometheus, err := b.prometheus(ctx)
	if err != nil {
		return err
	}
	stores = append(stores, prometheus)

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
	for _, other := range stores[1:] {
		b.row = "logs/" + other.name
		err := b.askAll(ctx, [2]*system{other, stores[0]}, end)
		if err != nil {
			return err
		}
	}
	return nil
}
