package agent

import "github.com/pellucid-freight/terrace/internal/role/agent/replicas"

// leadersFile says which replica's samples each group of replicated series has.
const leadersFile = "leaders"

// savedLeaders returns nothing if the file is missing or damaged. No stored sample is then known to be any replica's.
func (a *Agent) savedLeaders() replicas.Leaders {
	file, _ := a.opts.Disk.Read(leadersFile)
	leaders, _ := unseal[replicas.Leaders](file)
	return leaders
}

func (a *Agent) saveLeaders(leaders replicas.Leaders) error {
	file, err := seal(leaders)
	if err != nil {
		return err
	}
	return a.opts.Disk.Replace(leadersFile, file)
}
