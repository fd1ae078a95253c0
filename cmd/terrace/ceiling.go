package main

import (
	"cmp"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/alecthomas/units"

	"github.com/pellucid-freight/terrace/internal/platform/node"
)

// What a role's process may take by default, besides its summary memory. docs/reference/limits.md states these.
const (
	// An agent at rest takes a few tens of MiB. The rest lets it take the largest write that the limits allow.
	agentHeadroom      = 976 * units.MiB
	aggregatorHeadroom = 64 * units.MiB
	engineHeadroom     = 320 * units.MiB
	controllerCeiling  = 4 * units.GiB
	// leastHeadroom is for the runtime and the collector.
	leastHeadroom = 64 * units.MiB
)

// rawCeiling follows the machine, since any fixed number would refuse series that a large one has room for.
// It leaves a fifth to the kernel's cache of the store's files.
func rawCeiling() units.Base2Bytes {
	machine, err := memlimit.FromSystem()
	if err != nil {
		machine = 8 << 30
	}
	if container, err := memlimit.FromCgroup(); err == nil {
		machine = min(machine, container)
	}
	return units.Base2Bytes(machine / 5 * 4)
}

// setCeiling gives --max-memory its default, and checks one that was given against the summary memory.
func setCeiling(cfg *node.Config, budget, headroom units.Base2Bytes) error {
	cfg.MaxMemory = cmp.Or(cfg.MaxMemory, budget+headroom)
	if cfg.MaxMemory < budget+leastHeadroom {
		return fmt.Errorf("--max-memory is %v, and this node needs at least %v: its summary memory, if it has any, and %v", cfg.MaxMemory, budget+leastHeadroom, leastHeadroom)
	}
	return nil
}
