package agent

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// WithoutCards puts an agent on a machine with no network cards, whose URL leads it to itself. It changes nothing if whois is nil.
func (o Options) WithoutCards(whois func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error)) Options {
	if whois != nil {
		o.Machine, o.twins = nil, newTwinCheck(o.ID, o.URL, o.Disk, nil)
		o.twins.whois = whois
		close(o.twins.checked)
	}
	return o
}

// ForgetArrivals makes a stopped agent's note like one of the first release.
func ForgetArrivals(disk Disk) error {
	store, err := disk.OpenSamples(plan.DefaultSourceLabels())
	if err != nil {
		return err
	}
	n, err := unseal[note](store.Note())
	if err != nil {
		return err
	}
	n.Arrivals = arrivals{}
	file, err := seal(n)
	if err != nil {
		return err
	}
	return store.Sync(file)
}
