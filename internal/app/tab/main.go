//go:build js

// Command tab is umbra inside a browser: a viewer of the one tree, compiled to WebAssembly and run in a
// Worker. It checks every signature itself, and gives the page only what it has verified.
//
// The Worker's script (web/assets/tab/worker.js) leaves the page's first message in the global
// variable "start". The messages in both directions are described in tools/jscheck/tab.d.ts.
//
// Everything here runs in callbacks from the Worker's event loop and never blocks, so nothing needs a lock.
package main

import (
	"syscall/js"
	"time"

	"umbra/internal/net/identity"
)

const statusEvery = 500 * time.Millisecond

var worker = js.Global()

func main() {
	start := worker.Get("start")
	broadcast := bytesOf(start.Get("key"))
	var obey func(message js.Value)
	if start.Get("replay").Truthy() {
		obey = newReplayer(identity.Key(broadcast), start).obey // a watching page has not downloaded that code
	} else {
		n := newNode(broadcast, start)
		obey = n.obey
		worker.Call("setInterval", callback(n.report), statusEvery.Milliseconds())
		worker.Call("queueMicrotask", callback(n.report)) // the carrier has then heard what the browser can do
	}
	worker.Set("onmessage", js.FuncOf(func(_ js.Value, args []js.Value) any {
		obey(args[0].Get("data"))
		return nil
	}))
	select {}
}

func callback(do func()) js.Func {
	return js.FuncOf(func(js.Value, []js.Value) any {
		do()
		return nil
	})
}

// object is a JavaScript object in the making.
type object = map[string]any

// post sends the page a message of this kind. The bytes, if any, go into its field "bytes".
func post(kind string, message object, bytes []byte) {
	message["kind"] = kind
	var moved []any
	if bytes != nil {
		array := arrayOf(bytes)
		message["bytes"], moved = array, []any{array.Get("buffer")}
	}
	worker.Call("postMessage", message, moved)
}

func arrayOf(bytes []byte) js.Value {
	array := worker.Get("Uint8Array").New(len(bytes))
	js.CopyBytesToJS(array, bytes)
	return array
}

func bytesOf(array js.Value) []byte {
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}
