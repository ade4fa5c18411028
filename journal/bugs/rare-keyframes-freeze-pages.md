# With rare keyframes, the pages threw away the video that they were playing

**Found by** a trial on real clients, with 5 frames a second and x264's default of a keyframe every 250 frames.

**How it showed.** Both live pages froze about 30 s after each keyframe, until the next. Both replays stopped or skipped there. The viewer had lost no chunk.

**Cause.** The pages let go of video at a fixed distance behind the playhead. A browser then also removes all pictures up to the next keyframe, which included those on the screen.

**Fix.** Both players note the keyframes of each segment, in `segment.js`, and cut only before one. hls.js knows no keyframes in fMP4, so it is given its distance afresh each time.

**Test.** TestThePagesKeepThePicturesThatTheyPlayWhenKeyframesAreRare.

**Cost.** A page holds up to one more interval between keyframes. To stay within the site's size, its styles and its decoder of captions now lose their comments too, except for licences, and all lose their indentation. That saves about 7 kB.
