# What stays open in the archive, and why

Each has a test that is expected to fail.

| Issue | Why there is no fix |
| --- | --- |
| Two runs add versions without hearing of each other | Only their clocks could order them, and nothing shows that those were right. Two histories give the same entries: A and then B with right clocks, or B and then A with one clock off. Any choice gives the replaced file in one of them, so saying so is the right answer. Going by the clocks was tried, and TestTheNewestVersionIsTheLastAddedOrIsMarked then got a replaced file with its seed 2. |
| Files are out of reach at night | Before the first night nothing shows which computers stay on. Disks that hold five copies cannot hold one on every computer that might. |
| An acknowledged upload with no entry stays | The entry may exist on peers that are off, or may have been lost with an origin's disk. Deleting on a guess [once lost data](archive-deletion.md). |
| A few of over 32 keepers have gone | Calling 500 keepers every second would take 0.8 Mbps of the origin's upload, and a connection to each. Gossip shows the rest within 12 ticks. |
| A last holder's line is full | A client that gets no byte for 20 s cannot tell a full line from a dead one, and is promised an answer by then. |
