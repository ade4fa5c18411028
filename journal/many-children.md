# One relay and hundreds of children

## The limit

A child takes 178 datagrams a second, in about 25 trains. Each must be sealed with that child's key and handed to the kernel.
`relaybench -floor` does only that, and feeds 3,280 children for each core of an idle AMD EPYC. Loopback charges delivery to the sender, so a network card would give more.

## The profile

`perf record` on the real relay, with `tools/relaybench`, on a busy machine.

| Share of the relay's time | ab1da1f, 600 children | fff59e8, 1,000 children |
| --- | --- | --- |
| Choosing the next child | 31% | 4% |
| `sendmmsg` | 32% | 45% |
| Sealing | 16% | 24% |
| Children for each core | 975 | 1,493 |

Trains, and one system call for up to 32 of them, were there already. But each send looked at every child, so the cost grew with their square.
Each turn looked at them twice more, for pulses and for waiting slices.

## What each change gains

| Change | Gain |
| --- | --- |
| Children wait in a heap, which is rebuilt once for each slice (fff59e8) | The table above. Before it, a run with 1,500 children did not finish in 45 s, three times of three. |
| AES-128 in place of AES-256 (5cdfc11) | Sealing and opening a datagram takes 1,053 ns, and took 1,184 |
| The TCP fallback reads the clock once a turn (5cdfc11) | 2% of the profile |
| Datagrams of 1,432 bytes (125d217) | A seventh fewer datagrams; not timed by itself |
| Encoding a fragment without the pool of coders | 1,043 ns against 1,053, so it was left out |

On the idle machine, 5cdfc11 fed 1,500 children at 1,995, 2,156 and 2,158 for each core, which is two thirds of the limit. The rest is spread thinly over reports,
heartbeats, encoding and the relay's own stream. The connection table is still searched in full, but only for a dial or an introduction, and it did not show in the profile.

Two ten-minute runs fed 400 children on other machines. The second is in [the figures](../docs/figures.md). In the first, the children were of an older
build than the relay. They lost no chunk, but lag p99 was 3.2 s and one child's picture had stopped. The cause was not found.

A child's turn also depends on whether it is leaving. The heap sees that up to one slice late, which changed no transcript.
