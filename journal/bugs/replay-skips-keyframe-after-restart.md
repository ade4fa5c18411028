# After a restart, and when going back, keyframes inside a chunk were passed over

An outside check of a recorded run found it. With keyframes 1.4 s apart and ten breaks, the replay lacked 168 of the export's 665 frames, and going back lacked 210 of 679.

The replay dropped a new run's first chunks before it looked for a keyframe inside them, and the viewer's server never looked. Both now cut such a chunk as `export` does, and lack none in the same test.
Going back reads up to 16 more chunks for the decoder's settings, and only those with the next numbers. The page that needs no install does not go through that server.

TestAReplayGoesOnAtAKeyframeInsideTheFirstChunkOfARun and TestGoingBackBeginsAtAKeyframeInsideAChunk show it.
