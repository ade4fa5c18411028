//go:build !unix && !windows

package station

func readChange(string) change { return change{} }
