package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const (
	jsonType = "application/json"
	// maxBody bounds a request. The planner sets its own limits on the queries.
	maxBody     = 32 << 20
	maxToken    = 128
	pingTimeout = time.Second
	// A route works on only largeAtOnce requests that are over smallBody.
	smallBody, largeAtOnce = 1 << 20, 2
)

// failure is the body of every reply that is not 200.
type failure struct {
	Error *wire.Error `json:"error"`
}

// Register serves the routes on mux. Each POST needs the JSON content type, and is refused to a web page
// of another origin.
func Register(mux *http.ServeMux, c *controlapi.Client) {
	token := func(given *string) error {
		*given = cmp.Or(*given, rand.Text())
		if len(*given) > maxToken {
			return fmt.Errorf("its token is over %d bytes", maxToken)
		}
		return nil
	}
	queries := func(r *PlanRequest) error {
		if r.Queries == nil {
			return errors.New("it has no list of queries; an empty one serves everything from raw")
		}
		return token(&r.Token)
	}
	post(mux, c, "plan/check", CheckMethod, queries)
	post(mux, c, "plan/install", InstallMethod, queries)
	post(mux, c, "plan/rollback", RollbackMethod, func(r *RollbackRequest) error { return token(&r.Token) })
	post(mux, c, "plan/abort", AbortMethod, func(r *AbortRequest) error { return token(&r.Token) })
	post(mux, c, "plan/shares", SetShareMethod, func(*ShareRequest) error { return nil })
	post(mux, c, "nodes/drain", DrainMethod, func(*DrainRequest) error { return nil })
	mux.HandleFunc("GET "+Prefix+"status", func(w http.ResponseWriter, r *http.Request) {
		status, err := statusOf(r.Context(), c)
		relay(w, status, err)
	})
	mux.HandleFunc("GET "+Prefix+"plan", func(w http.ResponseWriter, r *http.Request) {
		forward(w, r, c, PlansMethod, wire.Empty{})
	})
	mux.HandleFunc("GET "+Prefix+"plan/export", func(w http.ResponseWriter, r *http.Request) {
		forward(w, r, c, ExportMethod, r.URL.Query().Get("owner"))
	})
	mux.HandleFunc("GET "+Prefix+"plan/shares", func(w http.ResponseWriter, r *http.Request) {
		forward(w, r, c, SharesMethod, wire.Empty{})
	})
	mux.HandleFunc("GET "+Prefix+"hosts", func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimSpace(r.URL.Query().Get("name"))
		if name == "" || len(name) > plan.MaxSourceBytes || !utf8.ValidString(name) {
			refuse(w, http.StatusBadRequest, wire.Errorf(wire.Invalid, "give the name of a host or an agent, in at most %d bytes of UTF-8", plan.MaxSourceBytes))
			return
		}
		forward(w, r, c, HostsMethod, name)
	})
	mux.HandleFunc("GET "+Prefix+"fleet", func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		offset, err1 := strconv.Atoi(cmp.Or(query.Get("offset"), "0"))
		limit, err2 := strconv.Atoi(cmp.Or(query.Get("limit"), "0"))
		if err1 != nil || err2 != nil {
			refuse(w, http.StatusBadRequest, wire.Errorf(wire.Invalid, "offset and limit must be whole numbers"))
			return
		}
		forward(w, r, c, FleetMethod, FleetRequest{Region: query.Get("region"), Offset: offset, Limit: limit})
	})
}

