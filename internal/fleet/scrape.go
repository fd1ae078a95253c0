package fleet

import "math"

// For six minutes of every half hour, the largest service and every tenth after it are slow and fail more often.
const (
	incidentEvery    = 1800.0
	incidentLasts    = 360.0
	incidentSlowdown = 8
)

// work is seconds of traffic since the epoch, weighted by the time of day. Both parts only grow.
type work struct{ normal, incident float64 }

func (p *pod) work(t int64) work {
	const day = 86400 / (2 * math.Pi)
	s := float64(t) / 1000
	w := work{normal: s + 0.4*day*math.Sin(s/day)}
	if p.service%10 == 0 {
		w.incident = math.Floor(s/incidentEvery)*incidentLasts + min(math.Mod(s, incidentEvery), incidentLasts)
		// An incident takes over half of the traffic, which is less than the quietest hour has.
		w.incident /= 2
		w.normal -= w.incident
	}
	return w
}

// meter reads the counters of one process at one scrape. Each counter stands at a random point between the work
// done by this scrape and by the next. So it is noisy, never falls, and needs no earlier sample.
type meter struct {
	done, step work
	dice       dice
	draws      int64
}

func (m *meter) unit() float64 {
	m.draws++
	return m.dice.at(m.draws).unit()
}

func (m *meter) count(normal, incident float64) float64 {
	u := m.unit()
	return math.Floor(normal*(m.done.normal+u*m.step.normal) + incident*(m.done.incident+u*m.step.incident))
}

// Fill writes the values of a scrape into row, which has Width cells. Those of series that thinning leaves out mean nothing.
func (h *Host) Fill(scrape int64, row []float64) {
	h.fillNode(scrape, row[:h.nodeWidth()])
	for slot := range h.pods {
		h.fillPod(&h.pods[slot], scrape, row[h.nodeWidth()+slot*h.podWidth():])
	}
}

func (h *Host) fillNode(scrape int64, row []float64) {
	interval := float64(h.Interval) / 1000
	m := meter{
		done: work{normal: float64(scrape-h.boots.start(scrape)) * interval},
		step: work{normal: interval},
		dice: h.dice.at(scrape),
	}
	busy := 0.1 + 0.6*h.dice.sub("busy").unit()
	memory := float64(int64(32<<30) << h.dice.sub("memory").below(3))
	copy(row, []float64{
		1,
		math.Round(100*busy*float64(h.cpus)*(0.5+m.unit())) / 100,
		memory,
		4096 * math.Floor(memory*(1-busy)*(0.9+0.1*m.unit())/4096),
		math.Round(2000*(m.unit()-0.5)) / 1e6,
		m.count(4e7*busy, 0),
		m.count(9e7*busy, 0),
	})
	modes := [len(cpuModes)]float64{0.7 * busy, 0.25 * busy, 0.05 * busy, 1 - busy}
	for i := range row[len(nodeMetrics):] {
		row[len(nodeMetrics)+i] = m.count(100*modes[i%len(modes)], 0) / 100
	}
}

func (h *Host) fillPod(p *pod, scrape int64, row []float64) {
	born, _ := p.life(scrape)
	started := max(born, p.restarts.start(scrape))
	start, now, next := p.work(h.Time(started)), p.work(h.Time(scrape)), p.work(h.Time(scrape+1))
	m := meter{
		done: work{now.normal - start.normal, now.incident - start.incident},
		step: work{next.normal - now.normal, next.incident - now.incident},
		dice: p.dice.at(-scrape),
	}
	for route := range h.routes {
		if scrape < h.full && route != p.thinRoute {
			// Each bucket and code takes one draw.
			m.draws += int64(len(p.classic) + len(statusCodes))
			row = row[routeSeries:]
			continue
		}
		rate := p.rate / float64(3*(route+1))
		var count, sum float64
		for i, s := range p.classic {
			n := m.count(rate*s.normal, rate*s.incident)
			count, sum = count+n, sum+n*s.seconds
			row[i] = count
		}
		copy(row[len(p.classic):], []float64{
			sum, count,
			m.count(rate*0.978, rate*0.8), m.count(rate*0.02, rate*0.02), m.count(rate*0.002, rate*0.18),
		})
		row = row[routeSeries:]
	}

	median := p.median
	if m.step.incident > 0 {
		median *= incidentSlowdown
	}
	copy(row, []float64{
		math.Round(1e6*median*math.Exp(math.Sqrt2*math.Erfinv(1.9999*(m.unit()-0.5)))) / 1e6,
		m.count(p.rate/2, p.rate) / 100,
		4096 * math.Floor(2e4*(1+3*p.dice.unit())*(1+0.05*m.unit())+m.done.normal),
		math.Floor(p.rate * median * m.unit() * m.unit()),
	})
	row = row[len(podMetrics):]

	row[0] = 0
	for i, s := range p.native {
		row[1+i] = m.count(p.rate*s.normal, p.rate*s.incident)
		row[0] += row[1+i] * s.seconds
	}
	p.fillTeam(&m, row[len(row)-p.teamWidth():])
}
