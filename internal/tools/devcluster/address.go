package devcluster

// SetAddress makes the node listen on and advertise address from its next start
// on. The caller keeps address reserved.
func (n *Node) SetAddress(address string) {
	n.Address, n.Advertise = address, address
	// The last occurrence of a flag applies.
	n.Command = append(n.Command, "--listen", address, "--advertise", address)
}
