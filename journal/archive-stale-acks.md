# Acks that grow stale before an item is announced

## The problem

The origin collects three acks, signs an entry, sends it to the holders, and then says "archived" and drops its own copy. A holder that
takes the entry says nothing about the shelf. In one of 2,000 random schedules (seed 101652), sending the entry took several seconds.
Meanwhile two holders restarted on old disks, and the third's copy rotted. The chunk was called archived, and nobody had it.

## Options

| Option | Outcome |
| --- | --- |
| Always ask again after the entry | Not built. It adds a round trip to every item, for a case that needs seconds to arise. |
| Let the answer to the entry say whether the shelf is there | Not built. Entries travel in batches and by gossip, and that call knows nothing of shelves. |
| **Ask again if over 2 s have passed** (8fd1b90) | That schedule passes, and 4,000 schedules lost nothing. An item that is registered within 2 s costs no more than before. |

The first form asked every holder in the entry again. The usual reason for the delay is one that does not answer, and waiting for it a second
time let the others' new acks grow as old as the first. Now only those that took the entry are asked. That was found by reading, and no schedule has shown it.

## What is left

This left acks of up to 2 s, and never covered live chunks. [A last round](bugs/stale-acks.md) has since replaced it.
