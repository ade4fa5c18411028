# Building and shrinking the browser's WebAssembly

## The problem

The page runs the tree's own Go code. `go run ./cmd/umbra demo` on a fresh clone must need only Go, a `go install` build and a release must both
serve the page, and the WebAssembly must never be older than the program. Go has no build step that could compile it. The whole site must also stay under 1.5 MB compressed.

## Where the WebAssembly comes from

| Design | Why not |
| --- | --- |
| Commit it, with a test that it is fresh | Every change to the tree would need a new 1.3 MB binary, and any two changes would conflict. Not built. |
| Compile it from the clone when it is needed | After `go install`, the clone moves on or is deleted, and the page is then stale or missing. Not built. |
| **The program carries the source, and compiles that** | Chosen. It cannot differ from the program. |

The program runs the Go that built it, with the modules that were downloaded then, so it works offline and under `sudo`. That takes about 2 s with a warm
build cache. `go run ./tools/wasm` compiles ahead of time into a folder that is named after the source's hash, and the next build embeds that.
A release does this. The program uses such a folder only if the hash is that of its own source, so a forgotten one costs time and nothing else.

The cost: a build from source that is copied to a computer without Go cannot write the page, and says so. The embedded source had to leave out
the tests, because they name the lab, which a test forbids in the program. `go:embed` cannot exclude, so `source.go` lists the other endings of a name, and a test checks the list.

## Size

[A later entry](fast-start.md) halves what these steps left, and replaces zstd.

Gzipped, on a trial program with the tree and the transport, which took 1.40 MB.

| Step | Change | Taken |
| --- | --- | --- |
| Import the splicer with its MP4 library | +356 kB | No. `stream/media` reads and writes its few boxes directly, and a test compares the bytes with the library's. |
| Parse the link in the browser (`regexp`, `net`) | +193 kB | No. `umbra site` parses it. |
| `encoding/json` for the status | +111 kB | No. It builds JavaScript objects. |
| hls.js, to share the program's player | +120 kB | Only with a gateway. Segments go straight into Media Source. |
| No inlining | -59 kB | Yes, except in the cryptography. Keeping it there costs 16 kB. |
| One data segment in place of the linker's 80,000 | -94 kB, or -140 kB without inlining | Yes |
| Clear P-256's table, which X25519 drags in and nothing reads | -88 kB | Yes |
| Leave the comments out of the page's own scripts | -16 kB | Yes, once the site had grown to 1.498 MB |
| One kind of sort for the rows of a list, since each kind is compiled once for each type | -5 to -8 kB | Yes |
| The stable sort for checkpoints, which compiles to less code | -6 kB | Yes |
| xz, with the Go encoder `ulikunitz/xz` | -118 kB, where `xz -9` gives -507 kB | No |
| zstd, with a decoder in JavaScript | -140 kB, but 195 ms to unpack where gzip takes 29 ms | Yes, once the site had 3 kB left under its limit. With `fzstd` and a window of 2 MB, it went from 1,496,509 to 1,342,635 bytes. It unpacks while it downloads. |
| Clear the files and line numbers that stack traces show | -83 kB, with zstd | Yes, once the small picture and buildings had taken the site to 1.58 MB |
| Clear the functions' names too | about -75 kB, with zstd | Yes. A panic in the page still gives its message. For a trace, build without `clearDebugTables`. |
| Brotli | | No. Chromium's `DecompressionStream` lacks it, and a static host cannot be relied on to send it. The Go encoder gave 1,199 kB in 1 s at level 9, and 1,037 kB in 26 s at level 11, where zstd gave 1,272 kB in 0.4 s. A decoder would bring Brotli's dictionary with it. |

Every figure is gzip's unless it says otherwise. The module is stored packed under a neutral name, and the page unpacks it while it compiles. So it is small on any host, whatever that knows about WebAssembly.
