// Package fleet simulates the hosts that Terrace monitors, and sends their samples by Remote Write.
//
// Every sample is a pure function of a Model, a host number and a scrape number, and scrape numbers count from
// the Unix epoch. So any machine can send any slice of a fleet, a restarted sender repeats itself exactly, and a
// checker recomputes the data instead of storing it.
package fleet

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Model describes a fleet. A host does not depend on the number of hosts, so a small fleet is the start of a large one.
type Model struct {
	Seed        uint64  `default:"1"    help:"Seed of all data."                         json:"seed"`
	Series      int     `default:"1500" help:"Active series on each host, roughly."      json:"series"`
	Services    int     `default:"500"  help:"Services, whose sizes follow Zipf's law."  json:"services"`
	Late        float64 `default:"0.01" help:"Share of hosts that send 30 to 120s late." json:"late"`
	Even        bool    `help:"Deal the services to pods in turn, so that a small fleet has them all." json:"even,omitempty"`
	Company     int     `placeholder:"TEAMS" help:"Teams that each run a service, and have metrics and a dashboard of their own." json:"company,omitempty"`
	RegionHosts int     `help:"How many hosts in a row have one region. The default is 1." json:"region_hosts,omitempty"`
	// Deploy, unless it is 0, is a Unix millisecond. Every pod is replaced in the DeployLength after it. No earlier sample depends on it.
	Deploy int64 `json:"deploy,omitempty" kong:"-"`
}

// DeployLength is how long a deploy takes to replace every pod.
const DeployLength = 2 * time.Minute

// DefaultModel returns the fleet that the flags default to.
func DefaultModel() Model { return Model{Seed: 1, Series: 1500, Services: 500, Late: 0.01} }

// Validate reports a model that cannot be simulated.
func (m Model) Validate() error {
	if m.Series < 1 || m.Series > 1_000_000 || m.Services < 1 || m.Services > 1_000_000 {
		return errors.New("series and services must each be between 1 and 1000000")
	}
	if !(m.Late >= 0 && m.Late <= 1) {
		return errors.New("the share of late hosts must be between 0 and 1")
	}
	if m.Company < 0 || m.Company > m.Services {
		return errors.New("a company can have as many teams as there are services, and no more")
	}
	return nil
}

// Regions are dealt to hosts in turn.
var Regions = []string{"us-east", "eu-west", "us-west", "ap-south"}

// Unlabelled is the number of the one host whose series have no host label, as those of a batch job or a ruler do not.
const Unlabelled = 1 << 30

// HostName returns the value of a host's host label.
func HostName(host int) string {
	if host == Unlabelled {
		return ""
	}
	return fmt.Sprintf("host-%05d", host)
}

// ServiceName names the service of a rank. Rank 0 is the largest.
func ServiceName(rank int) string {
	if hot := [...]string{"tracking", "dispatch", "billing", "routing", "customs"}; rank < len(hot) {
		return hot[rank]
	}
	return fmt.Sprintf("svc-%03d", rank)
}

// Zipf maps u in [0, 1) to a rank below n. Rank r has a probability of about 1/(r+1), scaled.
func Zipf(u float64, n int) int { return min(n-1, int(math.Pow(float64(n+1), u))-1) }

// Clock is the times of one host's scrapes, in milliseconds.
type Clock struct{ Interval, Phase int64 }

// Time returns the timestamp of a scrape.
func (c Clock) Time(scrape int64) int64 { return scrape*c.Interval + c.Phase }

// Scrape returns the newest scrape at or before t.
func (c Clock) Scrape(t int64) int64 { return (t - c.Phase) / c.Interval }

// Clock returns a host's clock. Phases are uniform, but some hosts scrape on round times, where windows open and close:
// one in 16 of the first 256, and so few of the rest that a large fleet sends no burst.
func (m Model) Clock(host int) Clock {
	r := m.dice(host).sub("clock")
	c := Clock{Interval: [...]int64{10_000, 12_000, 15_000}[r.at(0).below(3)]}
	oneIn := int64(16)
	if host >= 256 {
		oneIn = 1024
	}
	if r.at(1).below(oneIn) > 0 {
		c.Phase = r.at(2).below(c.Interval)
	}
	return c
}

// Delay returns how long a host holds each scrape before sending it. Late hosts are evenly spaced from host 0 on,
// so that even a small fleet has one.
func (m Model) Delay(host int) time.Duration {
	if math.Ceil(float64(host+1)*m.Late) == math.Ceil(float64(host)*m.Late) {
		return 0
	}
	return time.Duration(30_000+m.dice(host).sub("delay").below(90_000)) * time.Millisecond
}

func (m Model) dice(host int) dice { return dice(m.Seed).sub("host").at(int64(host)) }

// dice is a random number from which more are derived by name or position, in any order.
type dice uint64

// at is the SplitMix64 sequence that starts at d.
func (d dice) at(i int64) dice {
	z := d + dice(i+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (d dice) sub(name string) dice {
	for i := range len(name) {
		d = d.at(int64(name[i]))
	}
	return d
}

func (d dice) unit() float64       { return float64(int64(d>>11)) / (1 << 53) }
func (d dice) below(n int64) int64 { return int64(d>>1) % n }

// cycle divides scrapes into runs of equal length, such as the lives of a pod.
type cycle struct{ length, offset int64 }

func newCycle(r dice, c Clock, shortest, longest time.Duration) cycle {
	length := (shortest.Milliseconds() + r.at(0).below((longest - shortest).Milliseconds())) / c.Interval
	return cycle{length, r.at(1).below(length)}
}

func (c cycle) number(scrape int64) int64 { return (scrape + c.offset) / c.length }
func (c cycle) start(scrape int64) int64  { return c.number(scrape)*c.length - c.offset }
