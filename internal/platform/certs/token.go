package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A join token is a certificate that may only enrol agents. It states its own terms, so no node keeps a table of tokens.

const (
	termsScheme = "terrace-join"
	// IDPlaceholder in a token's sources stands for the id of each agent.
	IDPlaceholder = "{id}"
	// minAgentLife leaves an agent some seconds in which to renew.
	minAgentLife = 10 * time.Second
	// maxTokenBytes keeps a token well within what a TLS handshake can carry.
	maxTokenBytes = 48 << 10
)

// Terms is what a join token allows.
type Terms struct {
	// IDs are the agents that it enrols. One that ends in a star stands for all that begin so.
	IDs []string
	// Sources is the scope of each, and may have IDPlaceholder.
	Sources wire.Scope
	// Life is how long an agent's certificate lasts from each renewal.
	Life time.Duration
	// Pods, unless nil, says that an agent must also prove to be a pod on the node whose name is its id.
	Pods *Pods
}

// Pods is the pods of one service account in one Kubernetes cluster.
type Pods struct {
	// Server is the URL of the API server, and Authorities is the PEM that its certificate is checked against.
	Server      string
	Authorities []byte
	// Account is NAMESPACE:NAME.
	Account string
}

// Check refuses terms under which no agent could enrol, or that leave its sources open by omission.
func (t Terms) Check() error {
	if len(t.IDs) == 0 || len(t.Sources) == 0 {
		return errors.New("a join token must say which ids it enrols, and which sources they get")
	}
	for _, pattern := range t.IDs {
		if pattern != "*" && CheckName(strings.TrimSuffix(pattern, "*")) != nil {
			return fmt.Errorf("%.80q matches no id; give an id, or its beginning and then *", pattern)
		}
	}
	if t.Life < minAgentLife {
		return fmt.Errorf("agents' certificates would last %v, which leaves no time to renew them; give at least %v", t.Life, minAgentLife)
	}
	if t.Pods == nil {
		return nil
	}
	server, err := url.Parse(t.Pods.Server)
	if err != nil || server.Scheme != "https" || server.Host == "" || server.User != nil || wire.CheckURL(t.Pods.Server) != nil {
		return errors.New("the Kubernetes API server must be a URL such as https://HOST:6443")
	}
	if parts := strings.Split(t.Pods.Account, ":"); len(parts) != 2 || CheckName(parts[0]) != nil || CheckName(parts[1]) != nil {
		return fmt.Errorf("the service account %.80q is not NAMESPACE:NAME", t.Pods.Account)
	}
	if len(certificatesIn(t.Pods.Authorities)) == 0 {
		return errors.New("the file with the authority of the Kubernetes API server has no certificate in PEM")
	}
	return nil
}

// allows reports whether the terms cover an id.
func (t Terms) allows(id string) bool { return len(t.IDs) > 0 && wire.Scope(t.IDs).Has(id) }

func (t Terms) uri() *url.URL {
	fields := url.Values{"id": t.IDs}
	if t.Pods != nil {
		fields.Set("server", t.Pods.Server)
		fields.Set("account", t.Pods.Account)
		// Whatever else the admin's file has, such as a key, stays out of the token.
		fields.Set("ca", base64.RawURLEncoding.EncodeToString(encodeAll(certificatesIn(t.Pods.Authorities))))
	}
	return uriWith(termsScheme, fields)
}

// termsOf fails for a term that this release does not know, since that may be a restriction.
func termsOf(token *x509.Certificate) (Terms, error) {
	fields := fieldsOf(token, termsScheme)
	for name := range fields {
		if !slices.Contains([]string{"id", "server", "account", "ca"}, name) {
			return Terms{}, fmt.Errorf("the join token has the term %.40q, which needs a later release", name)
		}
	}
	terms := Terms{IDs: fields["id"], Sources: ScopeOf(token), Life: originOf(token).life}
	if len(fields) > 1 {
		authorities, _ := base64.RawURLEncoding.DecodeString(fields.Get("ca")) // Check finds that it has no certificate.
		terms.Pods = &Pods{Server: fields.Get("server"), Account: fields.Get("account"), Authorities: authorities}
	}
	return terms, terms.Check()
}

// TokenFile returns where the authority in a folder keeps a token.
func TokenFile(dir, name string) string { return filepath.Join(dir, name+".token") }

// IssueToken writes a new join token to its TokenFile. It refuses a name that is in use, since a revocation would then end both tokens.
func (a *Authority) IssueToken(name string, terms Terms, life time.Duration) error {
	err := errors.Join(CheckName(name), terms.Check())
	if err != nil {
		return err
	}
	path := TokenFile(a.dir, name)
	old, _ := tls.LoadX509KeyPair(path, path) // One that is missing or damaged has no Leaf.
	if old.Leaf != nil && a.revoked.check(old.Leaf) == nil {
		return fmt.Errorf("there is already a token called %s; choose another name, so that each can be revoked by itself", name)
	}
	from := origin{granted: a.grantTimeAfter(certificatesInFiles(a.tokenFiles())...), life: terms.Life}
	text, err := sign(templateFor(wire.Identity{Role: wire.Token, ID: name}, terms.Sources, from.uri(), terms.uri()), life, &a.pair)
	if err != nil {
		return err
	}
	if size := len(certificatesIn(text)[0].Raw); size > maxTokenBytes {
		return fmt.Errorf("the token would have %d bytes, and may have %d; give fewer ids, sources or authorities", size, maxTokenBytes)
	}
	return durable.Replace(path, append(text, encode("CERTIFICATE", a.pair.Leaf.Raw)...), 0o600)
}

// Token is a join token as its holder sees it.
type Token struct {
	// Credential does not follow the token's file.
	*Credential
	Terms Terms
}

// ErrTokenEnded is the error for a token that is past its time.
var ErrTokenEnded = errors.New("the join token ended")

// LoadToken reads a join token, and checks that it can still enrol an id. The error is fs.ErrNotExist if there is no file.
func LoadToken(path, id string) (*Token, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the join token: %w", err)
	}
	chain := certificatesIn(text)
	if len(chain) < 2 || holderOf(chain[0]).Role != wire.Token {
		return nil, fmt.Errorf("%s is not a whole join token; terrace token makes one", path)
	}
	if end := chain[0].NotAfter; time.Now().After(end) {
		return nil, fmt.Errorf("%s: %w at %s; make another with terrace token", path, ErrTokenEnded, end.UTC().Format(time.RFC3339))
	}
	token := &Token{Credential: &Credential{holder: holderOf(chain[0])}}
	v, err := newVersion(contents{own: string(text), authorities: string(encodeAll(chain[1:]))}, token.holder)
	if err == nil {
		token.Terms, err = termsOf(chain[0])
	}
	if err == nil {
		err = checkID(token.holder, token.Terms, id)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	token.version.Store(v)
	return token, nil
}

func checkID(token wire.Identity, terms Terms, id string) error {
	err := CheckName(id)
	if err == nil && !terms.allows(id) {
		err = fmt.Errorf("the join %s enrols only %s, and not %s", token, strings.Join(terms.IDs, ", "), id)
	}
	return err
}

// Compare returns 1 if the token was made after the one that an agent enrolled with, -1 if before, and 0 if it is that one.
func (t *Token) Compare(agent *Credential) int {
	return originOf(t.current().pair.Leaf).granted.Compare(originOf(agent.current().pair.Leaf).granted)
}
