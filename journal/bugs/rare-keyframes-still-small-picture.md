# With keyframes over 30 s apart, the small picture stood still

**Found by** an outside test of unusual video.

**How it showed.** With a keyframe a minute, the small picture stood from 30 s after each.

**Cause.** The pictures since a keyframe were dropped after 30 s, though their size and ffmpeg's time have bounds of their own.

**Fix.** That limit is gone. In the same show, every chunk was encoded.

**Test.** TestTheSmallPictureMovesBetweenRareKeyframes

**Cost.** ffmpeg decodes from the keyframe for each chunk, so its work grows with the distance. If it needs over 2 s, or would get over 64 MiB, the picture is thinned and the console advises a keyframe every 2 s.
A decoder that keeps running would lift that bound, but [every chunk has its own process](../small-picture-source.md).
