package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	maxPort = 65535
	// Free ports are chosen below the ephemeral range (from 32768, or 16384 on some hosts), so
	// that no outgoing connection takes the port of a node that is restarting.
	firstFreePort   = 10000
	freePortCount   = 6000
	maxPortAttempts = 1000
)

// PortReservation keeps other users of this package, in any process, from
// choosing a loopback TCP port while nothing listens on it.
//
// The lock is a UDP socket with the same port number: it does not conflict with
// the TCP listener, and the kernel releases it when its process dies.
type PortReservation struct {
	// Address is 127.0.0.1:PORT.
	Address string

	lock net.PacketConn
}

// ReservePort reserves port, or any free port if port is 0.
func ReservePort(port int) (*PortReservation, error) {
	if port != 0 {
		return reserveExactPort(port)
	}
	var err error
	for range maxPortAttempts {
		var reservation *PortReservation
		if reservation, err = reserveExactPort(firstFreePort + rand.IntN(freePortCount)); err == nil {
			return reservation, nil
		}
	}
	return nil, fmt.Errorf("no free port after %d attempts: %w", maxPortAttempts, err)
}

func reserveExactPort(port int) (*PortReservation, error) {
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	lock, err := net.ListenPacket("udp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("reserve port %d: it is in use, probably by another local cluster", port)
	} else if err != nil {
		return nil, fmt.Errorf("reserve port %d: %w", port, err)
	}
	if err := checkTCPPort(port); err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("reserve port %d: %w", port, err)
	}
	return &PortReservation{Address: address, lock: lock}, nil
}

// checkTCPPort binds port without listening on it. A child that is forked meanwhile holds
// the socket until its exec, and a listening one would keep the port's owner from binding.
func checkTCPPort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	return errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), syscall.Close(socket))
}

// Release ends the reservation. It may be called more than once.
func (r *PortReservation) Release() { _ = r.lock.Close() }
