// Package umbra holds the source of the part of umbra that runs in a browser. The program is in cmd/umbra.
package umbra

import "embed"

// Source is all that internal/app/tab is compiled from, and a little more. The program carries it, so
// that the WebAssembly in its page is always made from the same source as the program itself.
//
// A pattern cannot say "not _test.go", so each line lists the other ways in which a name can end.
//
//go:embed go.mod go.sum internal/app/tab/*.go internal/archive/archived/*[^t].go internal/archive/archived/checkpoint.go internal/archive/archived/list.go
//go:embed internal/t*/*[^t].go internal/*/*[^s]t.go internal/*/*[^e]st.go internal/*/*[^t]est.go
//go:embed internal/[bnpst]*/*/*[^t].go internal/[bnpst]*/*/*[^s]t.go internal/*/*/*[^e]st.go internal/*/*/*[^t]est.go
//go:embed internal/[nt]*/*/*/*[^t].go internal/tree/*/*/*[^s]t.go internal/tree/*/*/*[^t]est.go
var Source embed.FS
