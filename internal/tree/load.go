package tree

// Load returns the number of the node's children, whether any of them is falling behind it, and whether it is late itself while it has any.
func (v *Viewer) Load() (children int, behind, late bool) {
	children = v.down.Children.Len()
	return children, children > 0 && v.node.Uplink.Starved, children > 0 && v.down.Late
}
