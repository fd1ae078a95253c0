package launch

import (
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Endpoints is the contents of the endpoints file.
type Endpoints struct {
	Query     []string        `json:"query"`
	RawQuery  string          `json:"raw_query"`
	Agents    []AgentEndpoint `json:"agents"`
	Processes []ProcessInfo   `json:"processes"`
}

// AgentEndpoint is where an agent takes Remote Write.
type AgentEndpoint struct {
	ID      string `json:"id"`
	Write   string `json:"write"`
	Machine string `json:"machine,omitempty"`
}

// ProcessInfo describes one node. PID is 0 if it is not known.
type ProcessInfo struct {
	Role    wire.Role `json:"role"`
	ID      string    `json:"id"`
	PID     int       `json:"pid"`
	URL     string    `json:"url"`
	Machine string    `json:"machine,omitempty"`
	Region  string    `json:"region,omitempty"`
}

// EndpointsOf returns the addresses of some processes, and their ids as they are now.
func EndpointsOf(processes []*Process, rawQuery string) Endpoints {
	e := Endpoints{Query: []string{}, RawQuery: rawQuery, Agents: []AgentEndpoint{}}
	for _, p := range processes {
		e.Processes = append(e.Processes, ProcessInfo{Role: p.Role, ID: p.ID, PID: int(p.pid.Load()), URL: p.URL, Machine: p.Machine, Region: p.Region})
		switch p.Role {
		case wire.Engine:
			e.Query = append(e.Query, p.URL)
		case wire.Agent:
			e.Agents = append(e.Agents, AgentEndpoint{ID: p.ID, Write: p.URL + "/api/v1/write", Machine: p.Machine})
		default:
		}
	}
	return e
}
