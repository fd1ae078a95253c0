package enrolment

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// greedyRequest asks for the admin's role, a raw node's name and every source.
func greedyRequest(t *testing.T, curve elliptic.Curve) []byte {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	require.NoError(t, err)
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{
		Subject:  pkix.Name{CommonName: "admin", OrganizationalUnit: []string{"admin"}},
		DNSNames: []string{certs.HostName(wire.Raw)}, URIs: []*url.URL{{Scheme: "terrace-source", Path: "/*"}},
	}, key)
	require.NoError(t, err)
	return request
}

func TestNeitherEnrolmentNorRenewalWidensRights(t *testing.T) {
	w := newWorld(t)
	file := w.token("web", forWeb)
	a, credential := w.enrolled("web-1", file)
	first := leafIn(t, credential.File)
	require.Equal(t, wire.Scope{"host=web-1", "instance=web-1:*"}, certs.ScopeOf(first))
	require.Equal(t, time.Hour, credential.Life())
	require.Empty(t, credential.Endings())

	token, err := certs.LoadToken(file, a.ID)
	require.NoError(t, err)
	enrolled, err := askAny(t.Context(), token.Credential, a.RawURLs, Enrol, EnrolRequest{ID: a.ID, Request: greedyRequest(t, elliptic.P256())})
	require.NoError(t, err)
	require.NoError(t, w.renewNow(a, credential))
	renewed, err := askAny(t.Context(), credential, a.RawURLs, Renew, RenewRequest{Request: greedyRequest(t, elliptic.P256())})
	require.NoError(t, err)
	for _, enrolment := range []certs.Enrolment{enrolled, renewed} {
		block, _ := pem.Decode(enrolment.Certificate)
		next, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		require.Equal(t, first.RawSubject, next.RawSubject)
		require.Equal(t, first.Extensions, next.Extensions)
		require.InDelta(t, first.NotAfter.Sub(first.NotBefore).Seconds(), next.NotAfter.Sub(next.NotBefore).Seconds(), 1)
		require.NotEqual(t, first.RawSubjectPublicKeyInfo, next.RawSubjectPublicKeyInfo)
	}

	// An honest agent would not send these, since it checks its token first.
	for _, id := range []string{"db-1", "web", "", "web-*", "web-1/../x", "web-{id}"} {
		_, err := askAny(t.Context(), token.Credential, a.RawURLs, Enrol, EnrolRequest{ID: id, Request: greedyRequest(t, elliptic.P256())})
		require.True(t, wire.Is(err, wire.Denied), "%q: %v", id, err)
	}
	unsigned := greedyRequest(t, elliptic.P256())
	unsigned[len(unsigned)-1]++
	for _, request := range [][]byte{nil, []byte("x"), unsigned, greedyRequest(t, elliptic.P224())} {
		_, err := askAny(t.Context(), token.Credential, a.RawURLs, Enrol, EnrolRequest{ID: a.ID, Request: request})
		require.True(t, wire.Is(err, wire.Invalid), err)
	}
}

func TestACertificateFromTheAdminDoesNotRenewItself(t *testing.T) {
	w := newWorld(t)
	a := w.agent("web-1", "")
	_, err := w.Granting(certs.GrantAny).Issue(a.Dir, []wire.Identity{a.identity()}, time.Hour, time.Now())
	require.NoError(t, err)
	credential, err := certs.Load(a.Dir, a.identity())
	require.NoError(t, err)
	require.ErrorContains(t, w.renewNow(a, credential), "renew this one with terrace certs")
}

func TestABadTokenIsNamedAndChangesNothing(t *testing.T) {
	w := newWorld(t)
	good, scratch := w.token("web", forWeb), t.TempDir()
	require.NoError(t, w.IssueToken("ended", forWeb, -time.Minute))
	stolen := w.token("stolen", forWeb)
	w.revoke(wire.Token, "stolen")
	for token, why := range map[string]string{
		filepath.Join(scratch, "missing"):                              "no such file",
		write(t, filepath.Join(scratch, "empty"), ""):                  "not a whole join token",
		write(t, filepath.Join(scratch, "cut"), textOf(t, good)[:900]): "not a whole join token",
		w.rawFile("raw.raw.pem"):                                       "not a whole join token",
		certs.TokenFile(w.dir, "ended"):                                "the join token ended at",
		newWorld(t).token("web", forWeb):                               "names no raw node of the cluster",
		stolen:                                                         "token stolen was revoked",
	} {
		w.requireRefused(w.agent("web-1", token), why)
	}
	w.requireRefused(w.agent("db-1", good), "enrols only web-*, and not db-1")
}

