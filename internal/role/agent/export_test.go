package agent

import "github.com/pellucid-freight/terrace/internal/model/plan"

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
