package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// This file refuses flags that an archive command would otherwise pass over in silence.

// emptyIsAValue annotates a flag to which "" means something.
const emptyIsAValue = "empty-is-a-value"

// singleValue is a flag that takes one value. By default a second one would replace the first, and an empty one would count as no flag.
type singleValue struct {
	pflag.Value
	given      *string
	mayBeEmpty bool
}

func (v *singleValue) Set(text string) error {
	if strings.TrimSpace(text) == "" && !(v.mayBeEmpty && text == "") {
		return errors.New("give a value, or leave the flag out")
	}
	if v.given != nil && *v.given != text {
		return fmt.Errorf("it takes one value, and was already given %q", *v.given)
	}
	v.given = &text
	return v.Value.Set(text)
}

// takeSingleValues makes a singleValue of each flag of the commands that is neither a switch nor a list.
func takeSingleValues(commands []*cobra.Command) {
	for _, cmd := range commands {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if _, isList := f.Value.(pflag.SliceValue); !isList && f.NoOptDefVal == "" {
				f.Value = &singleValue{Value: f.Value, mayBeEmpty: f.Annotations[emptyIsAValue] != nil}
			}
		})
	}
}

// refuseOtherFlags fails if the command was given a flag but the one that chose its mode, and the others that this mode uses.
func refuseOtherFlags(cmd *cobra.Command, mode string, used ...string) (err error) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Changed && f.Name != mode && !slices.Contains(used, f.Name) {
			err = fmt.Errorf("--%s has no effect with --%s: leave one of them out", f.Name, mode)
		}
	})
	return err
}

// note says on standard error that a flag did less than it seems to.
func (f *archiveFlags) note(cmd *cobra.Command, text string) {
	if f.json {
		writeJSON(cmd.ErrOrStderr(), map[string]string{"event": "note", "note": text})
	} else {
		cmd.PrintErrln(text)
	}
}
