package unit

// Places shares out a table, such as one of connections, among hosts.
type Places struct {
	Total, PerHost int
	// The last Reserved places go only to hosts that have under Few, so that a handful of hosts cannot fill the table.
	Reserved, Few int
}

// Admits reports whether a host gets another place, given how many are taken in all, and by that host.
func (p Places) Admits(taken, byHost int) bool {
	return taken < p.Total && byHost < p.PerHost && (taken < p.Total-p.Reserved || byHost < p.Few)
}
