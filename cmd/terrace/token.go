package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
)

type tokenCommand struct {
	Dir         string         `required:"" type:"path" placeholder:"DIR" help:"Folder of the cluster's authority, from terrace certs."`
	IDs         []string       `name:"ids" required:"" placeholder:"ID" help:"The agents that may enrol, such as web-*. Whoever has the token can take any of these ids."`
	Sources     launch.Sources `required:"" placeholder:"SOURCE" help:"What each may write and read, such as host={id}, or 'any' for a central sender."`
	Valid       time.Duration  `placeholder:"DURATION" help:"How long the token can enrol agents (default 24h, and 2y for Kubernetes). They go on renewing after that."`
	AgentsValid time.Duration  `default:"30d" help:"How long an agent's certificate lasts. It is renewed in its last third."`
	KubeServer  string         `and:"kubernetes" placeholder:"URL" help:"Enrol only pods of the Kubernetes cluster with this API server, each under its node's name. Raw nodes must reach it."`
	KubeCA      string         `and:"kubernetes" name:"kube-ca" type:"path" placeholder:"FILE" help:"The authority of that server's certificate."`
	KubeAccount string         `and:"kubernetes" placeholder:"NAMESPACE:NAME" help:"The service account of those pods."`
	Name        string         `arg:"" help:"A name by which the token can be revoked. It is written to DIR/NAME.token."`
}

const (
	// A token for hosts is enough by itself, so it is short-lived. One for pods is not, and must be there whenever a node is added.
	hostTokenLife = 24 * time.Hour
	podTokenLife  = 2 * 365 * 24 * time.Hour
)

func (c tokenCommand) Run() error {
	terms, err := c.terms()
	if err != nil {
		return err
	}
	life := c.Valid
	switch {
	case life < 0:
		return fmt.Errorf("--valid is %v; give a time such as 24h", life)
	case life == 0 && terms.Pods != nil:
		life = podTokenLife
	case life == 0:
		life = hostTokenLife
	}
	authority, err := certs.OpenExistingAuthority(c.Dir)
	if err != nil {
		return err
	}
	err = authority.IssueToken(c.Name, terms, life)
	if err != nil {
		return err
	}
	fmt.Printf("Made %s, which enrols agents until %s. Give it to each as --join-token.\n",
		certs.TokenFile(c.Dir, c.Name), time.Now().Add(life).UTC().Format(time.RFC3339))
	changed, err := shareWithAll(authority, c.Dir)
	if len(changed) > 0 {
		fmt.Printf("First copy these folders of %s to their machines again, so that they accept enrolled agents: %s\n", c.Dir, strings.Join(changed, ", "))
	}
	return err
}

func (c tokenCommand) terms() (certs.Terms, error) {
	err := errors.Join(certs.CheckName(c.Name), c.Sources.Check(nil))
	if err != nil {
		return certs.Terms{}, err
	}
	terms := certs.Terms{IDs: c.IDs, Sources: c.Sources.For(certs.IDPlaceholder, certs.IDPlaceholder), Life: c.AgentsValid}
	if c.KubeServer != "" || c.KubeCA != "" || c.KubeAccount != "" {
		authorities, err := os.ReadFile(c.KubeCA)
		if err != nil {
			return terms, fmt.Errorf("--kube-ca: %w", err)
		}
		terms.Pods = &certs.Pods{Server: c.KubeServer, Authorities: authorities, Account: c.KubeAccount}
	}
	return terms, terms.Check()
}

// shareWithAll brings each folder beside an authority up to date, and returns the names of those that changed.
func shareWithAll(authority *certs.Authority, dir string) (changed []string, _ error) {
	folders := certs.Issued(dir)
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		isChanged, err := authority.Share(filepath.Join(dir, name), folders[name])
		failures = append(failures, err)
		if isChanged {
			changed = append(changed, name)
		}
	}
	return changed, errors.Join(failures...)
}
