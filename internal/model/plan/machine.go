package plan

import "slices"

// Machine tells a machine from its clones, which have its disk and often its name.
type Machine struct {
	// Hardware has the addresses of its network cards. A container usually has none.
	Hardware []string
}

// Differs reports whether m and other are known to be two machines. Either may be nil.
// One card in common makes them the same, because cards are added to and taken from running machines.
func (m *Machine) Differs(other *Machine) bool {
	if m == nil || other == nil || len(m.Hardware) == 0 || len(other.Hardware) == 0 {
		return false
	}
	return !slices.ContainsFunc(m.Hardware, func(address string) bool { return slices.Contains(other.Hardware, address) })
}
