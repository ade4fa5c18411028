# What stays open in the archive, and why

Each has a test that is expected to fail.

| Issue | Why there is no fix |
| --- | --- |
| Two runs add versions without hearing of each other | Only their clocks could order them, and nothing shows that those were right. Saying so is the right answer. |
| Files are out of reach at night | Before the first night nothing shows which computers stay on. Disks that hold five copies cannot hold one on every computer that might. |
| An acknowledged upload with no entry stays | The entry may exist on peers that are off, or may have been lost with an origin's disk. Deleting on a guess [once lost data](archive-deletion.md). |
