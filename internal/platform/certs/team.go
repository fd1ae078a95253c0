package certs

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	teamFile = "team.pem"
	// teamPrefix has a character that no machine's name has, so a team's key never lands in a folder that is copied to a machine.
	teamPrefix = "team@"
	// slashInFolder stands for a slash in an owner's name, which cannot have a percent sign.
	slashInFolder = "%2F"
)

// FolderOf returns the name of the folder for a holder that belongs to no machine of a fleet.
func FolderOf(who wire.Identity) string {
	if who.Role == wire.Team {
		return teamPrefix + strings.ReplaceAll(who.ID, "/", slashInFolder)
	}
	return who.ID
}

// issuedTeams returns the teams that have a certificate in a folder beside an authority.
func issuedTeams(dir string) (teams []wire.Identity) {
	files, _ := fs.Glob(os.DirFS(dir), teamPrefix+"*/"+teamFile) // The pattern is valid.
	for _, file := range files {
		name := strings.TrimPrefix(path.Dir(file), teamPrefix)
		teams = append(teams, wire.Identity{Role: wire.Team, ID: strings.ReplaceAll(name, slashInFolder, "/")})
	}
	return teams
}

// LoadUser reads the credential of whoever runs a command: a team's if the folder has one, and otherwise the admin's.
func LoadUser(dir string) (*Credential, error) {
	file := fileOf(dir, wire.Identity{Role: wire.Team})
	pair, err := tls.LoadX509KeyPair(file, file)
	if errors.Is(err, fs.ErrNotExist) {
		return Load(dir, Admin)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no usable certificate: %w; ask the admin for a new one", file, err)
	}
	return Load(dir, wire.Identity{Role: wire.Team, ID: holderOf(pair.Leaf).ID})
}
