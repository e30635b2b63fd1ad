package dial

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// recheckInterval spaces the lookups that Recheck makes for one connection.
	recheckInterval = 500 * time.Millisecond
	recheckTimeout  = 5 * time.Second
	// movedLookupCount equal lookups in a row without a connection's IP address mean that its name has
	// moved, even if the former node still claims it. One does not, since a resolver may rotate subsets.
	movedLookupCount = 6
)

// namedConn is a connection that was dialed by name.
type namedConn struct {
	*net.TCPConn
	dialer *Dialer
	// address resolved to resolvedIPs, and ip is the one that was dialed.
	address, ip string
	resolvedIPs []string

	hasReceived, isRechecking atomic.Bool
	// The last unlistedCount lookups gave latestIPs, which is sorted, without ip. isRechecking guards both.
	latestIPs     []string
	unlistedCount int
}

// namedAddr is the RemoteAddr of conn.
type namedAddr struct {
	*net.TCPAddr
	conn *namedConn
}

func (c *namedConn) RemoteAddr() net.Addr { return namedAddr{c.TCPConn.RemoteAddr().(*net.TCPAddr), c} }

func (c *namedConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if count > 0 {
		c.hasReceived.Store(true)
	}
	return count, err
}

// Close demotes an IP address that accepted the connection and never answered, as a paused process does.
func (c *namedConn) Close() error {
	if !c.hasReceived.Load() {
		c.dialer.demoteIP(c.address, c.ip)
	}
	return c.TCPConn.Close()
}

// Demote makes later connections to the same name try the IP address of remote
// last. Like Recheck, it ignores a connection that no Dialer dialed by name.
func Demote(remote net.Addr) {
	if named, ok := remote.(namedAddr); ok {
		named.conn.dialer.demoteIP(named.conn.address, named.conn.ip)
	}
}

// HasUntriedIP reports whether the name behind remote has another IP address that has not failed.
func HasUntriedIP(remote net.Addr) bool {
	named, ok := remote.(namedAddr)
	if !ok {
		return false
	}
	c := named.conn
	c.dialer.mutex.Lock()
	defer c.dialer.mutex.Unlock()
	return slices.ContainsFunc(c.resolvedIPs, func(ip string) bool { return ip != c.ip && !slices.Contains(c.dialer.demoted[c.address], ip) })
}

// Recheck follows a failure on the connection to remote, and does not block. It closes
// the connection if a new one could reach another node: the name has moved, or it resolves
// to another IP address and isWrongNode is true. A failed lookup closes nothing.
func Recheck(remote net.Addr, isWrongNode func(context.Context) bool) {
	named, ok := remote.(namedAddr)
	if !ok || named.conn.isRechecking.Swap(true) {
		return
	}
	c := named.conn
	go func() {
		defer time.AfterFunc(recheckInterval, func() { c.isRechecking.Store(false) })
		ctx, cancel := context.WithTimeout(context.Background(), recheckTimeout)
		defer cancel()
		ips, err := c.dialer.resolveHost(ctx, c.address)
		hasOtherIP := slices.ContainsFunc(ips, func(ip string) bool { return ip != c.ip })
		if err == nil && (c.recordLookup(ips) >= movedLookupCount || (hasOtherIP && isWrongNode(ctx))) {
			Demote(remote)
			_ = c.TCPConn.Close() // It may be closed already.
		}
	}()
}

// recordLookup returns unlistedCount.
func (c *namedConn) recordLookup(ips []string) int {
	if sorted := slices.Sorted(slices.Values(ips)); !slices.Equal(sorted, c.latestIPs) {
		c.latestIPs, c.unlistedCount = sorted, 0
	}
	if !slices.Contains(ips, c.ip) {
		c.unlistedCount++
	}
	return c.unlistedCount
}
