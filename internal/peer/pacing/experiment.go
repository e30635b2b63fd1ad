package pacing

import (
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

func getSetting(name string, fallback int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv(name), 10, 64); err == nil {
		return value
	}
	return fallback
}

var (
	xOutMin = getSetting("LOUT", 32) << 10
	xInMin  = getSetting("LIN", 64) << 10
	xCap    = getSetting("LCAP", 20)
	xFactor = getSetting("LFACTOR", 2)
	xDead   = getSetting("LDEAD", 10)
	xJitter = float64(getSetting("LJIT", 100)) / 100
	xFloor  = float64(getSetting("LFLOOR", 16) << 10)
	xPeak   = float64(getSetting("LPEAK", 1))
	xSlow   = getSetting("LSLOW", 0)
	Uploads = getSetting("LUP", 5)
	xSegs   = getSetting("LSEGS", 1)
	xMax    = float64(getSetting("LMAX", 1<<20) << 10)
	xInMax  = getSetting("LINMAX", 1<<20) << 10
	xGain   = getSetting("LGAIN", 25)
	xInit   = getSetting("LINIT", 256) << 10
)

func SetCongestion(conn net.Conn) {
	if raw, ok := conn.(syscall.Conn); ok && os.Getenv("LCC") != "" {
		socket, _ := raw.SyscallConn()
		_ = socket.Control(func(fd uintptr) {
			_ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, os.Getenv("LCC"))
		})
	}
}

var (
	xInFixed, xRate, xAck, xPing, xClientMax int64 = 0, 0, 0, 1, 1 << 30
	xLimiter                                       = rate.NewLimiter(1, 360000)
	xPlan                                          = os.Getenv("LAB")
)

// applyPlan switches to the next of LAB's settings every 4 s of the wall clock, so that one run compares them.
func applyPlan() {
	if xPlan == "" {
		return
	}
	steps := strings.Split(xPlan, "/")
	var v [8]int64
	for index, text := range strings.Split(steps[time.Now().Unix()/4%int64(len(steps))], ",") {
		v[index], _ = strconv.ParseInt(text, 10, 64)
	}
	xInFixed, xMax, xFloor, xClientMax, xSlow, xRate, xAck, xPing, xJitter = v[0]<<10, float64(v[1]<<10), float64(v[1]<<10), v[2]<<10, v[3], v[4]<<20, v[5], v[6], float64(v[7])/100
	if xJitter > 0 {
		xFloor = 16 << 10
	}
	xLimiter.SetLimit(rate.Limit(max(xRate, 100<<20)))
}

type delayedAcks struct {
	net.Conn
	socket syscall.RawConn
	last   time.Time
}

func DelayAcks(conn net.Conn) net.Conn {
	if getSetting("LACK", 0) == 0 {
		return conn
	}
	return &delayedAcks{Conn: conn, socket: newWindow(conn).socket.(tcpSocket).RawConn}
}

func (c *delayedAcks) Read(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(c.last) > 40*time.Millisecond {
		c.last = now
		_ = c.socket.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1-int(xAck))
		})
	}
	return c.Conn.Read(buffer)
}
