# The rules of the slots, checked at every step

**Problem.** The checker judges outcomes. It finds that a viewer lost a chunk while a joiner was let in, but not which relay broke which rule,
and it sees nothing if the 8 s of buffer hid the damage. The [design of permits](permits.md) has invariants that nothing asserted.

## Options

| Option | For | Against |
| --- | --- | --- |
| Assertions inside the relay | It knows exactly which children it counts. | They would use the relay's own account, which is where the faults were. They also change with every rule. |
| Read each node's status after every step | Simple | A status allocates, and a step is a single packet. It also shows neither permits nor needs. |
| **Keep a second account from the node's messages** | It knows only what the node has told its peers. It reads the status only when a slot is given or taken, and once a second. | It must guess which children the relay thinks have failed, and guesses in the relay's favour. |

Only the last was built. At half the size of `totality`, the run takes 2% longer (48.9 s against 47.9 s, one pair) and gives the same report, so it is never switched off.

## Each check can fail

A test tells each rule's story twice, with a sound relay and a broken one. These faults were also put into the real relay, one at a time, for seeds 1 to 24 of `random --lines`:

| Fault | Found as | Seeds |
| --- | --- | --- |
| Permits are not checked | `joiner-without-permit` | 9 |
| A used permit is not remembered | `permit-used-twice` | 2 |
| Permits never expire | Nothing: no simulated joiner comes that late | 0 |
| A refused need is forgotten | `joiner-before-need` | 3 |
| A need gets only a joiner's slots | `need-refused` | 6 |
| The largest subtree goes first | `wrong-child-gives-way` | 9 |
| No child is sent away when the upload falls | `relay-overbooked` | 7 |
| A child is closed when its time to move is up | `child-cut-off` | 4 |

The checks of outcomes noticed only one of the eight, on one seed.

## What it found

These are for seeds 1,001 to 3,000 of `random --lines`, with the tree of 61ee492.

| Breach | Schedules | Cause |
| --- | --- | --- |
| `sent-away` | 463 | An orphan with a large subtree evicts a child, for which the relay knows no place. Or a joiner took a child's place, that child found no other, and the joiner had to go. |
| `relay-overbooked` | 67 | A child counts as leaving once a newcomer is granted its place, but is told only when the newcomer reports. If the newcomer falls silent or is evicted, the slot is given out again. Also, a relay that has lately had a backlog keeps one slot free even with no upload. |
| `joiner-on-trial` | 51 | A child that was only asked to move counts as gone. |
| `wrong-child-gives-way` | 1 | The child that was never told is passed over when the upload falls. |

## Wrong guesses

The first version had 28 of 200 schedules with `joiner-on-trial`, and 21 of those were false: it counted both children of an exchange, which share one slot.
It also held an eviction to the usual size of a slot, although a relay may keep children down to a smaller one.
