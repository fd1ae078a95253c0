package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

type revokeCommand struct {
	Dir     string        `required:"" type:"path" placeholder:"DIR" help:"Folder of the cluster's authority, from terrace certs."`
	Valid   time.Duration `default:"2y" help:"How long the certificates last that replace revoked ones in DIR."`
	Force   bool          `help:"Revoke a holder whose files have been deleted from DIR. Without it, such a name is taken for a typing error."`
	Holders []string      `arg:"" name:"role:id" help:"Whom to shut out, such as agent:web-17, team:shop, admin:admin or signer:agents. token:NAME also shuts out all that it has enrolled."`
}

func (c revokeCommand) Run() error {
	if c.Valid <= 0 {
		return fmt.Errorf("--valid is %v; give a time such as 90d", c.Valid)
	}
	var holders []wire.Identity
	for _, text := range c.Holders {
		holder, err := parseRevoked(text)
		if err != nil {
			return err
		}
		holders = append(holders, holder)
	}
	authority, err := certs.OpenExistingAuthority(c.Dir)
	if err != nil {
		return err
	}
	for _, holder := range holders {
		// The authority has no record of an agent that enrolled.
		if !c.Force && holder.Role != wire.Agent && len(authority.FilesOf(holder)) == 0 {
			return fmt.Errorf("%s has no file of %s, so nothing was revoked; check the name, or give --force", c.Dir, holder)
		}
	}
	err = authority.Revoke(holders)
	if err != nil {
		return err
	}
	_, err = shareWithAll(authority, c.Dir)
	err = errors.Join(err, c.replace(authority, holders))
	if err != nil {
		return fmt.Errorf("the revocation is recorded, but not every folder has it; mend this and run terrace certs: %w", err)
	}
	fmt.Printf("Revoked %s. That takes effect once you copy any server's folder of %s to it again, and nodes pass it on. A holder with a new key needs its own folder first.\n",
		strings.Join(c.Holders, ", "), c.Dir)
	return nil
}

// replace gives each revoked holder that has a certificate in the folder a new one, with a new key.
func (c revokeCommand) replace(authority *certs.Authority, holders []wire.Identity) error {
	for _, holder := range holders {
		if holder == certs.Signer || holder.Role == wire.Token {
			continue
		}
		for _, file := range authority.FilesOf(holder) {
			_, err := authority.Issue(filepath.Dir(file), []wire.Identity{holder}, c.Valid, time.Now())
			if err != nil {
				return err
			}
			fmt.Printf("Made a new %s.\n", file)
		}
	}
	return nil
}

// parseRevoked also takes the holders that terrace certs makes unasked, or not at all.
func parseRevoked(text string) (wire.Identity, error) {
	role, id, _ := strings.Cut(text, ":")
	holder := wire.Identity{Role: wire.Role(role), ID: id}
	switch {
	case holder == certs.Admin, holder == certs.Signer:
		return holder, nil
	case holder.Role == wire.Team:
		return parseHolder(text)
	case holder.Role == wire.Token, slices.Contains(wire.NodeRoles, holder.Role):
		return holder, certs.CheckName(id)
	}
	return holder, fmt.Errorf("%.80q is none of admin:admin, signer:agents, token:NAME, team:OWNER and ROLE:ID, where the roles are %v", text, wire.NodeRoles)
}
