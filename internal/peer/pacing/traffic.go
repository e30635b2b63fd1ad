package pacing

import "net"

// Traffic is the kernel's count of a connection's bytes. Unlike reads and writes, it does not depend on buffers or TLS records.
type Traffic struct {
	ReceivedBytes, AcknowledgedBytes uint64
	// HasBacklog means that written bytes wait for their transmission or retransmission.
	HasBacklog bool
	// IsLongPath means that the round trip is at least longRoundTrip.
	IsLongPath bool
}

// ReadTraffic returns the zero value if conn is closed or has no counters. A simulated connection has its own.
func ReadTraffic(conn net.Conn) Traffic {
	if simulated, ok := conn.(interface{ ReadTraffic() Traffic }); ok {
		return simulated.ReadTraffic()
	}
	var counters socketCounters
	if socket := getSocket(conn); socket != nil {
		counters, _ = socket.readCounters() // It returns the zero value with an error.
	}
	return Traffic{
		ReceivedBytes: counters.receivedBytes, AcknowledgedBytes: counters.acknowledgedBytes,
		HasBacklog: counters.hasBacklog, IsLongPath: counters.minRoundTrip >= longRoundTrip,
	}
}
