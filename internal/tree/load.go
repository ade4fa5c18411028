package tree

// Load returns the number of the node's children, and whether it or they are falling behind.
func (v *Viewer) Load() (children int, behind bool) {
	children = v.down.Children.Len()
	return children, children > 0 && (v.node.Uplink.Starved || v.down.Late)
}
