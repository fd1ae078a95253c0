package schedule

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// Priority says how urgent some work is. The node that wants the work states it, and every tier below obeys.
type Priority uint8

// The priorities, most urgent first.
const (
	// Urgent is a round of changes, on which the freshness of every answer rests.
	Urgent Priority = iota
	// Live is the newest panes of the generation that serves queries.
	Live
	// Query is what a user is waiting for.
	Query
	// Repair is older panes that were being served until late samples changed them.
	Repair
	// Staged is the newest panes of a generation that does not serve yet.
	Staged
	// History is older panes that a generation needs before it can serve.
	History
	// Background is work that nobody is waiting for, or that must wait while live panes are late.
	Background

	priorities = iota
)

// unstated is the priority of a call that names none. It neither delays live panes nor waits for history.
const unstated = Repair

var names = [priorities]string{"urgent", "live", "query", "repair", "staged", "history", "background"}

// handicaps are how much longer than urgent work each priority must have waited to go first. So none starves.
var handicaps = [priorities]time.Duration{0, time.Second, 2 * time.Second, 5 * time.Second, 6 * time.Second, 10 * time.Second, 30 * time.Second}

func (p Priority) String() string { return names[p] }

// Newest reports whether p is for the last few minutes of panes, which are small and are asked for again and again.
func (p Priority) Newest() bool { return p == Live || p == Staged }

// Unhurried reports whether p is for history that no query needs yet.
func (p Priority) Unhurried() bool { return p == History || p == Background }

// Client is whom some work is for. Turns are shared evenly among origins, and each origin's among its users.
// So a caller that makes up users takes nothing from other origins.
type Client struct {
	// Origin is what the node itself knows of the caller, such as its address.
	Origin string
	// User is what the caller says of whom it acts for.
	User string
}

type (
	priorityKey struct{}
	clientKey   struct{}
)

// With returns a context whose work has a priority, here and on every node that it calls.
func With(ctx context.Context, p Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, p)
}

// PriorityOf returns the priority of a context's work.
func PriorityOf(ctx context.Context) Priority {
	if p, stated := ctx.Value(priorityKey{}).(Priority); stated {
		return p
	}
	return unstated
}

// For returns a context whose work is for a client, here and on every node that it calls.
func For(ctx context.Context, c Client) context.Context {
	return context.WithValue(ctx, clientKey{}, Client{clip(c.Origin), clip(c.User)})
}

// clip bounds a name, which comes from a header.
func clip(name string) string { return name[:min(len(name), 256)] }

// ClientOf returns whom a context's work is for. The cluster's own work is for the zero Client.
func ClientOf(ctx context.Context) Client {
	c, _ := ctx.Value(clientKey{}).(Client)
	return c
}

const (
	priorityHeader = "Terrace-Priority"
	// timeoutHeader has the milliseconds that are left. A point in time would depend on two clocks.
	timeoutHeader = "Terrace-Timeout"
	originHeader  = "Terrace-Origin"
	userHeader    = "Terrace-User"
)

// Send writes a context's priority, deadline and client into the headers of a call.
func Send(ctx context.Context, h http.Header) {
	h.Set(priorityHeader, PriorityOf(ctx).String())
	if deadline, ok := ctx.Deadline(); ok {
		// Rounding up lets the caller be the first to see that time is up.
		h.Set(timeoutHeader, strconv.FormatInt(time.Until(deadline).Milliseconds()+1, 10))
	}
	if c := ClientOf(ctx); c != (Client{}) {
		h.Set(originHeader, url.QueryEscape(c.Origin))
		h.Set(userHeader, url.QueryEscape(c.User))
	}
}

// Receive returns a context with what Send wrote. A header that is missing or not understood states nothing.
func Receive(ctx context.Context, h http.Header) (context.Context, context.CancelFunc) {
	if p := slices.Index(names[:], h.Get(priorityHeader)); p >= 0 {
		ctx = With(ctx, Priority(p))
	}
	origin, _ := url.QueryUnescape(h.Get(originHeader))
	if user, _ := url.QueryUnescape(h.Get(userHeader)); origin != "" || user != "" {
		ctx = For(ctx, Client{origin, user})
	}
	if left, err := strconv.ParseInt(h.Get(timeoutHeader), 10, 32); err == nil {
		return context.WithTimeout(ctx, time.Duration(left)*time.Millisecond)
	}
	return ctx, func() {}
}
