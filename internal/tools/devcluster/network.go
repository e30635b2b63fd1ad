package devcluster

// Each host (a node, or this process) has a network namespace whose eth0 is one
// end of a veth pair. The other end is a port of a bridge in the switch's
// namespace. A token bucket on each end limits one direction. The namespaces
// have no names, so the kernel removes them with the last process that uses them.

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// MaxNetworkNodeCount keeps the hosts within one /24 subnet.
	MaxNetworkNodeCount = 250
	nodePort            = "7400"
	// minBurstBytes holds one segmentation-offload packet with its headers.
	minBurstBytes = 72 << 10
	// hostQueueBytes is rarely reached, because TCP limits what each socket queues in its own host.
	hostQueueBytes = 16 << 20
	// tcpPayloadShare is the part of a full Ethernet frame that is TCP payload.
	tcpPayloadShare = 1448.0 / 1514
)

// ErrNoNamespaces means that this system or user cannot create a Network.
var ErrNoNamespaces = errors.New("emulated links need Linux, ip and tc (iproute2) in PATH, and permission to create user and network namespaces")

// Link describes each direction of the connection between a host and the switch.
type Link struct {
	RateMbit float64 `json:"rate_mbit"`
	// BufferBytes is the switch's queue towards the host. Packets beyond it are dropped.
	BufferBytes int64         `json:"buffer_bytes"`
	Delay       time.Duration `json:"delay_ns"`
	// LossShare is the fraction of packets that are dropped at random.
	LossShare float64 `json:"loss_share,omitempty"`
}

// GetTCPBandwidthMiB returns the MiB/s that plain TCP can carry in each direction.
func (l Link) GetTCPBandwidthMiB() float64 { return l.RateMbit * 1e6 / 8 * tcpPayloadShare / (1 << 20) }

func (l Link) formatQdisc(device string, queueBytes int64) string {
	const burstDuration = 500 * time.Microsecond
	burstBytes := max(minBurstBytes, l.RateMbit*1e6/8*burstDuration.Seconds())
	return fmt.Sprintf("qdisc replace dev %s root handle 1: tbf rate %.0fbit burst %.0f limit %d", device, l.RateMbit*1e6, burstBytes, queueBytes)
}

// Network connects the nodes and this process through emulated links.
type Network struct {
	switchNamespace *namespace
	// hosts holds the nodes by index, and then this process.
	hosts []*host
}

type host struct {
	namespace *namespace
	// relay is nil until the link first has delay or loss.
	relay *relay
}

// IsIsolated reports whether no network interface of this process is up, as under RunIsolated.
func IsIsolated() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
}

// NewNetwork connects nodeCount nodes and this process. It requires IsIsolated,
// so that it cannot change a network that is in use.
func NewNetwork(nodeCount int, nodeLink, ownLink Link) (*Network, error) {
	if !IsIsolated() {
		return nil, errors.New("emulated links need a process in an unused network namespace")
	}
	n := &Network{}
	if err := n.connectHosts(append(slices.Repeat([]Link{nodeLink}, nodeCount), ownLink)); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) connectHosts(links []Link) (err error) {
	if n.switchNamespace, err = openNamespace(true); err != nil {
		return err
	}
	if err := n.configure(n.switchNamespace, "ip", "link add name switch up type bridge"); err != nil {
		return err
	}
	for index, link := range links {
		hostNamespace, err := openNamespace(index < len(links)-1)
		if err != nil {
			return err
		}
		n.hosts = append(n.hosts, &host{namespace: hostNamespace})
		commands := []string{
			fmt.Sprintf("link add name eth0 address %s type veth peer name port%d netns /proc/self/fd/3", formatMAC(index), index),
			"address add " + GetNetworkIP(index) + "/24 dev eth0", "link set dev lo up", "link set dev eth0 up",
		}
		// Learned ARP entries would count towards a limit that all namespaces of the machine share.
		for peer := range links {
			commands = append(commands, fmt.Sprintf("neighbor add %s lladdr %s dev eth0", GetNetworkIP(peer), formatMAC(peer)))
		}
		if err := n.configure(hostNamespace, "ip", commands...); err != nil {
			return err
		}
		if err := n.setLink(index, link); err != nil {
			return err
		}
	}
	return nil
}

// GetNetworkIP returns the IP address that the node with that index has in a Network.
func GetNetworkIP(index int) string { return fmt.Sprintf("198.18.0.%d", index+1) }

func formatMAC(index int) string { return fmt.Sprintf("02:00:00:00:00:%02x", index+1) }

// SetLink changes the node's link, and keeps its connections open. It needs Config.Network.
func (n *Node) SetLink(link Link) error { return n.config.Network.setLink(n.Index, link) }

func (n *Network) setLink(index int, link Link) error {
	h, bridge := n.hosts[index], "switch"
	if link.Delay > 0 || link.LossShare > 0 {
		bridge = fmt.Sprintf("relay%d", index)
		if err := n.addRelay(h, bridge); err != nil {
			return err
		}
		h.relay.link.Store(&link)
	}
	return errors.Join(
		n.configure(h.namespace, "tc", link.formatQdisc("eth0", hostQueueBytes)),
		n.configure(n.switchNamespace, "tc", link.formatQdisc(fmt.Sprintf("port%d", index), link.BufferBytes)),
		n.configure(n.switchNamespace, "ip", fmt.Sprintf("link set dev port%d master %s up", index, bridge)),
	)
}

// addRelay creates bridge, which reaches the switch only through h.relay, unless it exists.
func (n *Network) addRelay(h *host, bridge string) (err error) {
	if h.relay != nil {
		return nil
	}
	if h.relay, err = startRelay(n.switchNamespace, bridge+"host", bridge+"switch"); err != nil {
		return err
	}
	return n.configure(n.switchNamespace, "ip", "link add name "+bridge+" up type bridge",
		"link set dev "+bridge+"host master "+bridge+" up", "link set dev "+bridge+"switch master switch up")
}

// configure runs commands of ip or tc in target. File descriptor 3 is the switch's namespace.
func (n *Network) configure(target *namespace, program string, commands ...string) error {
	command := exec.Command(program, "-batch", "-")
	if command.Err != nil {
		return fmt.Errorf("%w: %w", ErrNoNamespaces, command.Err)
	}
	command.Stdin, command.ExtraFiles = strings.NewReader(strings.Join(commands, "\n")+"\n"), []*os.File{n.switchNamespace.file}
	return target.run(func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("run %s %q: %w: %s", program, commands, err, output)
		}
		return nil
	})
}

// Close stops the relays and releases the namespaces.
func (n *Network) Close() {
	for _, h := range n.hosts {
		if h.relay != nil {
			h.relay.close()
		}
		_ = h.namespace.file.Close()
	}
	if n.switchNamespace != nil {
		_ = n.switchNamespace.file.Close()
	}
}

// namespace is a network namespace. A nil *namespace is that of this process.
type namespace struct{ file *os.File }

// run calls action on a thread in the namespace.
func (n *namespace) run(action func() error) error {
	return runOnDisposableThread(func() error {
		if err := n.enter(); err != nil {
			return err
		}
		return action()
	})
}
