package devcluster

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPacketBytes holds a segmentation-offload packet with its headers.
	maxPacketBytes = 128 << 10
	// maxDelayedPackets bounds each direction. The kernel drops what the relay does not read.
	maxDelayedPackets = 16 << 10
)

// relay copies packets between two TAP devices, with the delay and loss of link.
// The netem qdisc does the same, but many virtual machines' kernels lack it.
type relay struct {
	link    atomic.Pointer[Link]
	devices [2]*os.File
	tasks   sync.WaitGroup
}

type delayedPacket struct {
	data []byte
	due  time.Time
}

func startRelay(parent *namespace, firstDevice, secondDevice string) (*relay, error) {
	r := &relay{}
	r.link.Store(&Link{})
	err := parent.run(func() (err error) {
		if r.devices[0], err = createTAP(firstDevice); err == nil {
			r.devices[1], err = createTAP(secondDevice)
		}
		return err
	})
	if err != nil {
		r.close()
		return nil, err
	}
	for index, source := range r.devices {
		packets := make(chan delayedPacket, maxDelayedPackets)
		r.tasks.Go(func() { r.readPackets(source, packets) })
		r.tasks.Go(func() { writePackets(r.devices[1-index], packets) })
	}
	return r, nil
}

func (r *relay) readPackets(source *os.File, packets chan<- delayedPacket) {
	defer close(packets)
	buffer := make([]byte, maxPacketBytes)
	for {
		sizeBytes, err := source.Read(buffer)
		if err != nil {
			return
		}
		if link := r.link.Load(); rand.Float64() >= link.LossShare {
			packets <- delayedPacket{bytes.Clone(buffer[:sizeBytes]), time.Now().Add(link.Delay)}
		}
	}
}

func writePackets(destination *os.File, packets <-chan delayedPacket) {
	for packet := range packets {
		time.Sleep(time.Until(packet.due))
		_, _ = destination.Write(packet.data) // A device that is down or closed loses the packet.
	}
}

func (r *relay) close() {
	for _, device := range r.devices {
		_ = device.Close()
	}
	r.tasks.Wait()
}
