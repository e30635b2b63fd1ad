// Package dial connects to a node by name. A name may resolve to several IP
// addresses, of which some are dead, silent or another node's, and it may resolve
// elsewhere while a connection is open.
//
// A Dialer tries first the IP address that failed least recently. Only the protocol
// can tell that the wrong node answers, so it reports that with Demote or Recheck.
// Both take the connection's RemoteAddr, which TLS, gRPC and HTTP all pass on.
package dial

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// attemptDelay is how long one IP address is tried alone before the next is tried beside it.
const attemptDelay = 200 * time.Millisecond

// Handshake completes a new connection. If it fails, the next IP address is tried.
type Handshake func(ctx context.Context, conn net.Conn) (net.Conn, error)

// Dialer is safe for concurrent use. The zero value is ready.
type Dialer struct {
	// LookupHost defaults to that of net.DefaultResolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)

	mutex sync.Mutex
	// demoted holds the IP addresses that have failed for each HOST:PORT, the most recent last.
	demoted map[string][]string
}

// Dial connects to address, which is HOST:PORT. handshake may be nil.
func (d *Dialer) Dial(ctx context.Context, address string, handshake Handshake) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return runHandshake(ctx, conn, handshake)
	}
	ips, err := d.resolveHost(ctx, address)
	if err != nil {
		return nil, err
	}
	return d.raceAttempts(ctx, address, ips, func(ctx context.Context, ip string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		if err != nil {
			return nil, err
		}
		return runHandshake(ctx, &namedConn{TCPConn: conn.(*net.TCPConn), dialer: d, address: address, ip: ip, resolvedIPs: ips}, handshake)
	})
}

func runHandshake(ctx context.Context, conn net.Conn, handshake Handshake) (net.Conn, error) {
	if handshake == nil {
		return conn, nil
	}
	completed, err := handshake(ctx, conn)
	if err != nil {
		_ = conn.Close() // The handshake's error is the cause.
		return nil, err
	}
	return completed, nil
}

// resolveHost returns at least one IP address, in the order in which to try them.
func (d *Dialer) resolveHost(ctx context.Context, address string) ([]string, error) {
	lookupHost := d.LookupHost
	if lookupHost == nil {
		lookupHost = net.DefaultResolver.LookupHost
	}
	host, _, _ := net.SplitHostPort(address) // Dial has validated it.
	ips, err := lookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	if len(ips) == 0 {
		return nil, fmt.Errorf("lookup %s: no IP address", host)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	demoted := slices.DeleteFunc(d.demoted[address], func(ip string) bool { return !slices.Contains(ips, ip) })
	if demoted != nil {
		d.demoted[address] = demoted
	}
	return slices.SortedStableFunc(slices.Values(ips), func(a, b string) int { return slices.Index(demoted, a) - slices.Index(demoted, b) }), nil
}

func (d *Dialer) demoteIP(address, ip string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.demoted == nil {
		d.demoted = map[string][]string{}
	}
	d.demoted[address] = append(slices.DeleteFunc(d.demoted[address], func(other string) bool { return other == ip }), ip)
}

type attemptResult struct {
	index int
	conn  net.Conn
	err   error
}

// raceAttempts returns the first connection that completes, and demotes the IP
// addresses before it. If every attempt fails, the error wraps all their errors.
func (d *Dialer) raceAttempts(ctx context.Context, address string, ips []string, attempt func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, finished := make(chan attemptResult), make(chan struct{})
	defer close(finished)
	runAttempt := func(index int) {
		conn, err := attempt(ctx, ips[index])
		select {
		case results <- attemptResult{index, conn, err}:
		case <-finished:
			if err == nil {
				_ = conn.Close() // Another attempt has won.
			}
		}
	}
	var failures error
	for startedCount, failedCount := 0, 0; failedCount < len(ips); {
		var nextAttemptDue <-chan time.Time
		if startedCount < len(ips) {
			go runAttempt(startedCount)
			startedCount, nextAttemptDue = startedCount+1, time.After(attemptDelay)
		}
		select {
		case <-nextAttemptDue:
		case result := <-results:
			if result.err == nil {
				for _, ip := range ips[:result.index] {
					d.demoteIP(address, ip)
				}
				return result.conn, nil
			}
			if failedCount++; failures == nil {
				failures = result.err
			} else {
				failures = fmt.Errorf("%w; %w", failures, result.err)
			}
		}
	}
	return nil, failures
}

// NewTLSHandshake returns a Handshake that verifies the host of address, and yields a *tls.Conn.
func NewTLSHandshake(address string, config *tls.Config) Handshake {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // Dial refuses an invalid address.
	return func(ctx context.Context, conn net.Conn) (net.Conn, error) {
		secured := tls.Client(conn, config)
		return secured, secured.HandshakeContext(ctx)
	}
}
