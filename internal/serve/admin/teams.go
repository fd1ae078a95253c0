package admin

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// ShareRequest sets the part of each budget that a team may take with its own certificate.
type ShareRequest struct {
	// Owner is empty for the share of all that have none of their own.
	Owner string `json:"owner,omitempty"`
	// Share is a fraction up to 1. 0 removes the setting.
	Share float64 `json:"share"`
}

// teamRequest is a request that a team's certificate may make.
type teamRequest interface {
	// confine makes it that of a team, or fails if it asks for more than the team may do.
	confine(team string) error
}

// confine holds a request to what its sender may do, if that is a team.
func confine(ctx context.Context, request any) error {
	caller, _ := wire.Caller(ctx)
	if r, isOpen := request.(teamRequest); isOpen && caller.Role == wire.Team {
		return r.confine(caller.ID)
	}
	return nil
}

// actAs gives a request a team's owner. It also keeps the team's tokens apart, or one team's could silence another's request.
func actAs(team string, owner, token *string) error {
	if *owner != "" && *owner != team {
		return wire.Errorf(wire.Denied, "the certificate is that of the team %q, and cannot act as the owner %.150q; leave --owner out, or use the admin's certificate", team, *owner)
	}
	*owner, *token = team, team+"\n"+*token
	return nil
}

func (r *PlanRequest) confine(team string) error {
	r.ByTeam = true
	return actAs(team, &r.Owner, &r.Token)
}

func (r *RollbackRequest) confine(team string) error {
	r.ByTeam = true
	return actAs(team, &r.Owner, &r.Token)
}

func (r *AbortRequest) confine(team string) error {
	r.ByTeam = true
	return actAs(team, &r.Owner, &r.Token)
}