func TestARevocationOutlastsRenewalsAndTheOldToken(t *testing.T) {
	w := newWorld(t)
	token := w.token("web", forWeb)
	thief, stolen := w.enrolled("web-1", token)
	neighbour, honest := w.enrolled("web-2", token)

	require.NoError(t, w.Revoke([]wire.Identity{thief.identity()}))
	require.NoError(t, w.renewNow(thief, stolen), "the list has not reached the raw node")
	_, err := w.Share(w.rawFile(""), []wire.Identity{rawNode})
	require.NoError(t, err)
	w.raw.Credential.Reread()
	require.ErrorContains(t, w.renewNow(thief, stolen), "agent web-1 was revoked")
	w.requireRefused(w.agent("web-1", token), "agent web-1 was revoked")
	require.NoError(t, w.renewNow(neighbour, honest))

	rebuilt, fresh := w.enrolled("web-1", w.token("later", forWeb))
	w.revoke(wire.Token, "web")
	require.ErrorContains(t, w.renewNow(neighbour, honest), "token web was revoked")
	require.NoError(t, w.renewNow(rebuilt, fresh))

	w.revoke(certs.Signer.Role, certs.Signer.ID)
	require.ErrorContains(t, w.renewNow(rebuilt, fresh), "signer agents was revoked")
	require.NoError(t, w.renewNow(w.enrolled("web-1", rebuilt.JoinToken)))
}

func TestADamagedListLiftsNoRevocation(t *testing.T) {
	w := newWorld(t)
	thief, stolen := w.enrolled("web-1", w.token("web", forWeb))
	w.revoke(wire.Agent, "web-1")
	list := textOf(t, w.rawFile("revoked.json"))
	for _, damaged := range []string{"", list[:len(list)/2], "{}", `{"version": 2}`, `{"version": 1, "revoked": {"web-1": "2020-01-01T00:00:00Z"}}`} {
		write(t, w.rawFile("revoked.json"), damaged)
		w.raw.Credential.Reread()
		require.ErrorContains(t, w.renewNow(thief, stolen), "was revoked", damaged)
		_, err := certs.Load(w.rawFile(""), rawNode)
		require.ErrorContains(t, err, "revoked.json", damaged)
	}
}

func TestAStaleFolderLiftsNoRevocation(t *testing.T) {
	w := newWorld(t)
	thief, stolen := w.enrolled("web-1", w.token("web", forWeb))
	w.revoke(wire.Agent, "web-2")
	older := textOf(t, w.rawFile("revoked.json"))
	w.revoke(wire.Agent, "web-1")
	for _, goBack := range []func(){
		func() { write(t, w.rawFile("revoked.json"), older) },
		func() { require.NoError(t, os.Remove(w.rawFile("revoked.json"))) },
	} {
		goBack()
		w.raw.Credential.Reread()
		require.ErrorContains(t, w.renewNow(thief, stolen), "was revoked")
		restarted, err := certs.Load(w.rawFile(""), rawNode)
		require.NoError(t, err)
		restarted.Remember(w.raw.Dir)
		require.Equal(t, 2, restarted.Revocations())
	}
}

func TestAnEnrolledAgentLearnsOfRevokedServers(t *testing.T) {
	w := newWorld(t)
	a, credential := w.enrolled("web-1", w.token("web", forWeb))
	before := textOf(t, credential.File)
	w.revoke(wire.Aggregator, "stolen")
	w.revoke(wire.Agent, "web-2")
	require.NoError(t, a.renew(t.Context(), credential))
	require.Equal(t, 1, credential.Revocations())
	require.Equal(t, before, textOf(t, credential.File), "it is not in its last third")
}

