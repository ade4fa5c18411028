//go:build lab

package main

import (
	"github.com/spf13/cobra"

	"umbra/lab/switches"
)

// This file is all that sets the lab's build apart from the released one.
func init() {
	var err error
	hooks, err = switches.MisbehaveHooks()
	cobra.CheckErr(err)
}
