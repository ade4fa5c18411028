# A fast start on a slow line

## The problem

The page downloaded 1.48 MB before it asked for a place: 1.32 MB of WebAssembly in zstd, and 156 kB of scripts and styles from a host that compresses nothing.
The aim was under 800 kB on such a host, and a picture within 12 s on 0.7 Mbps and 4 s on 4 Mbps. The tree's logic had to stay written once, in Go, and `umbra site` may need no tool but Go.

The limit: 0.7 Mbps carries 84 kB of a TCP download a second. The page itself takes three round trips, and joining and the first small chunk about 1.5 s. So 12 s leaves 840 kB.

## Where the bytes were

The module had 4.75 MB of code and 4.27 MB of data, which `xz` packs to 726 and 289 kB. Here is each package's code, packed by itself with `xz`, so the rows add up to more than the whole.

| Code | kB |
| --- | --- |
| Go's runtime, with its maps | 222 |
| The tree: `upstream` 56, `downstream` 38, `building` 29, `admission` 17, and the rest | about 190 |
| Wire, lane, carrier, transport, NAT and Noise | 82 |
| Cryptography, of which P-256, SHA-3 and BLAKE2 are 23 and never run | about 60 |
| Remuxing and playout | 37 |
| `fmt` 15, `reflect` 13 and `strconv` 17 | 44 |
| `slices`, once for each type | 27 |
| The replay: `chain` 15 and `archived` 10 | 25 |
| `time`, mostly for formatting | 18 |
| `encoding/json`, `net/http`, `regexp` | not linked |

No import was worth a tenth. Without `fmt`, `reflect`, the replay and all cryptography, the module would still have had about 1.1 MB in zstd.
So the waste was in how Go's compiler writes WebAssembly, and not in what umbra imports. Each call is 12 instructions, with a return address and a branch depth that differ from place to place, and so end every match of a packer.

## Options

| Design | Result | Taken |
| --- | --- | --- |
| A better general packer | `xz -9e` 1,022 kB. Brotli at level 11 had given 1,037 kB in 26 s, for a smaller module. | Not enough by itself |
| Rewrite the code as phrases, and pack that with zstd | Code 511 kB and data 380 kB | No |
| **Phrases and LZMA** | Code 454 kB and data 289 kB | Yes |
| Phrases, and a packer that mixes four contexts for each bit | Code 450 kB and data 321 kB | No. It was a wrong guess that this would beat LZMA. |
| A packer that predicts each phrase and operand from three contexts | Code about 390 kB, with 5.3 million mixed bits. That took 0.6 s or more in Node.js on a busy machine, for the code alone. | No. It would gain 0.7 s on 0.7 Mbps, and a phone would lose about as much on every line. The trial was a script, and is not committed. |
| A WebAssembly optimiser | | Not tried. Binaryen is a tool that users lack. |
| The browser's own cryptography | At most 37 kB | Not built. It answers later, where the tree expects an answer at once. |
| Inlining in the runtime, the tree or the network code | 15 to 20 kB more | No |
| A second Go program for the replay | | No. Each would have its own runtime, so the site would double. |
| A second module for relaying, linked in while the first runs | About 65 kB less, estimated | Not built. A call that comes before it has loaded cannot wait. |

Go's LZMA library, `ulikunitz/xz`, takes the first good match, and had gained 118 kB where `xz` gained 507. So package `lzma` has an encoder that searches for the cheapest steps.
It comes within 0.4% of `xz` on the phrases and 3% on the data. A test has that library read what it writes.

## What each change gained

The steps are in the order in which they were measured. The source grew by about 10 kB meanwhile.

| Change | Gain by itself |
| --- | --- |
| LZMA in place of zstd | 1,322 to 1,057 kB. Its script is also 12 kB smaller. |
| Count branches, jumps and return addresses from the block that they are in | Code 726 to 511 kB, by `xz` |
| Streams of their own for jumps and addresses, and for offsets | 8 kB, and 34 kB |
| A dictionary of phrases, each one step of Go's machine | 18 kB. It also cuts what LZMA must read from 4.4 to 1.5 MB. |
| Store each branch table, and do not derive it from the code | It costs 13 kB, and spares the page a second pass. |
| Clear the tables that only stack traces read, beyond the earlier ones | About 30 kB |
| Clear the names of types | 9 kB |
| Describe each 32-bit word of data by its column | About 13 kB |
| Leave the functions that watching does not run to `rest.bin` | 72 kB |
| Minify the scripts and styles with esbuild, in place of removing comments | About 45 kB on a host that compresses nothing, and 10 kB with gzip |
| Pack a language's sentences | Arabic 51 to 18 kB, and 1 kB with gzip |
| Load the replay's scripts only for the replay | 11 kB |
| Ask for the node while the scripts download | About 0.1 s, which is within the noise of two trials |
| Start with the small picture if the node came more slowly than the full one would | From the node's start to a picture on 0.7 Mbps: 3.5 and 4.7 s before, 1.6 s after |
| Ask the origin at once for the small picture, if no entry peer is known to be in that tree | 2.3 s in about half of the trials. The others do not answer such a question. |

A fixed layout for the table of functions gained 2 kB, and was not kept.

Unpacking takes 0.26 s in Node.js on a busy machine, and all but the last stream's share of that passes while the rest downloads. The module is no longer compiled while it downloads, which gained little:
browsers compile a function when it is first called. The first connection was already made during the download. Packing adds about 2.5 s to `umbra site` in a build from source, and esbuild adds 5 MB to the program.

Together, these took the median from 36 to 11.1 s on 0.7 Mbps, and from 5.2 to 3.5 s on 4 Mbps, against 2801a211, which also had no small picture.
On 50 Mbps nothing is gained: the download ends 0.14 s sooner, and unpacking then takes 0.2 s longer. [Figures](earlier-figures.md#the-page-that-needs-no-install) has the method.

## Leaving functions out safely

One program is compiled. `site/watching.go` names the functions that a watching page does not enter, and the packer follows the calls to find what only those lead to.
Each missing function is a trap. If the node ever stops, the page reloads once and fetches all of it, so a wrong list costs time and never a right answer.

That also hides a wrong list. The first one was wrong, since `main` made a replayer even to watch. The benchmark then showed the page loading in 0.4 s on 0.7 Mbps, because it timed the reload.
Now the benchmark refuses a trial that has reloaded, and a test fails if watching fetches `rest.bin`.

## What failed

In the first comparison, most trials on 4 and 50 Mbps waited 1 to 2 s for their first chunk. Each trial began while the parent still counted the last one's browser, which had been killed.
A parent with less than 2.5 times the stream to spare starts a joiner at the next chunk. The benchmark now waits between trials, but a visitor below a busy parent does wait that much longer.

`tdewolff/minify` was tried first, because it is smaller than esbuild. It joins declarations and sorts them, and so swapped two `await`s in the unpacker. The page then never started.
