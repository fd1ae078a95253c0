package pairs

// story sets up a world. The faults come at about t.
type story struct {
	name string
	set  func(w *world, a, b *server, t int64)
}

func (s *server) dies(t int64) { s.stops = append(s.stops, stop{from: t, to: 2 * length, kill: true}) }

// agentAway holds up every server's queues.
func (w *world) agentAway(from, to int64) {
	for _, s := range w.servers {
		s.stalls = append(s.stalls, fault{from, to, all})
	}
}

// roll restarts the servers one after another, in a random order.
func (w *world) roll(t, down int64, how stop) {
	for _, i := range w.Perm(len(w.servers)) {
		how.from, how.to = t, t+down
		w.servers[i].stops = append(w.servers[i].stops, how)
		t += down + w.scrape + w.eval + 7*second
	}
}

func (w *world) replicas(n int) {
	for i := len(w.servers); i < n; i++ {
		w.servers = append(w.servers, &server{name: string(rune('a' + i))})
	}
}

func (w *world) oneOf(seconds ...int64) int64 { return seconds[w.IntN(len(seconds))] * second }

var stories = []story{
	{"healthy", func(w *world, a, b *server, t int64) {}},
	{"a death, and the heir reaches fewer", func(w *world, a, b *server, t int64) {
		b.blind = []fault{{0, length, 0}}
		a.dies(t)
	}},
	{"a pause, and the heir reaches fewer", func(w *world, a, b *server, t int64) {
		b.blind, a.pauses = []fault{{0, length, 0}}, []fault{{t, t + 25*second, all}}
	}},
	{"rolling, empty disks", func(w *world, a, b *server, t int64) {
		w.scrape, w.eval = 45*second, 5*second
		w.roll(t, 13*second, stop{empty: true})
	}},
	{"death, agent stops", func(w *world, a, b *server, t int64) {
		a.dies(t)
		w.agentAway(t+12*second, t+40*second)
	}},
	{"half a scrape", func(w *world, a, b *server, t int64) {
		a.stalls = []fault{{t - 8*second, length, 0}}
		a.dies(t)
	}},
	{"a queue 1m behind", func(w *world, a, b *server, t int64) {
		a.stalls = []fault{{t - minute, length, 0}}
		a.dies(t)
	}},
	{"agent restarts", func(w *world, a, b *server, t int64) { w.agentAway(t, t+20*second) }},
	{"recorded counter", func(w *world, a, b *server, t int64) {
		w.scrape, w.eval, a.stops = 60*second, 5*second, []stop{{from: t, to: t + 6*minute}}
	}},
	{"paths, new label", func(w *world, a, b *server, t int64) { w.paths, w.relabel = true, t }},
	{"rules and stamps", func(w *world, a, b *server, t int64) { w.stamps, w.hostRules = true, true }},
	{"brief label, restart", func(w *world, a, b *server, t int64) { w.roll(t, 30*second, stop{}) }},
	{"late queue", func(w *world, a, b *server, t int64) { a.stalls = []fault{{t, t + 7*minute, 0}} }},
	{"upgrade, leader away", func(w *world, a, b *server, t int64) {
		w.upgrade, b.stops, a.stalls = t, []stop{{from: t - 5*second, to: t + minute}}, []fault{{t - 40*second, t + 10*second, all}}
	}},
	{"each loses a path", func(w *world, a, b *server, t int64) {
		w.paths, a.blind, b.blind = true, []fault{{t, t + 5*minute, 0}}, []fault{{t, t + 5*minute, 1}}
	}},
	{"each loses a target", func(w *world, a, b *server, t int64) {
		w.hostRules, a.blind, b.blind = true, []fault{{t, t + 5*minute, 0}}, []fault{{t, t + 5*minute, 1}}
	}},
	{"fast rules", func(w *world, a, b *server, t int64) {
		w.scrape, w.eval = 45*second, 5*second
		w.agentAway(t, t+20*second)
	}},
	{"slow rules", func(w *world, a, b *server, t int64) { w.scrape, w.eval, w.hostRules = 5*second, 30*second, true }},
	{"two pairs", func(w *world, a, b *server, t int64) {
		w.servers = append(w.servers, &server{name: "c", first: targets}, &server{name: "d", first: targets})
		a.dies(t)
	}},
	{"eight replicas", func(w *world, a, b *server, t int64) { w.replicas(8) }},
	{"host histograms", func(w *world, a, b *server, t int64) { w.hostRules, w.eval = true, 5*second }},
	{"skew of 20 s", func(w *world, a, b *server, t int64) {
		b.skew = w.oneOf(-20, 20)
		w.roll(t, minute, stop{})
	}},
	{"new names", func(w *world, a, b *server, t int64) { w.roll(t, 30*second, stop{empty: true, rename: true}) }},
	{"long outages", func(w *world, a, b *server, t int64) { w.roll(t, 6*minute, stop{}) }},
	{"no up, blind", func(w *world, a, b *server, t int64) { w.dropUp, a.blind = true, []fault{{t, t + 5*minute, 0}} }},
	{"unseen restart", func(w *world, a, b *server, t int64) {
		w.scrape, w.eval = 60*second, 60*second
		w.roll(t, 13*second, stop{empty: true})
	}},
	{"unseen restart, new names", func(w *world, a, b *server, t int64) {
		w.scrape, w.eval = 60*second, 60*second
		w.roll(t, 13*second, stop{empty: true, rename: true})
	}},
	{"dies, a queue 3m behind", func(w *world, a, b *server, t int64) {
		a.stalls = []fault{{t - 3*minute, length, 0}}
		a.dies(t)
	}},
}

// mix has one to four faults in a random world.
var mix = story{"mix", func(w *world, _, _ *server, _ int64) {
	one := func(in int) bool { return w.IntN(in) == 0 }
	w.scrape, w.eval, w.queues = w.oneOf(5, 15, 15, 30, 60), w.oneOf(5, 15, 30, 60), 1+w.IntN(4)
	w.paths, w.hostRules, w.stamps, w.dropUp, w.rulesApart = one(4), one(2), one(3), one(8), one(4)
	if one(5) {
		w.replicas(3 + w.IntN(6))
	}
	for _, s := range w.servers {
		if one(4) {
			s.skew = w.Int64N(6*second) - 3*second
		}
	}
	for range 1 + w.IntN(4) {
		s, t, d := w.servers[w.IntN(2)], 6*minute+w.Int64N(16*minute), w.oneOf(13, 30, 60, 120, 400)
		switch w.IntN(10) {
		case 0, 1:
			s.stops = append(s.stops, stop{from: t, to: t + d, kill: one(2), empty: one(2), rename: one(4)})
		case 2:
			w.roll(t, d, stop{kill: one(4), empty: one(2), rename: one(4)})
		case 3:
			s.blind = append(s.blind, fault{t, t + d, w.IntN(targets+1) - 1})
		case 4:
			s.stalls = append(s.stalls, fault{t, t + d, w.IntN(w.queues+1) - 1})
		case 5:
			s.pauses = append(s.pauses, fault{t, t + d, all})
		case 6:
			w.agentAway(t, t+d)
		case 7:
			w.reboots = append(w.reboots, fault{t, t + d, w.IntN(targets)})
		case 8:
			w.upgrade = 6*minute - t%minute // before the faults, which would be the old release's
		case 9:
			w.relabel = t
		}
	}
}}
