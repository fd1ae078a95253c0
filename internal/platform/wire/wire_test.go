package wire

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func serve(t *testing.T, caller Identity, register func(Server)) (Transport, Peer) {
	mux := http.NewServeMux()
	register(HTTPServer{Mux: mux})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mux.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller)))
	}))
	t.Cleanup(server.Close)
	return HTTPTransport{Client: server.Client()}, Peer{URL: server.URL}
}

var echo = Method[string, string]{Name: "agent/echo"}

func TestRepliesAndErrorCodesCrossTheWire(t *testing.T) {
	transport, peer := serve(t, Local, func(s Server) {
		echo.Handle(s, func(_ context.Context, text string) (string, error) {
			switch text {
			case "coded":
				return "", fmt.Errorf("wrapped: %w", Errorf(OverBudget, "full"))
			case "long":
				return "", Errorf(NotReady, "a%s", strings.Repeat("é", maxShortReply))
			case "plain":
				return "", errors.New("broke")
			}
			return text, nil
		})
	})
	reply, err := echo.Call(t.Context(), transport, peer, "hello")
	require.NoError(t, err)
	require.Equal(t, "hello", reply)
	for request, code := range map[string]Code{"coded": OverBudget, "long": NotReady, "plain": Unavailable} {
		_, err = echo.Call(t.Context(), transport, peer, request)
		require.Equal(t, code, ErrorOf(err).Code, request)
	}
	_, err = transport.RoundTrip(t.Context(), peer, echo.Name, []byte{0xff})
	require.True(t, Is(err, Invalid), err)
	_, err = transport.RoundTrip(t.Context(), peer, "agent/missing", nil)
	require.True(t, Is(err, Unavailable), err)
}

func TestOversizedBodiesAreRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, echo.Name) {
			w.Header().Set("Content-Length", fmt.Sprint(maxAgentReply+1))
			return
		}
		for chunk := make([]byte, 4096); r.Context().Err() == nil; { // of no declared length, and endless
			_, _ = w.Write(chunk)
		}
	}))
	defer server.Close()
	for _, method := range []string{echo.Name, Ping.Name} {
		_, err := HTTPTransport{Client: server.Client()}.RoundTrip(t.Context(), Peer{URL: server.URL}, method, nil)
		require.True(t, Is(err, TooLarge), err)
	}

	mux := http.NewServeMux()
	ServePing(HTTPServer{Mux: mux})
	request, reply := httptest.NewRequest(http.MethodPost, prefix+Ping.Name, nil), httptest.NewRecorder()
	request.Header.Set("Content-Type", contentType)
	request.ContentLength = maxRequest + 1
	mux.ServeHTTP(reply, request)
	require.Contains(t, reply.Body.String(), TooLarge)
}

func TestEachMethodIsOpenOnlyToItsCallers(t *testing.T) {
	for method, want := range map[string][]Role{
		"ping":                                  NodeRoles,
		"agent/panes":                           {Aggregator},
		"aggregator/panes":                      {Aggregator, Engine},
		"aggregator/prepare":                    {Aggregator, Engine, Controller},
		"engine/read":                           {Engine},
		"controller/offer":                      {Engine},
		"controller/queries":                    {Engine},
		"raw/catalog-append":                    {Controller},
		"raw/catalog-snapshot":                  {Controller},
		"raw/catalog-follow":                    {Controller, Aggregator, Engine, Admin},
		"raw/writers":                           {Raw, Controller, Aggregator, Engine, Admin},
		"raw/find":                              {Raw, Controller, Aggregator, Engine, Admin},
		"raw/recall":                            {Agent},
		"raw/import":                            {Admin},
		"raw/clear-gap":                         {Admin},
		"controller/report":                     {Aggregator, Engine},
		"controller/report/forwarded":           {Controller},
		"controller/planning/install":           {Engine},
		"controller/planning/install/forwarded": {Controller},
		"unheard-of":                            nil,
	} {
		var got []Role
		for _, role := range append([]Role{Admin, Stranger.Role}, NodeRoles...) {
			m := Method[Empty, Empty]{Name: method}
			transport, peer := serve(t, Identity{Role: role, ID: "x"}, func(s Server) {
				m.Handle(s, func(context.Context, Empty) (Empty, error) { return Empty{}, nil })
			})
			if _, err := m.Call(t.Context(), transport, peer, Empty{}); err == nil {
				got = append(got, role)
			} else {
				require.True(t, Is(err, Denied), err)
			}
		}
		require.ElementsMatch(t, want, got, method)
	}
}

func TestWithoutCertificatesOnlyLoopbackNamesArePermitted(t *testing.T) {
	for host, want := range map[string]bool{
		"127.0.0.1:1": true, "127.8.8.8": true, "[::1]:1": true, "LocalHost:1": true,
		"rebound.example:1": false, "127.0.0.1.example": false, "localhost.example": false, "": false,
	} {
		request := httptest.NewRequestWithContext(WithCaller(t.Context(), Local), http.MethodPost, "/", nil)
		request.Host = host
		require.Equal(t, want, Permit(request, Admin) == nil, host)
	}
}

func FuzzHandle(f *testing.F) {
	type message struct {
		Names []string
		Sizes map[uint64]int64
		Err   *Error
	}
	var handler Handler
	Method[message, message]{}.Handle(serverFunc(func(h Handler) { handler = h }), func(_ context.Context, m message) (message, error) { return m, nil })
	f.Add([]byte("\xa1eNames\x81aa"))
	f.Add([]byte("\xa1eNames\x9a\x7f\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if reply, err := handler(t.Context(), body); err != nil {
			require.True(t, Is(err, Invalid), err)
		} else {
			require.NoError(t, Decoder.Unmarshal(reply, new(message)))
		}
	})
}

type serverFunc func(Handler)

func (f serverFunc) Serve(_ string, h Handler) { f(h) }

func TestAReplyIsTooLargeOnlyIfItWouldNotFitOnAnIdleNode(t *testing.T) {
	sized := Method[int, []byte]{Name: "agent/sized"}
	transport, peer := serve(t, Local, func(s Server) {
		sized.Handle(s, func(_ context.Context, bytes int) ([]byte, error) { return make([]byte, bytes), nil })
	})
	charged := HTTPTransport{Client: transport.(HTTPTransport).Client, Account: memory.New(16 << 20)}
	others := charged.Account.Open(memory.Upkeep, func(error) {})
	require.NoError(t, others.Add(9<<20))
	_, err := sized.Call(t.Context(), charged, peer, 1<<20)
	require.Equal(t, NoRoom, ErrorOf(err).Code)

	others.Close()
	_, err = sized.Call(t.Context(), charged, peer, 1<<20)
	require.NoError(t, err)
	_, err = sized.Call(t.Context(), charged, peer, 4<<20)
	require.Equal(t, TooLarge, ErrorOf(err).Code)
}
