//go:build linux

package history

import (
	"slices"
)

// onFolder is a store in a folder: one raw node, with one log on its own disk.
var onFolder = storeKind{
	start: (*world).BootEmbeddedStore,
	faults: withBlocksToo(slices.Concat(rollbackFaults("restore raw", rawRestored), storeFaults(), backupFaults(), []fault{
		{name: "restore a backup", prepare: func(w *world) harm {
			host := w.liveHost()
			return rolledBackStore(w, host, backupRestored(w, host), harm{})
		}},
		{name: "restore raw and the catalog", prepare: coreRestored},
		{name: "kill raw", prepare: func(w *world) harm { return outage(w, killed(w, w.one("raw"))) }},
		{name: "kill raw under a quota", altered: true, prepare: func(w *world) harm {
			return underQuota(w, func() harm { return outage(w, storeKilled(w)) })
		}},
		{name: "pause raw", prepare: func(w *world) harm { return outage(w, paused(w, w.one("raw"))) }},
		{name: "isolate raw", prepare: func(w *world) harm { return outage(w, isolated(w, w.one("raw"))) }},
		{name: "mute raw", prepare: func(w *world) harm { return outage(w, muted(w, w.one("raw"))) }},
		{name: "fill the raw store's disk", prepare: func(w *world) harm { return outage(w, diskFull(w, w.one("raw"))) }},
	})),
}
