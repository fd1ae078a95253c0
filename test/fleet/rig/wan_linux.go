package rig

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// WAN joins a centre and some regions, each a network namespace, by links with a delay. The process must be isolated,
// and is itself at the centre. It carries each packet between the sites' TUN devices, so TCP feels the delay,
// and the kernel needs no netem. The links lose nothing unless they are cut, and have no limit on their speed.
type WAN struct {
	// Regions are in the order of their round trips. They have no Limit, Received or Close of their own.
	Regions []*Machine

	// devices and toCentre are by site, and the centre is the first. toCentre has the delays one way.
	devices  []*os.File
	toCentre []time.Duration
	delayed  atomic.Bool
	// cutOff is the number of the site that is cut off, or 0 for none.
	cutOff   atomic.Int64
	carriers sync.WaitGroup
}

const (
	// The addresses are from the range that RFC 2544 sets aside for benchmarks. The last byte is 1 plus the site's number.
	wanPrefix = "198.19.0."
	// CentreAddress is that of the isolated process on its WAN.
	CentreAddress = wanPrefix + "1"
	wanDevice     = "wan"
	// wanPacketBytes is large, so that carrying the packets takes little processor time.
	wanPacketBytes = 60_000
	// packetsUnderWay is the most that one link holds in one direction.
	packetsUnderWay = 1 << 14
)

// RoundTrips are those from each of fleet.Regions to the centre.
var RoundTrips = []time.Duration{70 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 30 * time.Millisecond}

// NewWAN makes a region for each round trip to the centre. Traffic between two regions goes by way of the centre.
// The links have no delay until Delay is called. A process can have one WAN at a time.
func NewWAN(roundTrips ...time.Duration) (*WAN, error) {
	if !Isolated() {
		return nil, errors.New("a WAN needs a process that has called Isolate")
	}
	w := new(WAN)
	err := w.plugIn(CentreAddress, 0)
	for i, roundTrip := range roundTrips {
		region := &Machine{Address: wanPrefix + strconv.Itoa(2+i)}
		w.Regions = append(w.Regions, region)
		err = errors.Join(err, visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func(*os.File) (err error) {
			region.namespace, err = os.Open(threadNet)
			return errors.Join(err, w.plugIn(region.Address, roundTrip/2))
		}))
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	for site := range w.devices {
		w.carriers.Go(func() { w.carryFrom(site) })
	}
	return w, nil
}

// plugIn adds the calling thread's namespace as the next site.
func (w *WAN) plugIn(address string, toCentre time.Duration) error {
	request, err := unix.NewIfreq(wanDevice)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	w.devices, w.toCentre = append(w.devices, os.NewFile(uintptr(fd), wanDevice)), append(w.toCentre, toCentre)
	return errors.Join(err, tool("ip", "link", "set", "lo", "up"),
		tool("ip", "link", "set", wanDevice, "up", "mtu", strconv.Itoa(wanPacketBytes), "txqueuelen", strconv.Itoa(packetsUnderWay)),
		tool("ip", "address", "add", address+"/24", "dev", wanDevice))
}

// Delay gives the links their delays.
func (w *WAN) Delay() { w.delayed.Store(true) }

// Cut loses all packets to and from one of the regions, until Heal.
func (w *WAN) Cut(region *Machine) { w.cutOff.Store(int64(1 + slices.Index(w.Regions, region))) }

// Heal ends a cut.
func (w *WAN) Heal() { w.cutOff.Store(0) }

type packet struct {
	data []byte
	due  time.Time
}

// carryFrom delivers what a site sends, until its device is closed.
func (w *WAN) carryFrom(site int) {
	links := make([]chan packet, len(w.devices))
	for to := range links {
		links[to] = make(chan packet, packetsUnderWay)
		defer close(links[to])
		w.carriers.Go(func() {
			for p := range links[to] {
				time.Sleep(time.Until(p.due))
				_, _ = w.devices[to].Write(p.data) // TCP sends a lost packet again.
			}
		})
	}
	const lastByteOfDestination, version = 19, 4
	buffer := make([]byte, wanPacketBytes)
	for {
		n, err := w.devices[site].Read(buffer)
		if err != nil {
			return
		}
		to := int(buffer[lastByteOfDestination]) - 1
		if buffer[0]>>4 != version || to < 0 || to >= len(links) {
			continue
		}
		if cut := int(w.cutOff.Load()); cut != 0 && (cut == site || cut == to) {
			continue
		}
		p := packet{data: slices.Clone(buffer[:n])}
		if w.delayed.Load() {
			p.due = time.Now().Add(w.toCentre[site] + w.toCentre[to])
		}
		links[to] <- p
	}
}

// Close removes the links.
func (w *WAN) Close() (err error) {
	for _, device := range w.devices {
		err = errors.Join(err, device.Close())
	}
	w.carriers.Wait()
	for _, region := range w.Regions {
		err = errors.Join(err, region.namespace.Close())
	}
	return err
}
