# Keeping an item on the hosts that acknowledged it

## The problem

Promise 3 is made for the three hosts that an `archived` event names. The deletion rule kept every shelf on some three hosts, but not on those. With seven full keepers, over half of the items had left a host that acknowledged them. The independent check did not notice, because it excused a failed fetch whenever three keepers of any kind were down after a shrink.

Room was also made only up to a fixed fifth of a pledge. Six keepers of 200 MB that held five copies of 180 MB refused a file of 60 MB, and `add` failed after 121 s.

## Which copies are bound

| Option | Outcome |
| --- | --- |
| Every keeper that gave an ack | Twelve keepers acknowledge each chunk, so no copy of the show could ever give way. |
| A mark on the keeper's disk | Other keepers cannot see it, and they must agree on who gives way. Older archives have none. |
| The keepers that an entry names | Chosen. Every peer has that already, also for older archives. It costs 20 bytes of memory a shelf. |

The event had to be made to agree with the entry. For a chunk it named the first three keepers to sync the entry, which need not be the three in it. It now waits for those three, and deposits the chunk anew if one fails. A repeated registration on other holders gets a new entry.

## The cost at night

A steady keeper used to swap a whole copy for halves when its room ran short, and cannot do so for a copy that it acknowledged. These are the worst hours after day 3 in the model of 90 days, with 5,000 files and keepers in nearby time zones. Each row is seeds 1 to 4 with keepers that do not know whether they stay on, and then with keepers that do.

| Design | Share that can be fetched, in % | Runs under 99.9% |
| --- | --- | --- |
| No copy is bound | 99.96, 99.98, 99.98, 99.96; 99.96, 100, 99.98, 100 | 0 |
| Bound copies | 99.82, 99.86, 99.94, 99.86; 99.90, 99.86, 99.88, 99.92 | 5 |
| Steady keepers are drawn as first holders at a quarter of their weight (chosen) | 99.92, 99.92, 100, 99.96; 99.98, 99.84, 99.98, 99.98 | 1 |
| At a twentieth | 99.92, 99.92, 99.98, 100; 100, 99.94, 99.96, 99.98 | 0, but the first night falls to 99.68% for keepers that know |
| At a fiftieth, once they are half full | 99.94, 99.92, 99.98, 99.90; 99.98, 99.88, 99.96, 99.98 | 1, and the first night falls to 93% |
| A quarter, and a full steady keeper drops halves that stand beside a whole copy | 99.94, 99.94, 99.96, 99.82; 100, 99.92, 100, 100 | 1, with 12% more repair traffic |

No run lost a file. The chosen design also had its worst first night, 99.64%, in the run that missed. The variants were changes of a few lines, and were not committed.

## Making room on demand

A larger fixed reserve would cost every archive its fifth copies, and still fail for some size. Publishing the room that could be freed would make repair fill it. So a sender that finds no room for one of the first three copies asks the emptiest keepers anyway, and each drops extra copies until the shelf fits. The file of 60 MB is now added in 1.0 to 1.7 s (three runs).

A keeper that could not make room at once was then passed over for 20 s, which held up a folder of small files for as long. That is now 2 s.
