package main

import "github.com/spf13/cobra"

// parsedFlag is a flag whose text is checked as it is read. Its value stays nil until it is set.
type parsedFlag[T any] struct {
	parse func(string) (T, error)
	text  string
	value *T
}

// addParsedFlag registers such a flag, with a default unless that is empty.
func addParsedFlag[T any](cmd *cobra.Command, name, byDefault string, parse func(string) (T, error), usage string) *parsedFlag[T] {
	f := &parsedFlag[T]{parse: parse}
	if byDefault != "" {
		cobra.CheckErr(f.Set(byDefault))
	}
	cmd.Flags().Var(f, name, usage)
	return f
}

func (f *parsedFlag[T]) String() string { return f.text }
func (f *parsedFlag[T]) Type() string   { return "value" }

func (f *parsedFlag[T]) Set(text string) error {
	value, err := f.parse(text)
	f.text, f.value = text, &value
	return err
}

// orZero returns the zero value if the flag has none.
func (f *parsedFlag[T]) orZero() (value T) {
	if f.value != nil {
		value = *f.value
	}
	return value
}