func TestRenewalCarriesNobodyOverToANewAuthority(t *testing.T) {
	w, next := newWorld(t), newWorld(t)
	a, credential := w.enrolled("web-1", w.token("web", forWeb))
	for _, name := range []string{"ca.pem", "agents-ca.pem"} {
		write(t, w.rawFile(name), textOf(t, w.rawFile(name))+textOf(t, next.rawFile(name)))
	}
	w.raw.Credential.Reread()
	require.NoError(t, a.renew(t.Context(), credential))
	for _, name := range []string{"raw.raw.pem", "signer.pem"} {
		write(t, w.rawFile(name), textOf(t, next.rawFile(name)))
	}
	w.raw.Credential.Reread()
	require.NoError(t, a.renew(t.Context(), credential), "the agent has learned of the new authority")
	require.ErrorContains(t, w.renewNow(a, credential), "signs for another authority")
	moved, movedCredential := w.enrolled("web-2", next.token("web", forWeb))

	write(t, w.rawFile("ca.pem"), textOf(t, next.rawFile("ca.pem")))
	w.raw.Credential.Reread()
	require.Error(t, a.renew(t.Context(), credential), "a signer is trusted no longer than its authority")
	require.NoError(t, w.renewNow(moved, movedCredential))
}

func TestAnAgentWaitsForARawNodeThatCanSign(t *testing.T) {
	w := newWorld(t)
	a := w.agent("web-1", w.token("web", forWeb))
	token, err := certs.LoadToken(a.JoinToken, a.ID)
	require.NoError(t, err)
	require.NoError(t, os.Remove(w.rawFile("signer.pem")))
	w.raw.Credential.Reread()
	err = a.enrol(t.Context(), token, nil)
	require.ErrorAs(t, err, new(unanswered))
	require.ErrorContains(t, err, "copy its folder to it")

	other := newWorld(t)
	othersToken := other.token("web", forWeb)
	for range 8 {
		b := other.agent("web-1", othersToken)
		b.RawURLs = append(b.RawURLs, w.raw.URL)
		require.NoError(t, b.Join(t.Context()), "one good raw node is enough")
	}
}

func TestANewerTokenChangesARunningAgentsSources(t *testing.T) {
	w := newWorld(t)
	older := w.token("older", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{wire.AnySource}, Life: time.Hour})
	a, credential := w.enrolled("web-1", write(t, filepath.Join(t.TempDir(), "token"), textOf(t, w.token("web", forWeb))))
	for _, text := range []string{textOf(t, a.JoinToken), textOf(t, older)} {
		write(t, a.JoinToken, text)
		token, err := a.tokenToUse(credential, nil)
		require.NoError(t, err)
		require.Nil(t, token)
	}

	keep(t, a, credential)
	write(t, a.JoinToken, textOf(t, w.token("newer", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{"node={id}"}, Life: 2 * time.Hour})))
	require.Eventually(t, func() bool { return credential.Life() == 2*time.Hour }, time.Minute, 10*time.Millisecond)
	require.Equal(t, wire.Scope{"node=web-1"}, certs.ScopeOf(leafIn(t, credential.File)))
}

func TestAnAgentThatCannotRenewEnrolsAgainWithTheSameToken(t *testing.T) {
	w := newWorld(t)
	a, credential := w.enrolled("web-1", w.token("web", forWeb))
	w.revoke(certs.Signer.Role, certs.Signer.ID)
	keep(t, a, credential)
	require.Eventually(t, func() bool {
		_, err := askAny(t.Context(), credential, a.RawURLs, Renew, RenewRequest{})
		return err == nil
	}, time.Minute, 100*time.Millisecond)
}

