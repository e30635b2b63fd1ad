package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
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
	// socket is bound to Address. Linux then gives the port to no outgoing connection
	// and no listener on port 0, whatever its ephemeral range is.
	socket *os.File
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
	socket, err := bindTCPPort(port)
	if err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("reserve port %d: %w", port, err)
	}
	if runtime.GOOS != "linux" {
		_ = socket.Close() // Only Linux lets a listener share the address with it.
	}
	return &PortReservation{Address: address, lock: lock, socket: socket}, nil
}

// bindTCPPort binds port without listening on it. A child that is forked meanwhile holds
// the socket until its exec, and a listening one would keep the port's owner from binding.
func bindTCPPort(port int) (*os.File, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	syscall.CloseOnExec(descriptor)
	if err := errors.Join(syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})); err != nil {
		return nil, errors.Join(err, syscall.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "reserved port"), nil
}

// Release ends the reservation. It may be called more than once.
func (r *PortReservation) Release() { _, _ = r.socket.Close(), r.lock.Close() }
