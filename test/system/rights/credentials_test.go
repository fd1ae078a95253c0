package rights

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/enrolment"
)

// credential is one kind of caller.
type credential struct {
	name string
	// as is the word of rights.txt that lets it in. It is empty for one that is let in nowhere.
	as string
	// pair is nil for a caller on the public port.
	pair *tls.Certificate
	// failsHandshake says that it is refused before it can send a request.
	failsHandshake bool
}

// site is a cluster's folder of certificates. All its holders share the folder nodes.
type site struct {
	*certs.Authority
	t   *testing.T
	dir string
}

// holders has one of each role that the authority issues by name.
func holders(id string) (all []wire.Identity) {
	for _, role := range append([]wire.Role{wire.Admin, wire.Team}, wire.NodeRoles...) {
		all = append(all, wire.Identity{Role: role, ID: id})
	}
	return all
}

func newSite(t *testing.T) site {
	s := site{t: t, dir: t.TempDir()}
	authority, _, err := certs.OpenAuthority(s.dir)
	require.NoError(t, err)
	s.Authority = authority.Granting(certs.GrantAny)
	for _, role := range wire.NodeRoles {
		s.issue(wire.Identity{Role: role, ID: string(role)}, time.Hour)
	}
	return s
}

func (s site) nodes() string { return filepath.Join(s.dir, "nodes") }

func (s site) read(path ...string) *tls.Certificate {
	pair, err := tls.LoadX509KeyPair(filepath.Join(path...), filepath.Join(path...))
	require.NoError(s.t, err)
	return &pair
}

func (s site) issue(who wire.Identity, life time.Duration) *tls.Certificate {
	_, err := s.Issue(s.nodes(), []wire.Identity{who}, life, time.Now())
	require.NoError(s.t, err)
	if who.Role == wire.Team {
		return s.read(s.nodes(), "team.pem")
	}
	return s.read(s.nodes(), who.ID+"."+string(who.Role)+".pem")
}

func (s site) token(name string, life time.Duration) *tls.Certificate {
	require.NoError(s.t, s.IssueToken(name, certs.Terms{IDs: []string{"*"}, Sources: wire.Scope{"host={id}"}, Life: time.Hour}, life))
	return s.read(certs.TokenFile(s.dir, name))
}

func (s site) enrol(raw server, token, id string) *tls.Certificate {
	dir := s.t.TempDir()
	a := enrolment.Agent{Config: enrolment.Config{JoinToken: certs.TokenFile(s.dir, token)}, ID: id, Dir: dir, RawURLs: []string{raw.URL}, Log: slog.New(slog.DiscardHandler)}
	require.NoError(s.t, a.Join(s.t.Context()))
	return s.read(dir, id+".agent.pem")
}

// signBy makes a certificate with the key in one of the site's files. It has only the fields that releases up to 0.4.1 wrote.
func (s site) signBy(file string, who wire.Identity) *tls.Certificate {
	issuer := s.read(s.dir, file)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(s.t, err)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:   pkix.Name{CommonName: who.ID, OrganizationalUnit: []string{string(who.Role)}},
		NotBefore: time.Now().Add(-48 * time.Hour), NotAfter: time.Now().Add(time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, issuer.Leaf, key.Public(), issuer.PrivateKey)
	require.NoError(s.t, err)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// credentials makes every kind of caller, and has the servers take up the revocations.
func (s site) credentials(servers map[wire.Role]server) []credential {
	raw, other := servers[wire.Raw], newSite(s.t)
	all := []credential{
		{name: "no certificate", as: "public"},
		{name: "a token", as: "token", pair: s.token("good", time.Hour)},
		{name: "a revoked token", pair: s.token("stolen", time.Hour)},
		{name: "an ended token", pair: s.token("ended", -time.Minute), failsHandshake: true},
		{name: "another cluster's token", pair: other.token("good", time.Hour), failsHandshake: true},
		{name: "an enrolled agent", as: "agent", pair: s.enrol(raw, "good", "enrolled")},
		{name: "a revoked enrolled agent", pair: s.enrol(raw, "good", "stolen")},
		{name: "an agent of a revoked token", pair: s.enrol(raw, "stolen", "orphan")},
		{name: "the signer itself", pair: s.read(s.dir, "signer.pem")},
		{name: "a token made by the signer", pair: s.signBy("signer.pem", wire.Identity{Role: wire.Token, ID: "good"})},
	}
	for _, role := range []wire.Role{"visitor", wire.Local.Role, wire.Stranger.Role} {
		all = append(all, credential{name: "the role " + string(role), pair: s.signBy("authority.pem", wire.Identity{Role: role, ID: "good"})})
	}
	for _, good := range holders("good") {
		role, stolen := string(good.Role), wire.Identity{Role: good.Role, ID: "stolen"}
		bySigner := credential{name: role + " made by the signer", pair: s.signBy("signer.pem", good)}
		if good.Role == wire.Agent {
			bySigner.as = role
		}
		all = append(all, bySigner,
			credential{name: role, as: role, pair: s.issue(good, time.Hour)},
			credential{name: role + " of an earlier release", as: role, pair: s.signBy("authority.pem", good)},
			credential{name: "revoked " + role, pair: s.issue(stolen, time.Hour)},
			credential{name: "revoked " + role + " of an earlier release", pair: s.signBy("authority.pem", stolen)},
			credential{name: "ended " + role, pair: s.issue(wire.Identity{Role: good.Role, ID: "ended"}, -time.Minute), failsHandshake: true},
			credential{name: "another cluster's " + role, pair: other.issue(good, time.Hour), failsHandshake: true},
		)
	}
	require.NoError(s.t, s.Revoke(append(holders("stolen"), wire.Identity{Role: wire.Token, ID: "stolen"})))
	for _, stolen := range holders("stolen") {
		all = append(all, credential{name: string(stolen.Role) + " issued after its revocation", as: string(stolen.Role), pair: s.issue(stolen, time.Hour)})
	}
	for _, server := range servers {
		server.Credential.Reread()
	}
	return all
}
