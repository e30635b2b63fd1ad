//go:build !linux

package pacing

import "errors"

func (tcpSocket) readCounters() (socketCounters, error) {
	return socketCounters{}, errors.ErrUnsupported
}

func (tcpSocket) setWindow(int) {}

func (tcpSocket) growSendBuffer() bool { return true }
