# A fork between two keyframes cost the replay seconds that viewers had played

**Found by** an outside test of senders.

**How it showed.** The first origin was cut off and went over to another telescope, while the backup went on with the first. `export` and the replay lacked up to 7 s, and `export` exited with 0.

**Cause.** A fork put the older run's side first, directly after the last twin. That parted a keyframe from the chunks that depend on it. The splicer skipped those, and only counted them.

**Fix.** The last step in ordering a show, `inDecodingOrder`, moves each chunk with no keyframe up to the pictures that it continues. Three checks follow it. The chain names any chunk that no step has accounted for. `export` names each frame that it leaves out, and exits with 1 if the file has the pictures that such a frame continues. It also compares the count in the index with the frames that it was given. `/archive/show` names what the playlist leaves out.

**Other options and wrong turns.** A rule in `weave` would have mended only forks. Late seconds are placed by a later step, and can part the same chunks.

**Test.** TestAForkNeverComesBetweenAKeyframeAndTheSecondsThatNeedIt, TestAnExportTellsAChunkInTheWrongPlaceFromOneAfterAGap, TestTheReplayNamesChunksThatItCannotDecode

**Cost.** One side of a fork comes up to one keyframe interval later. `/archive/show` reads two chunks at each change of runs between keyframes.
