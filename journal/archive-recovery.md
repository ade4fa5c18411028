# Damaged version numbers, and chunks that have no entry

Neither choice was timed: both are about not losing data.

## One flipped bit

One bit turns version 1 into 3, 5 or 9. A keeper took such a file for a later umbra's, left it alone, and did not start.

| Option | Outcome |
| --- | --- |
| A checksum over the header | Files that exist have none. |
| Read the file anyway, and call it damage if that works | The JSON records have no checks of their own, and a later format could read as this one by chance. |
| Never use a version that is one bit from another | Chosen. Versions have an odd count of one bits, and it needs no change to any file. |

The independent check then found that a shelf with that damage on all three holders stayed damaged, since each asked the others for the manifest. A shelf's name is its manifest's hash, so a keeper now mends those bytes by itself.

## Chunks on one or two keepers

With the origin's disk full and one of three keepers off for 20 s, a restart lost 14 chunks. Two keepers had their bytes, but a shelf does not say which chunk it is.

| Option | Outcome |
| --- | --- |
| Hand the chunks over at a clean stop | A crash still loses them. |
| Keep more chunks in the keepers' memory | Any bound is too short for some outage, and a keeper may restart too. |
| Sign an entry with two holders | Lists would show an item that is not archived. |
| Keepers record the chunk's signed header when its entry is a second late | Chosen. A healthy show writes nothing more. |

The origin also sends such keepers the chunks that the tree did not bring them, and after a restart it asks every keeper, where it used to stop at 48.
