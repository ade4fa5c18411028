//go:build !unix && !windows

package client

func readChange(string) change { return change{} }
