package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// byMachineFile is empty. It exists once an agent has named its scrapes after its machine.
const byMachineFile = "scrapes-by-machine"

// ownName chooses the value of the source label in an agent's scrapes. That is its id, unless its certificate lists only its machine.
// It then keeps that name for as long as it may, since a target would count twice at a change.
type ownName struct {
	id, machine string
	scope       func() wire.Scope
	file        string
	log         *slog.Logger
	byMachine   atomic.Bool
}

// newOwnName takes the agent's folder. The machine may be empty.
func newOwnName(id, machine, dir string, scope func() wire.Scope, log *slog.Logger) *ownName {
	n := &ownName{id: id, machine: machine, scope: scope, file: filepath.Join(dir, byMachineFile), log: log}
	_, err := os.Stat(n.file)
	n.byMachine.Store(err == nil)
	return n
}

// under returns the name for a source label.
func (n *ownName) under(label string) string {
	if n.machine == "" {
		return n.id
	}
	scope, was := n.scope(), n.byMachine.Load()
	byMachine := scope.Has(label+"="+n.machine) && (was || !scope.Has(label+"="+n.id))
	if byMachine != was && n.byMachine.CompareAndSwap(was, byMachine) {
		n.save(byMachine)
	}
	if byMachine {
		return n.machine
	}
	return n.id
}

func (n *ownName) save(byMachine bool) {
	var err error
	if byMachine {
		err = durable.Replace(n.file, nil, 0o600)
	} else {
		err = os.Remove(n.file)
	}
	if err != nil {
		n.log.Warn("cannot note which name the scrapes have, so a restart may change it", "err", err)
	}
}