func post[Request, Reply any](mux *http.ServeMux, c *controlapi.Client, route string, m wire.Method[Request, Reply], complete func(*Request) error) {
	origins := http.NewCrossOriginProtection()
	large := semaphore.NewWeighted(largeAtOnce)
	callers := []wire.Role{wire.Admin}
	if _, isOpen := any(new(Request)).(teamRequest); isOpen {
		callers = append(callers, wire.Team)
	}
	if m.Name == CheckMethod.Name { // which changes nothing
		callers = append(callers, wire.Stranger.Role)
	}
	mux.HandleFunc("POST "+Prefix+route, func(w http.ResponseWriter, r *http.Request) {
		if err := origins.Check(r); err != nil {
			refuse(w, http.StatusForbidden, wire.Errorf(wire.Denied, "%v", err))
			return
		}
		if err := wire.Permit(r, callers...); err != nil {
			refuse(w, http.StatusForbidden, wire.ErrorOf(err))
			return
		}
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != jsonType {
			refuse(w, http.StatusUnsupportedMediaType, wire.Errorf(wire.Invalid, "send the header Content-Type: %s", jsonType))
			return
		}
		if r.ContentLength < 0 || r.ContentLength > smallBody {
			if !large.TryAcquire(1) {
				refuse(w, http.StatusTooManyRequests, wire.Errorf(wire.Unavailable, "other large plans are being worked on; try again"))
				return
			}
			defer large.Release(1)
		}
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
		if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
			refuse(w, http.StatusRequestEntityTooLarge, wire.Errorf(wire.TooLarge, "the request is over %d MiB; send fewer queries", maxBody>>20))
			return
		}
		if err := checkCounts(text); err != nil {
			refuse(w, http.StatusRequestEntityTooLarge, wire.Errorf(wire.TooLarge, "%v", err))
			return
		}
		var request Request
		if err == nil {
			body := json.NewDecoder(bytes.NewReader(text))
			body.DisallowUnknownFields()
			err = body.Decode(&request)
		}
		if errors.Is(err, io.EOF) {
			err = errors.New("it is empty; send a JSON object")
		} else if err == nil {
			err = complete(&request)
		}
		if err != nil {
			refuse(w, http.StatusBadRequest, wire.Errorf(wire.Invalid, "cannot read the request: %v", err))
			return
		}
		if err := confine(r.Context(), &request); err != nil {
			refuse(w, http.StatusForbidden, wire.ErrorOf(err))
			return
		}
		forward(w, r, c, m, request)
	})
}

func forward[Request, Reply any](w http.ResponseWriter, r *http.Request, c *controlapi.Client, m wire.Method[Request, Reply], request Request) {
	reply, err := controlapi.Ask(r.Context(), c, m, request)
	relay(w, reply, err)
}

// statusOf returns the controller's status, with the controllers that this engine cannot reach. They do not know of each other.
func statusOf(ctx context.Context, c *controlapi.Client) (Status, error) {
	ping := func() map[string]error {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		return c.Unready(ctx)
	}
	unready := make(chan map[string]error, 1)
	go func() { unready <- ping() }()
	status, err := controlapi.Ask(ctx, c, StatusMethod, wire.Empty{})
	failures := <-unready
	if err == nil && len(failures) == len(c.URLs) { // One of them has answered since.
		failures = ping()
	}
	storeDown := slices.ContainsFunc(status.Problems, func(p Problem) bool { return p.Code == "raw_store" })
	for _, url := range slices.Sorted(maps.Keys(failures)) {
		switch {
		case !wire.Is(failures[url], wire.NotReady):
			status.Problems = append(status.Problems, Problem{
				Code: "controller_down", Message: fmt.Sprintf("the controller at %s is not serving: %v", url, failures[url]),
				Remedy: "Start it again. It needs no disk.",
			})
		case !storeDown:
			status.Problems = append(status.Problems, Problem{
				Code: "controller_down", Message: fmt.Sprintf("the controller at %s is up, but takes no installs yet: %v", url, failures[url]),
				Remedy: "Nothing, if it has just started or resumed. Otherwise check that it can reach the raw store.",
			})
		}
	}
	return status, err
}

func relay[Reply any](w http.ResponseWriter, reply Reply, err error) {
	switch {
	case err == nil:
		respond(w, http.StatusOK, reply)
	case wire.Is(err, wire.Invalid), wire.Is(err, wire.TooLarge):
		refuse(w, http.StatusBadRequest, wire.ErrorOf(err))
	case wire.Is(err, wire.Denied):
		refuse(w, http.StatusForbidden, wire.ErrorOf(err))
	default:
		refuse(w, http.StatusServiceUnavailable, wire.ErrorOf(err))
	}
}

func refuse(w http.ResponseWriter, status int, err *wire.Error) { respond(w, status, failure{err}) }

func respond[Body any](w http.ResponseWriter, status int, body Body) {
	w.Header().Set("Content-Type", jsonType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // a caller that has gone away needs no reply
}