func TestAFormerWiderCertificateNeitherRenewsNorEnrolsAgain(t *testing.T) {
	w := newWorld(t)
	elsewhere := w.token("elsewhere", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{"node={id}"}, Life: time.Hour})
	wide := w.token("wide", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{"host=*"}, Life: time.Hour})
	thief, stolen := w.enrolled("web-1", wide)
	host, narrow := w.enrolled("web-1", w.token("narrow", forWeb))
	require.NoError(t, w.renewNow(thief, stolen), "the narrower one has not been used")
	require.NoError(t, w.renewNow(host, narrow))
	require.ErrorContains(t, w.renewNow(thief, stolen), "its sources were changed")

	rebuilt, credential := w.enrolled("web-1", wide)
	require.Equal(t, wire.Scope{"host=web-1"}, credential.Scope())
	require.NoError(t, w.renewNow(rebuilt, credential))
	w.requireRefused(w.agent("web-1", elsewhere), "has been given other sources")
}

func TestAnAgentThatIsShutOutTriesAnOlderToken(t *testing.T) {
	w := newWorld(t)
	standing := w.token("standing", forWeb)
	a, credential := w.enrolled("web-1", w.token("leaked", forWeb))
	a.JoinToken = standing
	token, err := a.tokenToUse(credential, unanswered{os.ErrDeadlineExceeded})
	require.NoError(t, err)
	require.Nil(t, token, "an outage is no reason to go back to it")

	w.revoke(wire.Token, "leaked")
	keep(t, a, credential)
	require.Eventually(t, func() bool {
		_, err := askAny(t.Context(), credential, a.RawURLs, Renew, RenewRequest{})
		return err == nil
	}, time.Minute, 100*time.Millisecond)
}

func TestATokenDoesNotTakeTheIDOfAHostThatIsStillCalling(t *testing.T) {
	w := newWorld(t)
	file := w.token("web", forWeb)
	host, credential := w.enrolled("web-1", file)
	_, neighbour := w.enrolled("web-2", file)
	client := node.PeerClient(credential)
	_, err := Renew.Call(t.Context(), wire.HTTPTransport{Client: client}, wire.Peer{URL: w.raw.URL}, RenewRequest{})
	require.NoError(t, err)

	token, err := certs.LoadToken(file, host.ID)
	require.NoError(t, err)
	second := w.agent("web-1", file)
	for _, url := range []string{w.raw.URL, w.startRaw(w.raw.URL, "https://127.0.0.1:1").URL} {
		second.RawURLs = []string{url}
		require.ErrorContains(t, second.enrol(t.Context(), token, nil), "another agent is running with the id web-1")
		require.ErrorContains(t, second.enrol(t.Context(), token, neighbour), "another agent is running with the id web-1")
	}
	ofAnother, err := credential.Prove([]byte("another request"))
	require.NoError(t, err)
	_, err = askAny(t.Context(), token.Credential, host.RawURLs, Enrol, EnrolRequest{ID: host.ID, Request: greedyRequest(t, elliptic.P256()), Proof: ofAnother})
	require.ErrorContains(t, err, "another agent is running")
	require.NoError(t, host.enrol(t.Context(), token, credential), "the host itself may")

	client.CloseIdleConnections()
	require.NoError(t, second.Join(t.Context()), "the host has been rebuilt")
}

func TestRevokingATokenUndoesWhatAThiefEndedWithIt(t *testing.T) {
	w := newWorld(t)
	wider := certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{"host=*"}, Life: time.Hour}
	former, unconfined := w.enrolled("web-1", w.token("former", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{wire.AnySource}, Life: time.Hour}))
	host, rightful := w.enrolled("web-1", w.token("own", wider))
	thief, stolen := w.enrolled("web-1", w.token("leaked", certs.Terms{IDs: forWeb.IDs, Sources: wire.Scope{"host={id}"}, Life: time.Hour}))
	require.NoError(t, w.renewNow(host, rightful))
	require.NoError(t, w.renewNow(thief, stolen))
	require.ErrorContains(t, w.renewNow(host, rightful), "its sources were changed")
	own, err := certs.LoadToken(host.JoinToken, host.ID)
	require.NoError(t, err)
	require.ErrorContains(t, host.enrol(t.Context(), own, rightful), "has been given other sources", "its senders would drop their samples")

	w.revoke(wire.Token, "leaked")
	require.ErrorContains(t, w.renewNow(former, unconfined), "its sources were changed")
	require.NoError(t, w.renewNow(host, rightful))
	require.Equal(t, wider.Sources, rightful.Scope())
}
