package local

// Copies returns the full copies whose packets so many children of each picture take.
func Copies(full, small int) float64 { return float64(full) + float64(small)/smallPerCopy }

// OverProcessor reports whether the process has more children, with those that are leaving, than its processor has time for.
func (n *Node) OverProcessor() bool {
	full := n.Full()
	_, small := full.Account.Beside()
	return full.Allowance.Copies != nil && Copies(full.Account.Leases(), small) > float64(*full.Allowance.Copies)
}

// TooBusyToRelay reports whether the processor has time for no child at all.
func (n *Node) TooBusyToRelay() bool {
	most := n.Full().Allowance.Copies
	return most != nil && *most == 0
}
