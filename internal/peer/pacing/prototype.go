// Package pacing is a prototype with fixed bounds from the environment.
package pacing

import (
	"context"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

func GetSetting(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	IsEnabled = GetSetting("LNEW", 0) == 1
	in, out   = &direction{bound: GetSetting("LIN", 0) << 10}, &direction{bound: GetSetting("LOUT", 0) << 10}
	minWindow = GetSetting("LMIN", 64) << 10
	maxShare  = GetSetting("LMAX", 4096) << 10
	flowRate  = GetSetting("LFLOW", 0) << 20
	nodeRate  = GetSetting("LRATE", 0) << 20
	limiter   = rate.NewLimiter(rate.Limit(nodeRate), 360000)
)

func SetCongestion(conn net.Conn) {
	if raw, ok := conn.(syscall.Conn); ok && os.Getenv("LCC") != "" {
		socket, _ := raw.SyscallConn()
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, os.Getenv("LCC")) })
	}
}

type direction struct {
	bound  int
	mutex  sync.Mutex
	active map[*state]time.Time
}

type state struct {
	last  time.Time
	bytes uint64
	rate  float64
}

func (d *direction) adjust(s *state, socket syscall.RawConn) {
	if d.bound == 0 {
		return
	}
	now := time.Now()
	d.mutex.Lock()
	elapsed := now.Sub(s.last)
	if elapsed < 10*time.Millisecond {
		d.mutex.Unlock()
		return
	}
	s.last = now
	if d.active == nil {
		d.active = map[*state]time.Time{}
	}
	d.active[s] = now
	for k, t := range d.active {
		if now.Sub(t) > 60*time.Millisecond {
			delete(d.active, k)
		}
	}
	share := min(d.bound/len(d.active), maxShare)
	d.mutex.Unlock()
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		count := info.Bytes_received
		if d == out {
			count = info.Bytes_acked
		}
		s.rate, s.bytes = (s.rate+float64(count-s.bytes)/elapsed.Seconds())/2, count
		window := max(minWindow, share+int(s.rate*float64(info.Min_rtt)/1e6))
		if d == in {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window)
		} else {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, min(window*1e6/int(max(info.Rtt, 1)), 1<<31-1))
		}
	})
}

type Flow struct {
	net.Conn
	socket  syscall.RawConn
	in, out state
}

func Wrap(conn net.Conn) *Flow {
	socket, _ := conn.(syscall.Conn).SyscallConn()
	return &Flow{Conn: conn, socket: socket}
}

func (f *Flow) Adjust() { in.adjust(&f.in, f.socket) }

func (f *Flow) Read(buffer []byte) (int, error) {
	f.Adjust()
	return f.Conn.Read(buffer)
}

func (f *Flow) Write(data []byte) (written int, err error) {
	if len(data) < 1024 {
		if flowRate > 0 {
			_ = f.socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, flowRate) })
		}
		return f.Conn.Write(data)
	}
	out.adjust(&f.out, f.socket)
	if nodeRate == 0 {
		return f.Conn.Write(data)
	}
	for written < len(data) && err == nil {
		piece := data[written:min(len(data), written+119000)]
		_ = limiter.WaitN(context.Background(), len(piece))
		var count int
		count, err = f.Conn.Write(piece)
		written += count
	}
	return written, err
}
