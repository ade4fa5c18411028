# `export` had seconds twice, and exited with 0

**Found by** reading, after [the fix for late feeds](late-feed-with-other-cuts.md).

**How it showed.** Two origins cut one stream at different pictures, and dated them over 8 s apart. The file had those seconds twice, under the name `fork` or with no word at all.

**Cause.** A reader compared only chunks that were near by their dates, and took a failed fetch for other pictures. Where it did see a repeat, the exit status was 0.

**Fix.** Each chunk's first picture is signed, and of two runs that share pictures, one begins or ends within the other. So `export` reads ten chunks at each end of a run, and looks their pictures up among all the other origin's keyframes.
A match, or a comparison that failed, is a `possible-repeat`, and that now gives exit status 1.

**Failed attempt.** At first any chunk's opening counted. An outside test then got a false repeat from a slow camera, because a frame that repeats the last has the same bytes in any scene (TestPicturesThatOnlyRepeatTheLastShowNoRepeat).

**Why both stay.** A recording that is played again at the other origin gives the same chunks and dates as a late feed. Leaving one copy out would drop seconds that viewers played.

**Tests.** TestRunsThatShareNoCutGiveEachPictureOnceOrAreNamed and TestAForkOfOtherPicturesIsNoRepeat

**Cost.** With two origins, `export` fetches up to 20 chunks of each run twice. A recording that is played at one origin and then at the other gives exit status 1.
